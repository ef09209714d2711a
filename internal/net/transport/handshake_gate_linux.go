package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/net/rawsocket"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

var errGateTimeout = errors.New("too many TLS handshakes are waiting")

// handshakeGate limits the threads that compute handshakes for unauthenticated peers. Thousands of
// runnable handshakes would otherwise queue in front of heartbeats and appends.
type handshakeGate struct{ slots chan struct{} }

func newHandshakeGate() *handshakeGate {
	return &handshakeGate{slots: make(chan struct{}, max(1, budget.GetThreadLimit()/4))}
}

// gatedConn holds a slot from the ClientHello until the server's answer is computed. It never holds
// one while it waits for the network, so a silent peer occupies nothing.
type gatedConn struct {
	net.Conn
	heldGate atomic.Pointer[handshakeGate]
}

func (c *gatedConn) acquireSlot(gate *handshakeGate) error {
	select {
	case gate.slots <- struct{}{}:
		c.heldGate.Store(gate)
		// The previous holder has passed on its time slice too, ahead of every other goroutine.
		runtime.Gosched()
		return nil
	case <-time.After(gateTimeout):
		return errGateTimeout
	}
}

func (c *gatedConn) releaseSlot() {
	if gate := c.heldGate.Swap(nil); gate != nil {
		<-gate.slots
	}
}

func (c *gatedConn) Write(data []byte) (int, error) {
	c.releaseSlot()
	return c.Conn.Write(data)
}

func (c *gatedConn) Close() error {
	c.releaseSlot()
	return c.Conn.Close()
}

// NetConn returns the wrapped connection, as tls.Conn does.
func (c *gatedConn) NetConn() net.Conn { return c.Conn }

type gatedListener struct{ net.Listener }

func (l gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &gatedConn{Conn: rawsocket.WrapConn(conn)}, err
}

// NewTLSListener returns a listener of *tls.Conn for the APIs that have their own port. It
// presents the current certificate of member, and bounds the CPU time of handshakes.
func NewTLSListener(listener net.Listener, member *credentials.Member) net.Listener {
	gate := newHandshakeGate()
	return tls.NewListener(gatedListener{listener}, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config := member.NewClientAcceptConfig()
		config.MinVersion = tls.VersionTLS12
		return config, hello.Conn.(*gatedConn).acquireSlot(gate)
	}})
}
