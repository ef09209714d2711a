package transport

import (
	"context"
	"crypto/x509"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// Conn is a framed connection. Any goroutine may send or close; one at a time may receive.
// An idle Conn runs no goroutine, and on Linux holds no receive buffer.
type Conn struct {
	socket tcpSocket
	raw    syscall.RawConn
	peer   Hello
	ctx    context.Context
	cancel context.CancelFunc

	version wire.Version
	// acceptsAnyCluster is Dialer.AcceptsAnyCluster.
	acceptsAnyCluster bool

	// tls is nil without TLS. peerCertificates holds the verified certificates of a member.
	tls              *tlsStream
	peerCertificates []*x509.Certificate
	grant            *auth.Grant

	// sentBytes counts what the kernel has accepted since the last TakeSentBytes.
	sentBytes atomic.Uint64

	receiver receiver
	sender   sender
	platform platformState
	// stripes is nil unless the connection may continue on further streams. isAborted tells those how it was closed.
	stripes   *stripeSet
	isAborted atomic.Bool
}

// tcpSocket is a *net.TCPConn, except on the accepting side.
type tcpSocket interface {
	net.Conn
	syscall.Conn
	SetLinger(seconds int) error
}

func newConn(socket tcpSocket) (*Conn, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	conn := &Conn{socket: socket, raw: raw}
	conn.ctx, conn.cancel = context.WithCancel(context.Background())
	conn.receiver.payloadLimit = maxHelloBytes
	conn.sender.queueLimit = defaultQueueLimitBytes
	conn.initializePlatform()
	return conn, nil
}

// Peer returns the handshake of the other side.
func (c *Conn) Peer() Hello { return c.peer }

// Version returns the negotiated wire version. Neither side may send a frame or field of a later one.
func (c *Conn) Version() wire.Version { return c.version }

// Context is cancelled when the connection is closed locally or a write fails.
func (c *Conn) Context() context.Context { return c.ctx }

// GetRemoteIP returns the IP address of the other side.
func (c *Conn) GetRemoteIP() netip.Addr {
	return c.socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
}

// TakeSentBytes returns the bytes that have been written to the socket since the previous call. It also works after Close.
func (c *Conn) TakeSentBytes() uint64 { return c.sentBytes.Swap(0) }

// SyscallConn gives access to socket options such as TCP_INFO.
func (c *Conn) SyscallConn() syscall.RawConn { return c.raw }

// Close discards queued frames and interrupts Receive. It is idempotent.
func (c *Conn) Close() {
	c.cancel()
	_ = c.socket.Close() // The only possible error reports a repeated Close.
}

// Abort is Close that also discards what the kernel has not yet transmitted, and resets the connection.
func (c *Conn) Abort() {
	c.isAborted.Store(true)
	_ = c.socket.SetLinger(0) // Fails only on a closed socket.
	c.Close()
}

// StreamProgress holds the byte counters of a connection.
type StreamProgress struct {
	WrittenBytes, AcknowledgedBytes, ReceivedBytes uint64
	// UnreadBytes is the part of ReceivedBytes that this process has yet to read.
	UnreadBytes int
	// ReceiveIdleTime is the time since the kernel last received data, to within its tick, or 0 if that is unknown.
	ReceiveIdleTime time.Duration
}
