package readbudget

import (
	"context"
	"testing"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// racingLog commits an append before the read with the number remainingReadCount, from 0.
type racingLog struct {
	*servicetest.Log
	remainingReadCount int
	racingAppend       event.Append
}

func (l *racingLog) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if l.remainingReadCount--; l.remainingReadCount == -1 {
		l.CommitBatch(l.racingAppend)
	}
	return l.Log.Read(ctx, request)
}

func TestLastEventIsNeverInsideAnAppend(t *testing.T) {
	key := []byte("k")
	racingAppend, err := event.NewAppend("racing", "", event.Event{Key: key}, event.Event{Key: key})
	if err != nil {
		t.Fatal(err)
	}
	for readCount := range 3 {
		client := &Client{Budget: &budget.Budget{Limit: limitBytes, Granularity: budget.UnreservedBytes}, Evict: func() {}}
		reader := client.NewReader(&racingLog{servicetest.NewLog(), readCount, racingAppend}, Format{GetBufferBytes: func(service.Page, int) int { return 0 }})
		page, err := reader.Read(t.Context(), service.ReadRequest{IsLast: true, Limit: 1, Consistency: service.ConsistencyLeader, Filter: event.Filter{Key: key}})
		if err != nil || page.CountBytes() == 0 && page.NextOffset > 0 {
			t.Fatalf("with the append after %d reads, the page is %+v with the error %v, expected it to skip no event", readCount, page, err)
		}
		for record, err := range page.Records() {
			if err != nil || record.Offset != 1 {
				t.Errorf("with the append after %d reads, the last event has offset %d and the error %v, expected offset 1", readCount, record.Offset, err)
			}
		}
	}
}
