package kafkaapi

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
)

func TestConcurrentTrimNeverMovesAScanPastItsRecords(t *testing.T) {
	untrimmed := &countedEnds{TopicEnds: service.TopicEnds{LogStart: 5, LogEnd: 30, Partitions: []service.PartitionEnd{{EndOffset: 30}}}}
	trimmed := &countedEnds{TopicEnds: service.TopicEnds{LogStart: 20, LogEnd: 30, Partitions: []service.PartitionEnd{{EndOffset: 30, StartOffset: 15}}}}
	ends := new(topicEnds)
	ends.counted.Store(untrimmed)
	var trimmer sync.WaitGroup
	var isDone atomic.Bool
	var trimCount atomic.Int64
	trimmer.Go(func() {
		for ; !isDone.Load(); trimCount.Add(1) {
			ends.counted.Store(trimmed)
			ends.counted.Store(untrimmed)
		}
	})
	defer trimmer.Wait()
	defer isDone.Store(true)
	const minIterationCount = 200_000
	for i := 0; i < minIterationCount || trimCount.Load() < minIterationCount; i++ {
		current := stream{ends: ends}
		if skipTrimmedRanges([]*stream{&current}); !current.isOutOfRange && current.scanOffset != untrimmed.LogStart {
			t.Fatalf("the scan continues at offset %d without an error, expected %d or an offset out of range", current.scanOffset, untrimmed.LogStart)
		}
	}
}
