package kafkaapi

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// getMinEndOffset returns the end offset of a partition without counted or recent records.
//
// The log has no index of the partitions before countedFrom, so only the last one to two endWindowEvents are searched.
// Releases before feature level 4 report the same, with the end of the log as countedFrom, so an upgrade lowers no end offset.
// The rounding makes all members agree, and lets a consumer reach the result.
func getMinEndOffset(topic service.Topic, countedFrom event.Offset) event.Offset {
	return max(max(countedFrom-countedFrom%endWindowEvents, endWindowEvents)-endWindowEvents, topic.FirstOffset)
}

// endSearch lets each search for a topic's end offsets continue the previous one.
type endSearch struct {
	// result is nil until a search is complete.
	result atomic.Pointer[endSearchResult]
	// lock guards the other fields, and is held during a search.
	lock *semaphore.Weighted
	// endOffsets has the partitions' end offsets in the log that ends at logEnd, or those of later records.
	endOffsets []event.Offset
	logEnd     event.Offset
	// endOffsets also covers the records in [scannedFrom, scannedEnd), which an incomplete search has scanned.
	scannedFrom, scannedEnd event.Offset
}

// endSearchResult is an immutable copy of the fields of an endSearch.
type endSearchResult struct {
	endOffsets []event.Offset
	logEnd     event.Offset
	searchTime time.Time
}

func newEndSearch(topic service.Topic) endSearch {
	return endSearch{lock: semaphore.NewWeighted(1), endOffsets: slices.Repeat([]event.Offset{topic.FirstOffset}, topic.PartitionCount)}
}

// getResult returns zeros until a search is complete.
func (s *endSearch) getResult(index event.Partition) (endOffset, logEnd event.Offset) {
	if result := s.result.Load(); result != nil {
		return result.endOffsets[index], result.logEnd
	}
	return 0, 0
}

func (s *endSearch) isRecent() bool {
	result := s.result.Load()
	return result != nil && time.Since(result.searchTime) <= maxHighWatermarkAge
}

// searchEndOffset returns a committed offset that exceeds those of the partition's records before logEnd.
// After an error, the next call continues the search.
func (s *server) searchEndOffset(ctx context.Context, topic *topicEnds, index event.Partition, logEnd event.Offset) (event.Offset, error) {
	ends := &topic.search
	if err := ends.lock.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer ends.lock.Release(1)
	if logEnd = max(logEnd, ends.scannedEnd); logEnd > ends.logEnd {
		if err := s.searchEndOffsets(ctx, topic.topic, ends, logEnd); err != nil {
			return 0, err
		}
		ends.logEnd = logEnd
		ends.result.Store(&endSearchResult{slices.Clone(ends.endOffsets), logEnd, time.Now()})
	}
	return ends.endOffsets[index], nil
}

// probeEndOffset reports whether the partition's end offset is known to be at least nextOffset, which is positive, after at most one
// short scan. That holds for the commit of a record, and saves a search that continues until it has found every partition.
func (s *server) probeEndOffset(ctx context.Context, topic *topicEnds, index event.Partition, nextOffset, logEnd event.Offset) (bool, error) {
	ends := &topic.search
	err := ends.lock.Acquire(ctx, 1)
	if err != nil {
		return false, err
	}
	defer ends.lock.Release(1)
	if from := nextOffset - 1; ends.endOffsets[index] < nextOffset {
		err = s.raiseEndOffsets(ctx, topic.topic, ends, max(from, ends.logEnd), min(from+firstEndSearchEvents, logEnd))
	}
	return ends.endOffsets[index] >= nextOffset, err
}

// raiseEndOffsets includes the records in [from, end) in ends.endOffsets. The caller holds ends.lock.
func (s *server) raiseEndOffsets(ctx context.Context, topic service.Topic, ends *endSearch, from, end event.Offset) error {
	return s.scanRecords(ctx, s.Backend.Resources.ClientMemory, from, end, event.Filter{Topic: topic.Name}, func(record *event.RecordView) {
		index := record.GetPartition(topic.PartitionCount)
		ends.endOffsets[index] = max(ends.endOffsets[index], record.Offset+1)
	})
}

// searchEndOffsets scans backwards in growing steps, until it has found a record of each partition.
func (s *server) searchEndOffsets(ctx context.Context, topic service.Topic, ends *endSearch, logEnd event.Offset) error {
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
