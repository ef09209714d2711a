package httpapi

import (
	"net"
	"net/http"
	"sync"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// fastListener serves each connection as a fastConn, and returns it from Accept only once it has
// sent a request that needs net/http.
type fastListener struct {
	net.Listener
	handler     *handler
	connections *connectionTracker
	accepted    chan acceptResult
	// goroutines end after handler.serving has ended and the listener is closed.
	goroutines sync.WaitGroup
}

type acceptResult struct {
	conn net.Conn
	err  error
}

func startFastListener(listener net.Listener, h *handler, connections *connectionTracker) *fastListener {
	l := &fastListener{Listener: listener, handler: h, connections: connections, accepted: make(chan acceptResult)}
	l.goroutines.Go(func() {
		for h.serving.Err() == nil {
			// net/http would stop serving after errors such as ENOBUFS, and the member would exit.
			if conn, err := transport.AcceptConn(listener); err != nil {
				l.deliverResult(acceptResult{err: err})
			} else {
				l.admitConn(conn)
			}
		}
	})
	return l
}

func (l *fastListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.accepted:
		return result.conn, result.err
	case <-l.handler.serving.Done():
		return nil, http.ErrServerClosed
	}
}

func (l *fastListener) deliverResult(result acceptResult) (isDelivered bool) {
	select {
	case l.accepted <- result:
		return true
	case <-l.handler.serving.Done():
		return false
	}
}

// admitConn runs on the accepting goroutine, so at most one connection is open without a reservation.
func (l *fastListener) admitConn(conn net.Conn) {
	l.connections.counter.RecordAccept()
	if descriptor := budget.ClientDescriptors.NewReservation(nil); descriptor.Resize(1) {
		l.goroutines.Go(func() { l.serveConn(conn, &descriptor) })
		return
	}
	conn.Close()
	l.connections.counter.RecordClose()
}

// serveConn passes descriptor to l.connections if net/http takes over the connection.
func (l *fastListener) serveConn(conn net.Conn, descriptor *budget.Reservation) {
	if unserved := serveSimpleRequests(conn, l.handler); unserved != nil {
		l.connections.descriptors.Store(unserved, descriptor)
		if l.deliverResult(acceptResult{conn: unserved}) {
			return
		}
		l.connections.descriptors.Delete(unserved)
	}
	conn.Close()
	descriptor.Release()
	l.connections.counter.RecordClose()
}
