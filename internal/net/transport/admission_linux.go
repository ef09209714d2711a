package transport

import (
	"crypto/tls"
	"errors"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/rawsocket"
)

var errTLSRequired = problem.Errorf(problem.Unauthenticated, "this member accepts only TLS; pass --credentials with a directory from `quorlog init`, or --ca-file and --token-file")

// admission runs the accepting side of handshakes.
type admission struct {
	identity *Identity
	// gates has a queue for each role, so that a voter's redial never waits behind clients or gateways.
	gates map[service.Role]*handshakeGate
}

func newAdmission(identity *Identity) *admission {
	a := &admission{identity: identity, gates: map[service.Role]*handshakeGate{}}
	for _, role := range allRoles {
		a.gates[role] = newHandshakeGate()
	}
	a.gates[RoleClient].pacer.hasPendingAppends = identity.HasPendingAppends
	return a
}

// admitPeer receives the peer's handshake and checks its credentials.
func (a *admission) admitPeer(conn *Conn) error {
	security, startTime := &a.identity.Security, time.Now()
	if security.Member == nil {
		_, err := conn.receiveHello(a.identity)
		return err
	}
	// The handshake needs a large stack, which the next one can reuse only if this goroutine does not keep it.
	handshakeResult := make(chan error)
	go func() {
		growStack(0)
		handshakeResult <- a.acceptTLS(conn)
	}()
	if err := <-handshakeResult; err != nil {
		return err
	}
	token, err := conn.receiveHello(a.identity)
	if err == nil {
		err = checkRoles(conn.peer.Channel, conn.peer.Role, security.getRole())
	}
	if err != nil {
		return err
	}
	if conn.peer.Role != RoleClient {
		conn.grant = auth.MemberGrant
		security.trackMember(conn, startTime)
		return nil
	}
	conn.grant, err = security.Authenticator.Authenticate(token)
	conn.ctx = auth.WithGrant(conn.ctx, conn.grant)
	return err
}

// growStack gives a new goroutine the stack of a handshake at once. The runtime would otherwise
// double it three times, and copy dozens of frames each time.
//
//go:noinline
func growStack(index int) byte {
	var frame [12 << 10]byte
	return frame[index]
}

func (a *admission) acceptTLS(conn *Conn) error {
	socket := &gatedConn{Conn: handshakeSocket{Conn: conn.socket, owner: conn}}
	defer socket.releaseSlot()
	err := conn.startTLS(socket, tls.Server, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		role, getConfig := RoleClient, a.identity.Member.GetClientAcceptConfig
		for _, memberRole := range memberRoles {
			if slices.Contains(hello.SupportedProtos, getProtocolName(memberRole)) {
				role, getConfig = memberRole, a.identity.Member.NewMemberAcceptConfig
			}
		}
		err := socket.acquireSlot(a.gates[role], conn.getReceiveIdleTime())
		return getConfig(), err
	}})
	if _, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext {
		return errors.Join(errTLSRequired, err)
	}
	if err != nil {
		conn.Close() // The peer has a TLS alert, and no plaintext may follow it.
	}
	return err
}

// getReceiveIdleTime includes the wait in the listen queue and in the kernel's run queue.
func (c *Conn) getReceiveIdleTime() (idleTime time.Duration) {
	_ = c.raw.Control(func(descriptor uintptr) { idleTime = rawsocket.GetReceiveIdleTime(descriptor) })
	return idleTime
}
