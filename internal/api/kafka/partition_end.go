package kafkaapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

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
	// lock guards the other fields, and is held during a search.
	lock *semaphore.Weighted
	// endOffsets has the partitions' end offsets in the log that ends at logEnd, or those of later records.
	endOffsets []event.Offset
	logEnd     event.Offset
	searchTime time.Time
	// endOffsets also covers the records in [scannedFrom, scannedEnd), which an incomplete search has scanned.
	scannedFrom, scannedEnd event.Offset
}

func (p *partitionEnds) getTopicEnds(topic service.Topic) *topicEnds {
	found, exists := p.byTopic.Load(topic.Name)
	if !exists {
		found, _ = p.byTopic.LoadOrStore(topic.Name, &topicEnds{lock: semaphore.NewWeighted(1), endOffsets: slices.Repeat([]event.Offset{topic.FirstOffset}, topic.PartitionCount)})
	}
	return found.(*topicEnds)
}

// getRecentEndOffset returns 0 unless a search was completed within maxHighWatermarkAge, and none is in progress.
func (p *partitionEnds) getRecentEndOffset(selected partition) event.Offset {
	ends := p.getTopicEnds(selected.topic)
	if !ends.lock.TryAcquire(1) {
		return 0
	}
	defer ends.lock.Release(1)
	if time.Since(ends.searchTime) > maxHighWatermarkAge {
		return 0
	}
	return ends.endOffsets[selected.index]
}

// findEndOffset returns a committed offset that exceeds those of the partition's records before logEnd.
// After an error, the next call continues the search.
func (s *server) findEndOffset(ctx context.Context, selected partition, logEnd event.Offset) (event.Offset, error) {
	if selected.topic.Name == event.WholeLogTopic {
		return logEnd, nil
	}
	ends := s.partitionEnds.getTopicEnds(selected.topic)
	if err := ends.lock.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer ends.lock.Release(1)
	if logEnd = max(logEnd, ends.scannedEnd); logEnd > ends.logEnd {
		if err := s.searchEndOffsets(ctx, selected.topic, ends, logEnd); err != nil {
			return 0, err
		}
		ends.logEnd, ends.searchTime = logEnd, time.Now()
	}
	return ends.endOffsets[selected.index], nil
}

// probeEndOffset reports whether the partition's end offset is known to be at least nextOffset, which is positive, after at most one
// short scan. That holds for the commit of a record, and saves a search that continues until it has found every partition.
func (s *server) probeEndOffset(ctx context.Context, selected partition, nextOffset, logEnd event.Offset) (isReached bool, err error) {
	if selected.topic.Name == event.WholeLogTopic {
		return nextOffset <= logEnd, nil
	}
	ends := s.partitionEnds.getTopicEnds(selected.topic)
	if err := ends.lock.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer ends.lock.Release(1)
	if from := nextOffset - 1; ends.endOffsets[selected.index] < nextOffset {
		err = s.raiseEndOffsets(ctx, selected.topic, ends, max(from, ends.logEnd), min(from+firstEndSearchEvents, logEnd))
	}
	return ends.endOffsets[selected.index] >= nextOffset, err
}

// raiseEndOffsets includes the records in [from, end) in ends.endOffsets. The caller holds ends.lock.
func (s *server) raiseEndOffsets(ctx context.Context, topic service.Topic, ends *topicEnds, from, end event.Offset) error {
	return s.scanRecords(ctx, s.Backend.Resources.ClientMemory, from, end, event.Filter{Topic: topic.Name}, func(record *event.RecordView) {
		index := record.GetPartition(topic.PartitionCount)
		ends.endOffsets[index] = max(ends.endOffsets[index], record.Offset+1)
	})
}

// searchEndOffsets scans backwards in growing steps, until it has found a record of each partition.
func (s *server) searchEndOffsets(ctx context.Context, topic service.Topic, ends *topicEnds, logEnd event.Offset) error {
	minEndOffset := getMinEndOffset(topic, logEnd)
	start := max(minEndOffset, ends.logEnd)
	for stepEnd, stepEvents := logEnd, event.Offset(firstEndSearchEvents); stepEnd > max(start, slices.Min(ends.endOffsets)); {
		if ends.scannedFrom < stepEnd && stepEnd <= ends.scannedEnd {
			stepEnd = ends.scannedFrom
			continue
		}
		stepStart := stepEnd - min(stepEvents, stepEnd-start)
		if err := s.raiseEndOffsets(ctx, topic, ends, stepStart, stepEnd); err != nil {
			// A search that fails before it reaches the saved range keeps that range, unless no later search needs it.
			if stepEnd <= ends.scannedEnd || ends.scannedEnd <= start {
				ends.scannedFrom, ends.scannedEnd = stepEnd, logEnd
			}
			return err
		}
		stepEnd, stepEvents = stepStart, min(stepEvents*searchGrowthFactor, replayPageEvents)
	}
	for i, endOffset := range ends.endOffsets {
		ends.endOffsets[i] = max(endOffset, minEndOffset)
	}
	return nil
}
