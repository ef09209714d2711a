package feedplan

import (
	"math/rand/v2"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

// countRoundTrips answers all queries in flight once in each round trip, as a slow archive does.
func countRoundTrips(t *testing.T, log []event.Batch, maxBytes int) (roundTripCount int) {
	reassembler, random := NewReassembler(event.LogPosition{}, event.Index(len(log)), maxBytes), segmenttest.NewRandom(1)
	var queries []Query
	startQueries := func() {
		for query, exists := reassembler.TakeQuery(); exists; query, exists = reassembler.TakeQuery() {
			queries = append(queries, query)
		}
	}
	for startQueries(); !reassembler.IsDone(); roundTripCount++ {
		answered := queries
		queries = nil
		for _, i := range random.Perm(len(answered)) {
			reassembler.AddResult(answered[i].TrimBatches(log[answered[i].Start.Value-1:]))
			for isTaken := true; isTaken; {
				startQueries()
				batches, err := reassembler.TakeBatches()
				segmenttest.RequireNoError(t, err)
				isTaken = batches != nil
			}
		}
	}
	return roundTripCount
}

func TestQueriesStayParallelWithUnevenBatches(t *testing.T) {
	const maxBytes, logBytes, smallBytes, largeBytes = 32 << 20, 192 << 20, 600, 1_000_000
	data := make([]byte, largeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It cannot fail.
	for name, test := range map[string]struct{ initialSmallCount, largePeriod int }{
		"only large batches":              {0, 1},
		"large batches among small ones":  {0, 80},
		"rare large batches":              {0, 1000},
		"large batches after small ones":  {20_000, 1},
		"uneven batches after small ones": {20_000, 80},
	} {
		var log []event.Batch
		for byteCount, random := 0, segmenttest.NewRandom(2); byteCount < logBytes; {
			length := smallBytes
			if len(log) >= test.initialSmallCount && random.IntN(test.largePeriod) == 0 {
				length = largeBytes
			}
			log, byteCount = append(log, segmenttest.BuildBatch(segmenttest.GetLogPosition(log), 1, 0, data[:length])), byteCount+length
		}
		// A round trip must return a tenth of maxBytes on average.
		if count, limit := countRoundTrips(t, log, maxBytes), 10*logBytes/maxBytes; count > limit {
			t.Errorf("%s took %d round trips, expected at most %d", name, count, limit)
		}
	}
}
