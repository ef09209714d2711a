package readfilter

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// timedLog has batches of two events, and answers each read with at most one.
type timedLog struct {
	service.Reader
	batches   []event.Batch
	readCount int
}

// newTimedLog stamps batch i at i ns. Those from firstSlow to before endSlow have the timestamp of their predecessor.
func newTimedLog(batchCount, firstSlow, endSlow int) *timedLog {
	log, position := new(timedLog), event.LogPosition{}
	for index := range batchCount {
		draft := event.UnencodedBatch{Term: 1, Timestamp: event.Timestamp(index), Appends: []event.Append{{RequestID: fmt.Sprint(index), EventCount: 2, Payload: make([]byte, 4)}}}
		if firstSlow <= index && index < endSlow {
			draft.Timestamp, draft.LatestTime = 0, draft.Timestamp
		}
		log.batches = append(log.batches, draft.Encode(event.CodecNone).AttachTo(position))
		position = log.batches[index].LogPosition()
	}
	return log
}

func (l *timedLog) Read(_ context.Context, request service.ReadRequest) (service.Page, error) {
	l.readCount++
	end, index := event.Offset(2*len(l.batches)), int(request.From/2)
	if !request.Since.IsZero() {
		if index = slices.IndexFunc(l.batches, func(batch event.Batch) bool { return !batch.Timestamp().Time().Before(request.Since) }); index < 0 {
			return service.Page{From: end, NextOffset: end, EndOffset: end}, nil
		}
		request.From = l.batches[index].FirstOffset()
	}
	return service.Page{From: request.From, NextOffset: request.From + 1, EndOffset: end, Batches: l.batches[index : index+1]}, nil
}

func TestSinceStartsAtTheFirstEventThatMayHaveBeenAppendedThen(t *testing.T) {
	const batchCount = 200
	for _, slow := range [][2]int{{0, 0}, {0, batchCount}, {1, 2}, {17, 150}, {50, batchCount}} {
		log, support := newTimedLog(batchCount, slow[0], slow[1]), new(service.ReadSupport)
		for since := range batchCount + 1 {
			request := service.ReadRequest{Since: time.Unix(0, int64(since)), Limit: 1}
			maxReadCount := 20
			if log.readCount = 0; since < slow[0] || since > slow[1] {
				maxReadCount = 2
			}
			page, err := NewSource(log, support, nil, request).Read(t.Context(), request)
			if err != nil || page.From != event.Offset(2*since) || log.readCount > maxReadCount {
				t.Fatalf("slow batches %v, since %d: the page starts at %d after %d reads, with error %v; expected %d", slow, since, page.From, log.readCount, err, 2*since)
			}
		}
	}
}
