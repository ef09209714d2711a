package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/security/authority"
	"github.com/quorlog/quorlog/internal/security/authority/authoritytest"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

const unlistedChannel Channel = 200

func issueIdentity(cluster *authoritytest.Cluster, role service.Role, name string) *Identity {
	identity := &Identity{Name: name}
	identity.Member, identity.Authenticator = cluster.IssueMember(role, name)
	return identity
}

func loadClientIdentity(t testing.TB, source credentials.ClientSource) *Identity {
	client, err := credentials.LoadClient(source)
	requireError(t, err, nil)
	return &Identity{Security: Security{Client: client}}
}

// startEchoServer serves every channel.
func startEchoServer(t testing.TB, identity *Identity) (address string) {
	listener, handlers := listenLoopback(t), Handlers{}
	for channel := range unlistedChannel + 1 {
		handlers[channel] = func(conn *Conn) {
			for frame, err := conn.Receive(); err == nil; frame, err = conn.Receive() {
				_ = conn.Send(frame.Kind, frame.Payload)
				_ = conn.WaitForQueue(t.Context(), 0)
			}
		}
	}
	var server sync.WaitGroup
	server.Go(func() { Serve(t.Context(), listener, identity, handlers) })
	t.Cleanup(server.Wait)
	return listener.Addr().String()
}

func requireDial(t testing.TB, identity *Identity, address string) *Conn {
	t.Helper()
	conn, err := Dialer{Identity: identity}.Dial(t.Context(), address, ChannelClient)
	requireError(t, err, nil)
	conn.SetReceiveDeadline(time.Now().Add(time.Minute))
	return conn
}

func checkDial(identity *Identity, address string, channel Channel) error {
	conn, err := Dialer{Identity: identity}.Dial(context.Background(), address, channel)
	if err == nil {
		conn.Abort()
	}
	return err
}

func checkEcho(conn *Conn) error {
	_ = conn.Send(1, []byte("echo"))
	_, err := conn.Receive()
	return err
}

func TestCertificateRolesLimitChannels(t *testing.T) {
	cluster := authoritytest.NewCluster(t, nil)
	identities := map[rune]*Identity{'c': loadClientIdentity(t, cluster.GetAdminSource())}
	for _, role := range service.Roles {
		identities[rune(role[0])] = issueIdentity(cluster, role, string(role))
	}
	// The initials of the permitted dialers and servers.
	permitted := map[Channel][2]string{
		ChannelRaft: {"v", "v"}, ChannelLeaderProbe: {"v", "v"}, unlistedChannel: {"v", "v"}, ChannelUplink: {"vfg", "v"}, ChannelTokens: {"vfgc", "v"},
		ChannelRelay: {"g", "g"}, ChannelFeed: {"vfg", "vf"}, ChannelFetch: {"vfg", "vf"}, ChannelMembership: {"vfg", "vfg"}, ChannelClient: {"vfgc", "vfg"},
	}
	for _, server := range "vfg" {
		address := startEchoServer(t, identities[server])
		for dialer, identity := range identities {
			for channel, initials := range permitted {
				isExpected := strings.ContainsRune(initials[0], dialer) && strings.ContainsRune(initials[1], server)
				if err := checkDial(identity, address, channel); (err == nil) != isExpected {
					t.Errorf("channel %d from %c to %c: error is %v, expected success: %t", channel, dialer, server, err, isExpected)
				}
			}
		}
	}
}

func TestDialerChecksTheRoleOfAServerThatChecksNothing(t *testing.T) {
	cluster, listener := authoritytest.NewCluster(t, nil), listenLoopback(t)
	gateway := issueIdentity(cluster, service.RoleGateway, "g")
	go func() {
		socket, _ := listener.Accept()
		conn, _ := newConn(socket.(*net.TCPConn))
		defer conn.Close()
		_ = newAdmission(gateway).admitPeer(conn)
		_ = conn.sendHello(gateway, ChannelUplink, "")
	}()
	requireError(t, checkDial(issueIdentity(cluster, service.RoleFollower, "f"), listener.Addr().String(), ChannelUplink), problem.Forbidden)
}

