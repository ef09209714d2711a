package kafkaapi

import (
	"context"

	"github.com/quorlog/quorlog/internal/budget"
	"github.com/quorlog/quorlog/internal/readbudget"
	"github.com/quorlog/quorlog/internal/service"
)

// readFunc is service.Reader.Read.
type readFunc func(context.Context, service.ReadRequest) (service.Page, error)

// startScan charges the pages of a request that does not send them, and bufferBytes besides.
// An eviction cancels scanCtx. The caller must call stop.
func (s *server) startScan(ctx context.Context, bufferBytes int) (scanCtx context.Context, read readFunc, stop func()) {
	scanCtx, cancel := context.WithCancel(ctx)
	client := &readbudget.Client{Budget: budget.ClientMemory, Evict: cancel}
	pages := client.NewReader(s.Backend.Reader, readbudget.Format{DecodesEvents: true, GetBufferBytes: func(service.Page, int) int { return bufferBytes }})
	return scanCtx, pages.Read, func() {
		pages.Release()
		cancel()
	}
}
