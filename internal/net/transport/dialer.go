package transport

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"time"
)

// Dialer opens connections.
type Dialer struct {
	Identity *Identity
	// Resolver keeps the addresses of host names. If it is nil, each dial waits for its own lookup.
	Resolver *Resolver
	// SourceIP, unless nil, is the local address of outgoing connections. A member that listens
	// on one address also dials from it, so that firewall rules see one address for each member.
	SourceIP net.IP
	// ConnectTimeout, unless 0, bounds the TCP connect, which needs only the peer's kernel.
	ConnectTimeout time.Duration
	// AcceptsAnyCluster neither states nor checks Identity's cluster ID, as before one is adopted. The caller compares Conn.Peer's.
	AcceptsAnyCluster bool
}

// GetResolver returns d.Resolver, or a new one if that is nil.
func (d Dialer) GetResolver() *Resolver { return cmp.Or(d.Resolver, new(Resolver)) }

// Dial connects and completes the handshake. ctx bounds both, and has no effect afterwards.
// The error for a refused connection matches syscall.ECONNREFUSED.
func (d Dialer) Dial(ctx context.Context, address string, channel Channel) (*Conn, error) {
	connect := d.connectAddress
	if getHostName(address) != "" {
		connect = d.connectHost
	}
	socket, err := connect(ctx, address)
	if err != nil {
		return nil, err
	}
	conn, err := newConn(socket.(*net.TCPConn))
	if err != nil {
		return nil, err
	}
	stopCancellation := context.AfterFunc(ctx, conn.Close)
	err = d.runHandshake(conn, channel)
	if !stopCancellation() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("handshake with %s: %w", address, err)
	}
	conn.allowStripes(&d, nil)
	return conn, nil
}

func (d Dialer) runHandshake(conn *Conn, channel Channel) error {
	identity, startTime := d.Identity, time.Now()
	token, err := identity.dialTLS(conn)
	if err != nil {
		return err
	}
	conn.acceptsAnyCluster = d.AcceptsAnyCluster
	if err := conn.sendHello(identity, channel, token); err != nil {
		return err
	}
	if _, err := conn.receiveHello(identity); err != nil || conn.tls == nil {
		return err
	}
	if identity.Member != nil {
		identity.trackMember(conn, startTime)
	}
	return checkRoles(channel, identity.getRole(), conn.peer.Role)
}
