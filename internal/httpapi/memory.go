package httpapi

import (
	"context"

	"github.com/quorlog/quorlog/internal/budget"
	"github.com/quorlog/quorlog/internal/readbudget"
	"github.com/quorlog/quorlog/internal/service"
)

// readClientKey is the context key of a connection's *readbudget.Client.
type readClientKey struct{}

var (
	jsonFormat = readbudget.Format{DecodesEvents: true, GetBufferBytes: func(_ service.Page, eventBytes int) int { return selectBufferBytes(eventBytes) }}
	rawFormat  = readbudget.Format{DecodesEvents: true, AuthorizesTopics: true, GetBufferBytes: func(service.Page, int) int { return 0 }}
)

// addReadClient takes the context of a connection.
func addReadClient(connCtx context.Context, support *service.ReadSupport) context.Context {
	return context.WithValue(connCtx, readClientKey{}, &readbudget.Client{Budget: budget.ClientMemory, Support: support, Evict: func() { closeRequestConn(connCtx) }})
}

func (h *handler) newPageReader(requestCtx context.Context, format readbudget.Format) *readbudget.Reader {
	return requestCtx.Value(readClientKey{}).(*readbudget.Client).NewReader(h.backend.Reader, format)
}

// newMemoryReservation returns a reservation whose eviction closes the connection of a request.
func newMemoryReservation(requestCtx context.Context) budget.Reservation {
	return budget.ClientMemory.NewReservation(func() { closeRequestConn(requestCtx) })
}
