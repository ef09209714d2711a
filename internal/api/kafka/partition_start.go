package kafkaapi

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// getStartOffset returns the partition's earliest offset as of the last refreshEnds. That of a partition without a record
// since a trim stays at its end offset, below the start of the log, so a consumer that has read all records is in range.
func (t *topicEnds) getStartOffset(index event.Partition) event.Offset {
	return max(t.topic.FirstOffset, t.counted.Load().GetStartOffset(index))
}

// findEarliestOffsets calls visit with each partition's getStartOffset as the leader confirms it, or with the error that prevents that.
func findEarliestOffsets[T any](ctx context.Context, ends *partitionEnds, targets map[partition]T, visit func(T, event.Offset, error)) {
	topics := topicEndsSet{}
	for selected := range targets {
		topics.addTopic(ends.getTopicEnds(selected.topic))
	}
	err := ends.refreshEnds(ctx, topics)
	for selected, target := range targets {
		visit(target, topics[selected.topic.Name].getStartOffset(selected.index), err)
	}
}

// skipTrimmedRanges marks the streams that have lost records to a trim, and moves the scans of the others to the start of the log.
func skipTrimmedRanges(streams []*stream) {
	for _, current := range streams {
		// A second load could include a trim that the comparison has missed.
		counted := current.ends.counted.Load()
		if current.getNextOffset() < max(current.ends.topic.FirstOffset, counted.GetStartOffset(current.partition.index)) {
			current.discardBatches()
			current.isOutOfRange = true
		} else {
			current.scanOffset = max(current.scanOffset, counted.LogStart)
		}
	}
}

// recoverFromTrim reports whether a scan has failed because of a trim, and streams now account for that trim.
func (f *fetcher) recoverFromTrim(ctx context.Context, streams []*stream, scanError error) bool {
	startOffset, isTrimmed := service.GetStartOffset(scanError)
	if !isTrimmed {
		return false
	}
	topics := topicEndsSet{}
	for _, current := range streams {
		if current.ends.counted.Load().LogStart < startOffset {
			topics.addTopic(current.ends)
		}
	}
	err := f.partitionEnds.refreshEnds(ctx, topics)
	for _, ends := range topics {
		if err != nil || ends.counted.Load().LogStart < startOffset {
			return false
		}
	}
	skipTrimmedRanges(streams)
	return true
}