func TestInvalidCredentialsGetAnExplanation(t *testing.T) {
	cluster, foreign := authoritytest.NewCluster(t, nil), authoritytest.NewCluster(t, nil)
	renamed, admin := issueIdentity(cluster, service.RoleGateway, "g"), cluster.GetAdminSource()
	renamed.Name = "v"
	address := startEchoServer(t, issueIdentity(cluster, service.RoleVoter, "v"))
	foreignToken := credentials.ClientSource{CAFile: admin.CAFile, TokenFile: foreign.GetAdminSource().TokenFile}
	for expected, err := range map[string]error{
		"--credentials":           checkDial(&Identity{}, address, ChannelRaft),
		"does not use TLS":        checkDial(renamed, startEchoServer(t, &Identity{}), ChannelClient),
		`its certificate has "g"`: checkDial(renamed, address, ChannelUplink),
		`states the name "v"`:     checkDial(loadClientIdentity(t, admin), startEchoServer(t, renamed), ChannelClient),
		"unknown authority":       checkDial(issueIdentity(foreign, service.RoleVoter, "v"), address, ChannelRaft),
		"belongs to the cluster":  checkDial(loadClientIdentity(t, foreignToken), address, ChannelClient),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q in it", err, expected)
		}
	}
}

func TestServerRejectsAVoterWithoutATrustedCertificate(t *testing.T) {
	address := startEchoServer(t, issueIdentity(authoritytest.NewCluster(t, nil), service.RoleVoter, "v"))
	foreign := issueIdentity(authoritytest.NewCluster(t, nil), service.RoleVoter, "v")
	for _, announcedRole := range allRoles {
		config := foreign.Member.NewDialConfig()
		config.VerifyConnection, config.NextProtos = nil, []string{getProtocolName(announcedRole)}
		session, err := tls.Dial("tcp", address, config)
		requireError(t, err, nil)
		_, _ = session.Write(slices.Concat(encodeFrame(helloKind, helloMessage{versions: wire.SupportedVersions, Hello: Hello{Channel: ChannelRaft, Name: "v"}}.encode()), encodeFrame(1, []byte("echo"))))
		if received, _ := io.ReadAll(session); bytes.Contains(received, []byte("echo")) {
			t.Errorf("announcing the role %s reached the handler", announcedRole)
		}
		session.Close()
	}
}

func TestTLSCarriesFramesOfAllSizesWithoutBlockingTheSender(t *testing.T) {
	identity := issueIdentity(authoritytest.NewCluster(t, nil), service.RoleVoter, "v")
	conn := requireDial(t, identity, startEchoServer(t, identity))
	defer conn.Close()
	source, buffer := make([]byte, MaxPayloadBytes), make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(source)
	payloads, random := [][]byte{source}, rand.New(rand.NewPCG(1, 1))
	for start := range 800 {
		payloads = append(payloads, source[start:][:random.IntN(1<<random.IntN(19))])
	}
	// Nothing reads yet, so both sockets' buffers fill.
	for _, payload := range payloads {
		requireError(t, conn.Send(1, payload), nil)
	}
	for index, payload := range payloads {
		if frame, err := conn.ReceiveInto(buffer); err != nil || !bytes.Equal(frame.Payload, payload) {
			t.Fatalf("frame %d has %d bytes and error %v, expected %d equal bytes", index, len(frame.Payload), err, len(payload))
		}
	}
}

func TestSilentHandshakesDoNotDelayOthers(t *testing.T) {
	cluster := authoritytest.NewCluster(t, nil)
	address, client := startEchoServer(t, issueIdentity(cluster, service.RoleVoter, "v")), loadClientIdentity(t, cluster.GetAdminSource())
	for range 2 * runtime.GOMAXPROCS(0) {
		config, _ := client.Client.PrepareDial()
		answered := make(chan struct{})
		config.VerifyConnection = func(tls.ConnectionState) error {
			close(answered)
			<-t.Context().Done()
			return io.EOF
		}
		go func() { _, _ = tls.Dial("tcp", address, config) }()
		<-answered
	}
	requireError(t, checkDial(client, address, ChannelClient), nil)
}

