package raft

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

func TestOnlyASustainedLoadExtendsTheTail(t *testing.T) {
	const batchBytes = 1000
	for name, test := range map[string]struct {
		interval                     time.Duration
		backlogBytes                 int64
		minBatchCount, maxBatchCount int
	}{
		"burst":        {time.Millisecond, 1 << 30, 4, 5},
		"sustained":    {10 * time.Millisecond, 1 << 30, 99, 101},
		"quiet":        {time.Second, 1 << 30, 4, 5},
		"small memory": {10 * time.Millisecond, 40 * batchBytes, 17, 20},
	} {
		limits := Limits{ResendBytes: 5 * batchBytes, ResendDuration: time.Second, BacklogBytes: test.backlogBytes}
		log, appends := newTail(DiskImage{}), []event.Append{{RequestID: "a", EventCount: 1, Payload: make([]byte, batchBytes-event.BatchHeaderBytes)}}
		for i := range 1000 {
			log.appendBatches([]event.Batch{event.BuildBatch(log.getLast(), 1, 0, event.Timestamp(test.interval)*event.Timestamp(i), appends)})
			log.durableIndex = log.getLastIndex()
			log.commitThrough(log.getLastIndex(), &limits)
		}
		if count := len(log.entries); count < test.minBatchCount || count > test.maxBatchCount {
			t.Errorf("%s: the tail has %d batches, expected %d to %d", name, count, test.minBatchCount, test.maxBatchCount)
		}
	}
}
