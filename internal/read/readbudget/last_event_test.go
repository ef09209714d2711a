package readbudget

import (
	"context"
	"slices"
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
	newAppend := func(requestID string, eventCount int) event.Append {
		request, err := event.NewAppend(requestID, "", slices.Repeat([]event.Event{{Key: []byte("k")}}, eventCount)...)
		if err != nil {
			t.Fatal(err)
		}
		return request
	}
	// With the second count, the search's last page would end inside the racing append.
	for _, earlierCount := range []int{0, 2*service.MaxPageEvents - 1} {
		for readCount := range 4 {
			log := &racingLog{Log: servicetest.NewLog(), remainingReadCount: readCount, racingAppend: newAppend("racing", 2)}
			if earlierCount > 0 {
				log.CommitBatch(slices.Repeat([]event.Append{newAppend("earlier", 1)}, earlierCount)...)
			}
			client := &Client{Budget: &budget.Budget{Limit: limitBytes, Granularity: budget.UnreservedBytes}, Evict: func() {}}
			reader := client.NewReader(log, Format{GetBufferBytes: func(service.Page, int) int { return 0 }})
			page, err := reader.Read(t.Context(), service.ReadRequest{IsLast: true, Limit: 1, Consistency: service.ConsistencyLeader, Filter: event.Filter{Key: []byte("k")}})
			if err != nil {
				t.Fatal(err)
			}
			for record, err := range page.Records() {
				if err != nil || record.Offset == event.Offset(earlierCount) {
					t.Errorf("after %d events and %d reads, the last event is the first of an append of two, with the error %v", earlierCount, readCount, err)
				}
			}
		}
	}
}
