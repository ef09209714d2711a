package httpapi

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/read/readbudget"
)

// readClientKey is the context key of a connection's *readbudget.Client.
type readClientKey struct{}

var (
	jsonFormat = readbudget.Format{DecodesEvents: true, GetBufferBytes: func(_ service.Page, eventBytes int) int { return selectBufferBytes(eventBytes) }}
	rawFormat  = readbudget.Format{DecodesEvents: true, AuthorizesTopics: true, GetBufferBytes: func(service.Page, int) int { return 0 }}
)

// addReadClient takes the context of a connection.
func addReadClient(connCtx context.Context, backend service.Backend) context.Context {
	client := &readbudget.Client{Budget: backend.Resources.ClientMemory, Support: backend.ReadSupport, Evict: func() { closeRequestConn(connCtx) }}
	return context.WithValue(connCtx, readClientKey{}, client)
}

func getReadClient(requestCtx context.Context) *readbudget.Client {
	return requestCtx.Value(readClientKey{}).(*readbudget.Client)
}

func (h *handler) newPageReader(requestCtx context.Context, format readbudget.Format) *readbudget.Reader {
	return getReadClient(requestCtx).NewReader(h.backend.Reader, format)
}

// newMemoryReservation returns a reservation whose eviction closes the connection of a request.
func newMemoryReservation(requestCtx context.Context) budget.Reservation {
	return getReadClient(requestCtx).Budget.NewReservation(func() { closeRequestConn(requestCtx) })
}
