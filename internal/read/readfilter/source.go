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
		source = &topicStartReader{source: source, support: support, filter: request.Filter}
	}
	if !request.Until.IsZero() {
		source = untilReader{source: source, log: log, until: request.Until, advanceLogTime: support.AdvanceLogTime, getLogStart: support.GetLogStart}
	}
	return source
}

// coalescingReader lets batches accumulate between the pages of a live tail, for longer the more tails there are.
// A filter skips an event in nanoseconds, so waking a tail for each batch would cost far more than its scan.
type coalescingReader struct {
	service.Reader
	tailCount *atomic.Int64
}

func (r coalescingReader) OpenTail(ctx context.Context, from event.Offset) service.Tail {
	r.tailCount.Add(1)
	return &coalescingTail{source: r.Reader.OpenTail(ctx, from), tailCount: r.tailCount}
}

type coalescingTail struct {
	source    service.Tail
	tailCount *atomic.Int64
	// livePageTime is zero unless the last page had events and ended with the log.
	livePageTime time.Time
}

func (t *coalescingTail) NextPage() (service.Page, error) {
	if interval := min(time.Duration(t.tailCount.Load())*scanIntervalPerTail, maxScanInterval); !t.livePageTime.IsZero() && interval >= minScanInterval {
		time.Sleep(interval - time.Since(t.livePageTime))
	}
	page, err := t.source.NextPage()
	t.livePageTime = time.Time{}
	if page.From < page.NextOffset && page.NextOffset >= page.EndOffset {
		t.livePageTime = time.Now()
	}
	return page, err
}

func (t *coalescingTail) Close() {
	t.source.Close()
	t.tailCount.Add(-1)
}
