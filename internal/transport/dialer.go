package transport

import (
	"context"
	"fmt"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Dialer opens connections.
type Dialer struct {
	Identity *Identity
	// SourceIP, unless nil, is the local address of outgoing connections. A member that listens
	// on one address also dials from it, so that firewall rules see one address for each member.
	SourceIP net.IP
}

// Dial connects and completes the handshake. ctx bounds both, and has no effect afterwards.
// The error for a refused connection matches syscall.ECONNREFUSED.
func (d Dialer) Dial(ctx context.Context, address string, channel Channel) (*Conn, error) {
	var dialer net.Dialer
	if d.SourceIP != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: d.SourceIP}
		// A plain bind reserves a port for all destinations, and thousands of connections from
		// one address would exhaust the ephemeral range. This defers the choice to connect.
		dialer.Control = func(_, _ string, raw syscall.RawConn) error {
			return SetSocketOption(raw, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		}
	}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn, err := newConn(socket.(*net.TCPConn))
	if err != nil {
		return nil, err
	}
	stopCancellation := context.AfterFunc(ctx, conn.Close)
	if err = conn.sendHello(d.Identity, channel); err == nil {
		err = conn.receiveHello(d.Identity)
	}
	if !stopCancellation() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("handshake with %s: %w", address, err)
	}
	return conn, nil
}

// SetSocketOption sets an integer socket option.
func SetSocketOption(raw syscall.RawConn, level, option, value int) error {
	var optionError error
	if err := raw.Control(func(descriptor uintptr) { optionError = unix.SetsockoptInt(int(descriptor), level, option, value) }); err != nil {
		return err
	}
	return os.NewSyscallError("setsockopt", optionError)
}
