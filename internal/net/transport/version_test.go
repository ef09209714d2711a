package transport

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/security/authority/authoritytest"
)

var (
	releasedVersions = wire.VersionRange{Min: 1, Max: wire.Version3}
	futureVersions   = wire.VersionRange{Min: wire.CurrentVersion + 1, Max: wire.CurrentVersion + 2}
)

// startVersionServer sends its side's negotiated version, before it has received any frame.
func startVersionServer(t *testing.T, identity *Identity) (address string) {
	listener := listenLoopback(t)
	var server sync.WaitGroup
	server.Go(func() {
		Serve(t.Context(), listener, identity, Handlers{ChannelClient: func(conn *Conn) {
			_ = conn.Send(1, []byte{byte(conn.Version())})
			_, _ = conn.Receive()
		}})
	})
	t.Cleanup(server.Wait)
	return listener.Addr().String()
}

func TestBothSidesNegotiateTheHighestCommonVersion(t *testing.T) {
	cluster := authoritytest.NewCluster(t, nil)
	newVoter := func() *Identity { return issueIdentity(cluster, service.RoleVoter, "voter") }
	identityPairs := map[string]func() (dialer, server *Identity){
		"plaintext":  func() (_, _ *Identity) { return &Identity{}, &Identity{Name: "voter"} },
		"TLS member": func() (_, _ *Identity) { return issueIdentity(cluster, service.RoleGateway, "gateway"), newVoter() },
		"TLS client": func() (_, _ *Identity) { return loadClientIdentity(t, cluster.GetAdminSource()), newVoter() },
	}
	for _, test := range []struct {
		dialer, server  wire.VersionRange
		expectedVersion wire.Version
		expectedError   string
	}{
		{expectedVersion: wire.CurrentVersion},
		{dialer: releasedVersions, expectedVersion: wire.Version3},
		{server: releasedVersions, expectedVersion: wire.Version3},
		{dialer: wire.VersionRange{Min: 2, Max: 9}, server: wire.VersionRange{Min: 1, Max: 5}, expectedVersion: 5},
		{dialer: wire.VersionRange{Min: 3, Max: 4}, server: wire.VersionRange{Min: 5, Max: 6},
			expectedError: "the peer supports wire versions 5 to 6 and this process supports wire versions 3 to 4; upgrade this process"},
		{dialer: futureVersions, expectedError: "upgrade the peer"},
	} {
		for name, newIdentities := range identityPairs {
			t.Run(fmt.Sprintf("%s, %s to %s", name, test.dialer, test.server), func(t *testing.T) {
				dialer, server := newIdentities()
				dialer.Versions, server.Versions = test.dialer, test.server
				conn, err := Dialer{Identity: dialer}.Dial(t.Context(), startVersionServer(t, server), ChannelClient)
				if test.expectedError != "" {
					requireError(t, err, ErrVersionMismatch)
					if !strings.Contains(err.Error(), test.expectedError) {
						t.Errorf("error is %q, expected it to contain %q", err, test.expectedError)
					}
					return
				}
				requireError(t, err, nil)
				defer conn.Close()
				frame, err := conn.Receive()
				requireError(t, err, nil)
				if serverVersion := wire.Version(frame.Payload[0]); conn.Version() != test.expectedVersion || serverVersion != test.expectedVersion {
					t.Errorf("the dialer has version %d and the server %d, expected %d", conn.Version(), serverVersion, test.expectedVersion)
				}
			})
		}
	}
}

func TestPeersOfRetiredVersionsAreToldTheUpgradeStep(t *testing.T) {
	for _, versions := range []wire.VersionRange{{Min: 1, Max: 1}, {Min: 1, Max: 2}} {
		current, retired := &Identity{Name: "current"}, &Identity{Name: "retired", Versions: versions}
		for _, channel := range []Channel{ChannelClient, ChannelTokens, ChannelUplink} {
			for _, err := range []error{checkDial(retired, startEchoServer(t, current), channel), checkDial(current, startEchoServer(t, retired), channel)} {
				if !strings.Contains(fmt.Sprint(err), "to v0.3.0 first") {
					t.Errorf("%s on channel %d: the error is %v, expected the upgrade step", versions, channel, err)
				}
			}
		}
	}
}

func TestHelloKeepsTheLayoutOfVersion1(t *testing.T) {
	header := "QLOG\n\x01\x01" + strings.Repeat("\x00", 16)
	versions := wire.VersionRange{Min: 1, Max: 2}
	for expected, hello := range map[string]helloMessage{
		header + "\x01v" + "\x00":         {Hello: Hello{Name: "v"}, versions: wire.VersionRange{Min: 1, Max: 1}},
		header + "\x01v" + "\x02\x00\x02": {Hello: Hello{Name: "v"}, versions: versions},
		header + "\x02\x00\x02" + "\x01t": {versions: versions, isTLSClient: true, token: "t"},
	} {
		hello.Channel = ChannelClient
		if encoded := string(hello.encode()); encoded != expected {
			t.Errorf("%+v is encoded as %q, expected %q", hello, encoded, expected)
		}
	}
	hello, err := decodeHello(Frame{Payload: []byte(header + "\x01v" + "\x04\x00\x09ab")})
	if err != nil || hello.versions.Max != 9 {
		t.Errorf("a longer extension gives %s with error %v, expected the maximum version 9", hello.versions, err)
	}
	for _, extension := range []string{"\x01\x00", "\x02\x00\x00"} {
		_, err = decodeHello(Frame{Payload: []byte(header + "\x01v" + extension)})
		requireError(t, err, wire.ErrMalformed)
	}
}
