package kafkaapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// getMinEndOffset returns the end offset of a partition without recent records.
//
// A partition's end offset follows its last record, as in Kafka, because that is what most consumers commit,
// and what applications compare their position with. The log has no index of partitions, so only its last one
// to two endWindowEvents are searched. The rounding makes all members agree, and lets a consumer reach the result.
func getMinEndOffset(topic service.Topic, logEnd event.Offset) event.Offset {
	return max(max(logEnd-logEnd%endWindowEvents, endWindowEvents)-endWindowEvents, topic.FirstOffset)
}

// partitionEnds lets each search for end offsets continue the previous one. It has an entry for each topic in use.
type partitionEnds struct{ byTopic sync.Map }

type topicEnds struct {
	mutex sync.Mutex
	// endOffsets has the partitions' end offsets in the log that ends at logEnd.
	endOffsets []event.Offset
	logEnd     event.Offset
	searchTime time.Time
}

func (p *partitionEnds) lockTopic(topic service.Topic) *topicEnds {
	found, exists := p.byTopic.Load(topic.Name)
	if !exists {
		found, _ = p.byTopic.LoadOrStore(topic.Name, &topicEnds{endOffsets: slices.Repeat([]event.Offset{topic.FirstOffset}, topic.PartitionCount)})
	}
	ends := found.(*topicEnds)
	ends.mutex.Lock()
	return ends
}

// getRecentEndOffset returns 0 unless there was a search within maxHighWatermarkAge.
func (p *partitionEnds) getRecentEndOffset(selected partition) event.Offset {
	ends := p.lockTopic(selected.topic)
	defer ends.mutex.Unlock()
	if time.Since(ends.searchTime) > maxHighWatermarkAge {
		return 0
	}
	return ends.endOffsets[selected.index]
}

// findEndOffset returns a committed offset that exceeds those of the partition's records before logEnd.
func (s *server) findEndOffset(ctx context.Context, selected partition, logEnd event.Offset) event.Offset {
	if selected.topic.Name == event.WholeLogTopic {
		return logEnd
	}
	ends := s.partitionEnds.lockTopic(selected.topic)
	defer ends.mutex.Unlock()
	if logEnd > ends.logEnd {
		s.searchEndOffsets(ctx, selected.topic, ends, logEnd)
		ends.logEnd, ends.searchTime = logEnd, time.Now()
	}
	return ends.endOffsets[selected.index]
}

// searchEndOffsets scans backwards in growing steps, until it has found a record of each partition.
// If a step fails or takes too long, the remaining partitions end where the scanned part begins.
func (s *server) searchEndOffsets(ctx context.Context, topic service.Topic, ends *topicEnds, logEnd event.Offset) {
	ctx, cancel := context.WithTimeout(ctx, maxSearchDuration)
	defer cancel()
	minEndOffset := getMinEndOffset(topic, logEnd)
	start := max(minEndOffset, ends.logEnd)
	for stepEnd, stepEvents := logEnd, event.Offset(firstEndSearchEvents); stepEnd > max(start, slices.Min(ends.endOffsets)); stepEvents *= searchGrowthFactor {
		stepStart := stepEnd - min(stepEvents, stepEnd-start)
		if err := s.scanRecords(ctx, stepStart, stepEnd, event.Filter{Topic: topic.Name}, func(record *event.RecordView) {
			index := record.GetPartition(topic.PartitionCount)
			ends.endOffsets[index] = max(ends.endOffsets[index], record.Offset+1)
		}); err != nil {
			minEndOffset = stepEnd
			break
		}
		stepEnd = stepStart
	}
	for i, endOffset := range ends.endOffsets {
		ends.endOffsets[i] = max(endOffset, minEndOffset)
	}
}
