package logstate

import (
	"context"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// A StartSearch reads backwards, in steps that grow from the first to the second number of events.
const (
	firstSearchStepEvents = 1 << 8
	maxSearchStepEvents   = 1 << 16
)

// BatchReader returns consecutive batches: the one with the event at from, and optionally more before end. They are valid until release.
type BatchReader func(ctx context.Context, from, end event.Offset) (batches []event.Batch, release func(), err error)

// StartSearch finds each partition's last event that a trim removes. The state has that only for a partition without a later event, or with a long gap.
type StartSearch struct {
	record  TrimRecord
	topics  map[string]*searchedTopic
	summary event.PartitionSummary
}

type searchedTopic struct {
	service.Topic
	// minOffset is the first at which the log may still have an event of the topic.
	minOffset event.Offset
	// A partition's removed events end at or before its element of bounds. The search lowers that until isExact.
	bounds  []event.Offset
	isExact []bool
	// foundEnds has the ends of the last events that the search has read.
	foundEnds []event.Offset
}

// NewStartSearch prepares the search for record, which has no Starts yet. Below feature level 5 there is nothing to search.
// The result does not refer to m.
func (m *Machine) NewStartSearch(record TrimRecord) *StartSearch {
	search := &StartSearch{record: record, topics: map[string]*searchedTopic{}}
	if m.featureLevel < wire.FeatureLevel5 {
		return search
	}
	search.record.PlanIndex = m.logPosition.Index
	for name, ends := range m.topicEnds {
		registered, _ := DecodeTopic(m.entries[TopicPrefix+name]) // The topic has ends, so it is valid.
		count := ends.partitionCount
		topic := &searchedTopic{registered, max(registered.FirstOffset, m.trim.Last.EndOffset), make([]event.Offset, count), make([]bool, count), make([]event.Offset, count)}
		for index, change := range m.compareStarts(name, record) {
			if topic.isExact[index] = true; change.next != change.previous {
				topic.bounds[index], topic.isExact[index] = ends.findRemovedEnd(index, record.Last.EndOffset)
				search.topics[name] = topic
			}
		}
	}
	return search
}

// CompleteRecord searches for at most timeout, and returns the record with its Starts. A partition whose event it cannot reach in that time,
// or across an unreadable batch, starts where the search has ended. That is too high, so no reader misses a loss.
func (s *StartSearch) CompleteRecord(ctx context.Context, read BatchReader, timeout time.Duration) TrimRecord {
	record := s.record
	if record.PlanIndex == 0 {
		return record
	}
	// The bounds below the new start are the ends of uncounted ranges. They come first, because idle groups' cursors lie there.
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	uncountedCtx, cancelUncounted := context.WithTimeout(ctx, timeout/2)
	defer cancelUncounted()
	s.lowerBounds(uncountedCtx, read, record.Last.EndOffset-1)
	s.lowerBounds(ctx, read, record.Last.EndOffset)
	record.Starts, record.FirstOmittedTopic = map[string][]event.Offset{}, afterAllTopics
	for name, topic := range s.topics {
		if slices.Max(topic.bounds) > 0 {
			record.Starts[name] = topic.bounds
		}
	}
	record.limitSize()
	return record
}

// lowerBounds searches for the partitions whose bounds are at most maxBound, until a read fails.
func (s *StartSearch) lowerBounds(ctx context.Context, read BatchReader, maxBound event.Offset) {
	for stepEvents := event.Offset(firstSearchStepEvents); ctx.Err() == nil; stepEvents = min(4*stepEvents, maxSearchStepEvents) {
		from, end := s.findOpenRange(maxBound)
		if end == 0 {
			return
		}
		from = end - min(stepEvents, end-from)
		if s.scanRange(ctx, read, from, end) != nil {
			return
		}
		for _, topic := range s.topics {
			topic.applyScannedRange(from, end)
		}
	}
}

// findOpenRange returns the offsets that may have the last event of a partition whose bound is at most maxBound and not exact, or zeros.
func (s *StartSearch) findOpenRange(maxBound event.Offset) (from, end event.Offset) {
	from = maxBound
	for _, topic := range s.topics {
		for index, bound := range topic.bounds {
			if !topic.isExact[index] && bound <= maxBound {
				from, end = min(from, topic.minOffset), max(end, bound)
			}
		}
	}
	return min(from, end), end
}

// applyScannedRange follows a complete scan of [from, end).
func (t *searchedTopic) applyScannedRange(from, end event.Offset) {
	for index, bound := range t.bounds {
		switch {
		case t.isExact[index] || bound > end:
		case t.foundEnds[index] > from:
			t.bounds[index], t.isExact[index] = t.foundEnds[index], true
		case from <= t.minOffset:
			t.bounds[index], t.isExact[index] = 0, true
		default:
			t.bounds[index] = min(bound, from)
		}
	}
}

func (s *StartSearch) scanRange(ctx context.Context, read BatchReader, from, end event.Offset) error {
	for from < end {
		batches, release, err := read(ctx, from, end)
		if err != nil {
			return err
		}
		for i := 0; i < len(batches) && from < end && err == nil; i++ {
			from, err = batches[i].EndOffset(), s.scanBatch(batches[i])
		}
		if release(); err != nil {
			return err
		}
		if from < end && ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// scanBatch decodes events only if the batch has no usable summary.
func (s *StartSearch) scanBatch(batch event.Batch) error {
	defer s.summary.Reset()
	if err := s.summary.Decode(batch); err != nil {
		return err
	}
	needsEvents := len(s.summary.Topics) == 0
	for _, summary := range s.summary.Topics {
		switch topic := s.topics[summary.Topic]; {
		case topic == nil:
		case summary.PartitionCount != 0 && summary.PartitionCount != topic.PartitionCount:
			needsEvents = true
		default:
			for _, tally := range summary.Tallies {
				topic.addEvent(event.Partition(tally.PartitionHash%uint32(topic.PartitionCount)), batch.FirstOffset()+event.Offset(tally.End))
			}
		}
	}
	if !needsEvents || !s.mayHaveSearchedTopic(batch) {
		return nil
	}
	for record, err := range batch.Records(batch.FirstOffset(), batch.EndOffset()) {
		if err != nil {
			return err
		}
		if topic := s.topics[record.Topic]; topic != nil {
			topic.addEvent(record.GetPartition(topic.PartitionCount), record.Offset+1)
		}
	}
	return nil
}

func (s *StartSearch) mayHaveSearchedTopic(batch event.Batch) bool {
	listedCount := 0
	for name := range batch.IterateTopics {
		if listedCount++; s.topics[name] != nil {
			return true
		}
	}
	return listedCount >= event.MaxAutomaticTopics
}

func (t *searchedTopic) addEvent(index event.Partition, endOffset event.Offset) {
	t.foundEnds[index] = max(t.foundEnds[index], endOffset)
}
