package kafkaapi

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/read/readbudget"
)

// readFunc is service.Reader.Read.
type readFunc func(context.Context, service.ReadRequest) (service.Page, error)

// newPageReader returns pages with the events of all topics. partitionFilter applies the token's limit.
func (s *server) newPageReader(client *readbudget.Client, getBufferBytes func(service.Page, int) int) *readbudget.Reader {
	return client.NewReader(s.Backend.Reader, readbudget.Format{DecodesEvents: true, AuthorizesTopics: true, GetBufferBytes: getBufferBytes})
}

// startScan charges memory for the pages of a request that does not send them. An eviction cancels scanCtx. The caller must call stop.
func (s *server) startScan(ctx context.Context, memory *budget.Budget) (scanCtx context.Context, read readFunc, stop func()) {
	scanCtx, cancel := context.WithCancel(ctx)
	pages := s.newPageReader(&readbudget.Client{Budget: memory, Evict: cancel, Support: s.Backend.ReadSupport}, func(service.Page, int) int { return 0 })
	return scanCtx, pages.Read, func() {
		pages.Release()
		cancel()
	}
}

// scanRecords visits the records in [from, end) that match filter. end is a committed offset.
func (s *server) scanRecords(ctx context.Context, memory *budget.Budget, from, end event.Offset, filter event.Filter, visit func(*event.RecordView)) error {
	ctx, read, stop := s.startScan(ctx, memory)
	defer stop()
	for from < end && ctx.Err() == nil {
		page, err := read(ctx, service.ReadRequest{From: from, Limit: int(min(end-from, replayPageEvents)), Consistency: service.ConsistencyFollower, MinEndOffset: end})
		if startOffset, isTrimmed := service.GetStartOffset(err); isTrimmed {
			from = startOffset
			continue
		} else if err != nil {
			return err
		}
		for record, err := range page.IterateMatches(filter) {
			if err != nil {
				return err
			}
			visit(record)
		}
		from = page.NextOffset
	}
	return ctx.Err()
}
