package readfilter

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// NewSource returns the Reader to pass to Read or Tail with request. It ends at request.Until, and its
// pages may omit batches that have no match of request.Filter. One goroutine at a time may use it.
// The parallel reads of a lookup by key are charged to memory.
func NewSource(log service.Reader, support *service.ReadSupport, memory *budget.Budget, request service.ReadRequest) service.Reader {
	source := log
	if !request.Since.IsZero() {
		source = sinceReader{Reader: log, support: support}
	}
	if !request.Filter.IsZero() {
		source = coalescingReader{Reader: source, tailCount: &support.FilteredTailCount}
	}
	if request.Filter.Key != nil && support.KeyIndex != nil {
		source = &keyedReader{log: source, index: support.KeyIndex, slowKeys: &support.SlowKeys, memory: memory, key: request.Filter.Key, mergedGapEvents: minMergedGapEvents, parallelSpanCount: maxParallelSpans}
	}
	if request.Filter.HasTopic() && support.Topics != nil {
		source = &topicStartReader{source: source, topics: support.Topics, name: request.Filter.Topic}
	}
	if !request.Until.IsZero() {
		source = untilReader{source: source, log: log, until: request.Until, advanceLogTime: support.AdvanceLogTime}
	}
	return source
}

// coalescingReader lets batches accumulate between the pages of a live tail, for longer the more tails there are.
// A filter skips an event in nanoseconds, so waking a tail for each batch would cost far more than its scan.
type coalescingReader struct {
	service.Reader
	tailCount *atomic.Int64
}

func (r coalescingReader) Tail(ctx context.Context, from event.Offset, deliver func(service.Page) error) error {
	r.tailCount.Add(1)
	defer r.tailCount.Add(-1)
	return r.Reader.Tail(ctx, from, func(page service.Page) error {
		startTime := time.Now()
		err := deliver(page)
		interval := min(time.Duration(r.tailCount.Load())*scanIntervalPerTail, maxScanInterval)
		if isLive := page.From < page.NextOffset && page.NextOffset >= page.EndOffset; err == nil && isLive && interval >= minScanInterval {
			time.Sleep(interval - time.Since(startTime))
		}
		return err
	})
}
