package kafkaapi

import (
	"context"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// Nobody knows the last record of a partition before service.TopicEnds.CountedFrom, so a group that has read it still shows a lag.
// Its coordinator searches the rest of that range once, and moves the cursor across it if it has no record of the partition.

// uncountedCursor is a group's cursor below the CountedFrom of its topic.
type uncountedCursor struct {
	service.Cursor
	index event.Partition
}

// idleCursorJob has cursors of one topic that grant may move.
type idleCursorJob struct {
	grant   *auth.Grant
	ends    *topicEnds
	cursors []uncountedCursor
}

// idleCursorQueue is safe for concurrent use. A job that does not fit is repeated by the next OffsetFetch.
type idleCursorQueue struct {
	jobs chan idleCursorJob
	// queuedVersions has the version of each cursor, by its name, that needs no further search.
	queuedVersions *lru.Cache[string, event.Index]
}

func newIdleCursorQueue() idleCursorQueue {
	queuedVersions, _ := lru.New[string, event.Index](maxPartitionsPerConnection) // The size is positive.
	return idleCursorQueue{make(chan idleCursorJob, maxIdleCursorJobs), queuedVersions}
}

// submitCursors takes any cursors of the topic of ends, which must be recent.
func (q idleCursorQueue) submitCursors(grant *auth.Grant, ends *topicEnds, cursors []uncountedCursor) {
	counted := ends.counted.Load()
	// Below feature level 4, CountedFrom moves with the end of the log.
	if ends.topic.Name == event.WholeLogTopic || counted.CountedFrom >= counted.LogEnd {
		return
	}
	cursors = slices.DeleteFunc(cursors, func(current uncountedCursor) bool {
		version, isQueued := q.queuedVersions.Peek(current.Name)
		return current.NextOffset >= counted.CountedFrom || counted.GetPartition(current.index).EventCount > 0 ||
			isQueued && version == current.Version || grant.AuthorizeCursorOwner(current.Name, current.Owner) != nil
	})
	if len(cursors) == 0 {
		return
	}
	for _, current := range cursors {
		q.queuedVersions.Add(current.Name, current.Version)
	}
	select {
	case q.jobs <- idleCursorJob{grant, ends, cursors}:
	default:
		q.forgetCursors(cursors)
	}
}

func (q idleCursorQueue) forgetCursors(cursors []uncountedCursor) {
	for _, current := range cursors {
		q.queuedVersions.Remove(current.Name)
	}
}

// runIdleCursorJobs runs one search at a time, until ctx ends.
func (s *server) runIdleCursorJobs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case job := <-s.idleCursors.jobs:
			if err := s.moveIdleCursors(auth.WithGrant(ctx, job.grant), job.ends, slices.Clone(job.cursors)); err != nil {
				s.Logger.Debug("cannot move the cursors of idle Kafka partitions", "topic", job.ends.topic.Name, "error", err)
				s.idleCursors.forgetCursors(job.cursors)
			}
		}
	}
}

func (s *server) moveIdleCursors(ctx context.Context, ends *topicEnds, cursors []uncountedCursor) error {
	topic, end := ends.topic, ends.counted.Load().CountedFrom
	lastEnds := make([]event.Offset, topic.PartitionCount)
	for scanOffset := topic.FirstOffset; len(cursors) > 0 && scanOffset < end; {
		from := end
		for _, current := range cursors {
			from = min(from, max(current.NextOffset, scanOffset))
		}
		scanOffset = min(from+replayPageEvents, end)
		err := s.scanRecords(ctx, s.Backend.Resources.ClientMemory, from, scanOffset, event.Filter{Topic: topic.Name}, func(record *event.RecordView) {
			lastEnds[record.GetPartition(topic.PartitionCount)] = record.Offset + 1
		})
		if err != nil {
			return err
		}
		cursors = slices.DeleteFunc(cursors, func(current uncountedCursor) bool { return lastEnds[current.index] > current.NextOffset })
	}
	// The scan skips a trimmed range. A cursor in it must stay, so that its consumer learns of the loss.
	if err := s.partitionEnds.refreshEnds(ctx, topicEndsSet{topic.Name: ends}); err != nil {
		return err
	}
	for _, current := range cursors {
		if max(current.NextOffset, topic.FirstOffset) < ends.getStartOffset(current.index) {
			continue
		}
		write := service.CursorWrite{Name: current.Name, NextOffset: end, KafkaMetadata: current.KafkaMetadata, ExpectedVersion: &current.Version}
		if _, err := s.Backend.WriteCursor(ctx, write); err != nil {
			return err
		}
	}
	return nil
}
