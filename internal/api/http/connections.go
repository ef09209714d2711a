package httpapi

import (
	"context"
	"net"
	"net/http"
	"sync"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/service"
)

// connKey is the context key of a request's net.Conn.
type connKey struct{}

// closeRequestConn never blocks. Closing a TLS connection sends an alert, which waits for up to 5 s
// if the client does not read.
func closeRequestConn(requestCtx context.Context) { go requestCtx.Value(connKey{}).(net.Conn).Close() }

// connectionTracker counts open connections, and knows those that have not sent a request.
type connectionTracker struct {
	open   sync.WaitGroup
	unused sync.Map
	// descriptors maps each connection to the *budget.Reservation that fastListener made for it.
	descriptors sync.Map
	// counter has counted each connection since fastListener accepted it.
	counter *service.ConnectionCounter
}

func (t *connectionTracker) recordState(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		t.open.Add(1)
		t.unused.Store(conn, nil)
	case http.StateActive:
		t.unused.Delete(conn)
	case http.StateClosed:
		t.unused.Delete(conn)
		descriptor, _ := t.descriptors.LoadAndDelete(conn)
		descriptor.(*budget.Reservation).Release()
		t.counter.RecordClose()
		t.open.Done()
	}
}

// closeUnused saves the 5 s for which http.Server.Shutdown waits on such connections.
func (t *connectionTracker) closeUnused() {
	for conn := range t.unused.Range {
		_ = conn.(net.Conn).Close()
	}
}
