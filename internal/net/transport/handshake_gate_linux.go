package transport

import (
	"crypto/tls"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/net/rawsocket"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

// handshakeGate limits the threads that compute handshakes for unauthenticated peers. Thousands of
// runnable handshakes would otherwise queue in front of heartbeats and appends.
type handshakeGate struct {
	// freeSlots has, for each free slot, the time from which it was due to be free.
	freeSlots chan time.Time
	pacer     handshakePacer
	// waitingCount counts the handshakes that wait for a slot. dequeued follows each decrease.
	waitingCount atomic.Int32
	dequeued     notify.Signal
}

func newHandshakeGate() *handshakeGate {
	gate := &handshakeGate{freeSlots: make(chan time.Time, max(1, budget.GetThreadLimit()/4)), dequeued: notify.NewSignal()}
	for range cap(gate.freeSlots) {
		gate.freeSlots <- time.Time{}
	}
	return gate
}

// waitForShortQueue returns within gateTimeout after the last handshake has arrived. One goroutine may call it.
func (g *handshakeGate) waitForShortQueue() {
	// The socket that the caller has just accepted is yet to reach the gate.
	runtime.Gosched()
	for int(g.waitingCount.Load()) >= waitingHandshakesPerSlot*cap(g.freeSlots) {
		<-g.dequeued
	}
}

// heldSlot is a slot of gate, which stays unused for delay after its release.
type heldSlot struct {
	gate  *handshakeGate
	delay time.Duration
}

// gatedConn holds a slot from the ClientHello until the server's answer is computed. It never holds
// one while it waits for the network, so a silent peer occupies nothing.
type gatedConn struct {
	net.Conn
	slot atomic.Pointer[heldSlot]
}

// acquireSlot takes the time for which the ClientHello has already waited.
func (c *gatedConn) acquireSlot(gate *handshakeGate, helloAge time.Duration) error {
	gate.waitingCount.Add(1)
	defer gate.dequeued.Notify()
	defer gate.waitingCount.Add(-1)
	arrivalTime := time.Now().Add(-helloAge)
	select {
	case freeTime := <-gate.freeSlots:
		// The previous holder has passed on its time slice too, ahead of every other goroutine.
		runtime.Gosched()
		now := time.Now()
		c.slot.Store(&heldSlot{gate, gate.pacer.getDelay(now, min(now.Sub(arrivalTime), now.Sub(freeTime)))})
		return nil
	case <-time.After(gateTimeout):
		return ErrServerBusy
	}
}

func (c *gatedConn) releaseSlot() {
	slot := c.slot.Swap(nil)
	if slot == nil {
		return
	}
	if freeTime := time.Now().Add(slot.delay); slot.delay == 0 {
		slot.gate.freeSlots <- freeTime
	} else {
		time.AfterFunc(slot.delay, func() { slot.gate.freeSlots <- freeTime })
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
		config := member.GetClientAcceptConfig().Clone()
		config.MinVersion = tls.VersionTLS12
		return config, hello.Conn.(*gatedConn).acquireSlot(gate, 0)
	}})
}
