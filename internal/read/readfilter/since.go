package readfilter

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// sinceReader starts a read by time earlier if the events before its start may have been appended at
// or after Since, although their timestamps are lower. That happens only while the voters' clocks disagree.
type sinceReader struct {
	service.Reader
	support *service.ReadSupport
}

func (r sinceReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	page, err := r.Reader.Read(ctx, request)
	if err != nil || request.Since.IsZero() {
		return page, err
	}
	start, err := r.findStart(ctx, page.From, event.Timestamp(request.Since.UnixNano()))
	if err != nil {
		return service.Page{}, err
	}
	if start == page.From {
		return page, nil
	}
	request.From, request.Since, request.Wait, request.MinEndOffset = start, time.Time{}, 0, max(request.MinEndOffset, page.From)
	return r.Reader.Read(ctx, request)
}

// findStart returns an offset of at most end before which every event was appended before since. One batch whose
// latest time is before since proves that for all earlier ones, so the search doubles its step backward and then bisects.
func (r sinceReader) findStart(ctx context.Context, end event.Offset, since event.Timestamp) (event.Offset, error) {
	// The events before low precede since, and the batch at high, unless that is end, may not.
	low, high := event.Offset(0), end
	for step := event.Offset(1); low < high; step = min(2*step, end) {
		batch, err := r.readBatchTime(ctx, high-min(step, (high-low+1)/2))
		if startOffset, isTrimmed := service.GetStartOffset(err); isTrimmed {
			low, high = startOffset, max(high, startOffset)
			continue
		} else if err != nil {
			return 0, err
		}
		if batch.LatestTime < since {
			low = min(batch.EndOffset, high)
		} else {
			high = batch.FirstOffset
		}
	}
	return high, nil
}

// readBatchTime describes the batch that has offset. Readers that wait for a time ask about the log's last batch again and again.
func (r sinceReader) readBatchTime(ctx context.Context, offset event.Offset) (*service.BatchTime, error) {
	if cached := r.support.LastBatchTime.Load(); cached != nil && cached.FirstOffset <= offset && offset < cached.EndOffset {
		return cached, nil
	}
	page, err := r.Reader.Read(ctx, service.ReadRequest{From: offset, Limit: 1, Consistency: service.ConsistencyFollower, MinEndOffset: offset + 1})
	if err != nil {
		return nil, err
	}
	for _, batch := range page.Batches {
		if offset < batch.EndOffset() {
			found := &service.BatchTime{FirstOffset: batch.FirstOffset(), EndOffset: batch.EndOffset(), LatestTime: batch.GetLatestTime()}
			r.support.LastBatchTime.Store(found)
			return found, nil
		}
	}
	return nil, problem.Errorf(problem.Lagging, "this member returned no event at offset %d; retry, or use another member", offset)
}