func TestRevocationClosesTheConnection(t *testing.T) {
	cluster := authoritytest.NewCluster(t, nil)
	server, client := issueIdentity(cluster, service.RoleGateway, "g"), loadClientIdentity(t, cluster.GetAdminSource())
	address := startEchoServer(t, server)
	conn := requireDial(t, client, address)
	defer conn.Close()
	_, token := client.Client.PrepareDial()
	claims, _ := auth.ReadClaims(token)
	server.Authenticator.AddRevocations([]auth.TokenID{claims.ID})
	_, err := conn.Receive()
	requireError(t, err, syscall.ECONNRESET)
	requireError(t, checkDial(client, address, ChannelClient), problem.Unauthenticated)
}

func TestRotationKeepsAdjacentStepsConnectedAndExcludesOldCertificates(t *testing.T) {
	cluster := authoritytest.NewCluster(t, nil)
	server, peer := issueIdentity(cluster, service.RoleVoter, "v"), issueIdentity(cluster, service.RoleGateway, "g")
	stale, address := issueIdentity(cluster, service.RoleGateway, "stale"), startEchoServer(t, server)
	staleConn := requireDial(t, stale, address)
	defer staleConn.Close()
	for _, step := range []authority.Step{authority.StepPrepare, authority.StepActivate, authority.StepFinish} {
		requireError(t, checkEcho(staleConn), nil)
		cluster.RotateKeys(step)
		for _, identity := range []*Identity{server, peer} {
			requireError(t, identity.Member.Reload(), nil)
			identity.CloseUntrusted()
			requireError(t, checkDial(peer, address, ChannelUplink), nil)
		}
	}
	_, err := staleConn.Receive()
	requireError(t, err, syscall.ECONNRESET)
}

func TestAlertInTheSameReadAsAFrameEndsTheConnection(t *testing.T) {
	cluster := authoritytest.NewCluster(t, nil)
	address := startEchoServer(t, issueIdentity(cluster, service.RoleGateway, "g"))
	conn := requireDial(t, loadClientIdentity(t, cluster.GetAdminSource()), address)
	defer conn.Close()
	_, err := conn.tls.session.Write(appendFrameHeader(nil, 1, 0, nil))
	requireError(t, errors.Join(err, conn.tls.session.CloseWrite(), conn.socket.SetWriteDeadline(time.Time{})), nil)
	_, err = conn.socket.Write(conn.tls.pipe.takeOutput())
	requireError(t, err, nil)
	conn.SetReceiveDeadline(time.Now().Add(10 * time.Second))
	for err == nil {
		_, err = conn.Receive()
	}
	requireError(t, err, io.EOF)
}

// BenchmarkHandshake reports the time and the retained memory of both ends together.
func BenchmarkHandshake(b *testing.B) {
	cluster := authoritytest.NewCluster(b, nil)
	member := issueIdentity(cluster, service.RoleVoter, "v")
	for name, ends := range map[string][2]*Identity{"plaintext": {{}, {}}, "member": {member, member}, "client": {loadClientIdentity(b, cluster.GetAdminSource()), member}} {
		b.Run(name, func(b *testing.B) {
			address, initialBytes := startEchoServer(b, ends[1]), measureLiveBytes()
			for b.Loop() {
				defer requireDial(b, ends[0], address).Abort()
			}
			b.ReportMetric((measureLiveBytes()-initialBytes)/float64(b.N), "retained-B/op")
		})
	}
}

func measureLiveBytes() float64 {
	// Each collection halves an oversized stack.
	for range 4 {
		runtime.GC()
	}
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc + statistics.StackInuse)
}
