package kafkaapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkagroup "github.com/quorlog/quorlog/internal/api/kafka/group"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// noCommittedOffset stands for a partition without a commit, in OffsetCommit and OffsetFetch.
const noCommittedOffset = -1

// cursorChange is one partition of a commit, with its result.
type cursorChange struct {
	service.CursorWrite
	// removesOffset marks a commit of noCommittedOffset.
	removesOffset bool
	// rewound, unless nil, is a partition whose earliest offset is committed.
	rewound *partition
	err     error
}

// refusedCommit is the last member whose commit a connection has refused for good: a group never takes a member ID back.
// franz-go queues its automatic commits during an outage, and joins again only after each has been answered.
type refusedCommit struct {
	groupName, memberID string
	err                 error
}

// checkSender repeats the refusal without a leader read.
func (r *refusedCommit) checkSender(sender kafkagroup.Sender) error {
	if sender.GroupName == r.groupName && sender.MemberID == r.memberID && sender.Generation >= 0 {
		return r.err
	}
	return nil
}

func (r *refusedCommit) recordResult(sender kafkagroup.Sender, err error) {
	// With an instance ID, the error can also mean that only that ID is unknown.
	if sender.Generation >= 0 && sender.InstanceID == nil && errors.Is(err, kerr.UnknownMemberID) {
		*r = refusedCommit{sender.GroupName, sender.MemberID, err}
	}
}

// serveOffsetCommit stores no leader epoch, because a cursor is restored together with its log.
func (c *connection) serveOffsetCommit(ctx context.Context, received *request, body *kmsg.OffsetCommitRequest) kmsg.Response {
	sender := kafkagroup.Sender{GroupName: body.Group, Generation: body.Generation, MemberID: body.MemberID, InstanceID: body.InstanceID}
	fence, groupError := event.StateCondition{}, c.refusedCommit.checkSender(sender)
	if groupError == nil {
		fence, groupError = c.getCommitFence(ctx, received, sender, event.StateCondition{})
		c.refusedCommit.recordResult(sender, groupError)
	}
	filter := c.newPartitionFilter(received)
	var changes []*cursorChange
	rewinds := map[partition]*cursorChange{}
	for _, topic := range body.Topics {
		for _, committed := range topic.Partitions {
			change := cursorChange{err: groupError}
			if groupError == nil {
				change = c.convertCommit(ctx, received, filter, body.Group, topic.Topic, committed)
			}
			if changes = append(changes, &change); change.err == nil && change.rewound != nil {
				rewinds[*change.rewound] = &change
			}
		}
	}
	findEarliestOffsets(ctx, &c.partitionEnds, rewinds, func(change *cursorChange, earliest event.Offset, err error) {
		change.NextOffset, change.err = earliest, err
	})
	c.commitChanges(ctx, received, sender, fence, slices.DeleteFunc(slices.Clone(changes), func(change *cursorChange) bool { return change.err != nil }))
	response := kmsg.NewPtrOffsetCommitResponse()
	for _, topic := range body.Topics {
		results := make([]kmsg.OffsetCommitResponseTopicPartition, len(topic.Partitions))
		for i, committed := range topic.Partitions {
			results[i].Partition, results[i].ErrorCode, changes = committed.Partition, received.reportError(commitErrors, changes[0].err), changes[1:]
		}
		response.Topics = append(response.Topics, kmsg.OffsetCommitResponseTopic{Topic: topic.Topic, Partitions: results})
	}
	return response
}

func (c *connection) convertCommit(ctx context.Context, received *request, filter *partitionFilter, groupName, topicName string,
	committed kmsg.OffsetCommitRequestTopicPartition) (change cursorChange) {
	change.Name, change.NextOffset = kafkastate.FormatCursorName(groupName, topicName, committed.Partition), event.Offset(committed.Offset)
	change.IsKafkaCommit = true
	selected, err := filter.admitPartition(ctx, topicName, committed.Partition)
	switch {
	case err != nil:
	case service.ValidateCursorName(change.Name) != nil:
		err = kerr.InvalidGroupID
	case committed.Metadata != nil && len(*committed.Metadata) > logstate.MaxCursorAttachmentBytes:
		err = kerr.OffsetMetadataTooLarge
	// After a commit of -1 a client applies its reset policy, and kafkajs rewinds a group by committing -2.
	// Any other negative offset converts to one beyond the end of the log, which is refused.
	case committed.Offset == earliestTimestamp:
		change.NextOffset, change.rewound = selected.topic.FirstOffset, &selected
	case committed.Offset == noCommittedOffset:
		change.NextOffset, change.removesOffset = 0, true
	}
	// Below that level the metadata is dropped, as by release v0.3.0. A refusal would stop franz-go, which always sends some.
	if committed.Metadata != nil && !change.removesOffset && c.Store.GetFeatureLevel() >= wire.FeatureLevel4 {
		change.KafkaMetadata = *committed.Metadata
	}
	change.err = cmp.Or(err, c.checkPosition(received, change.NextOffset))
	return change
}

// commitChanges repeats the writes whose fence has failed, for as long as the group still admits the sender. It reorders changes.
func (s *server) commitChanges(ctx context.Context, received *request, sender kafkagroup.Sender, fence event.StateCondition, changes []*cursorChange) {
	ctx, cancel := context.WithTimeout(ctx, getCommitTimeout(len(changes)))
	defer cancel()
	for len(changes) > 0 {
		listGroup := sync.OnceValues(func() ([]service.CursorStatus, error) { return s.listGroupCursors(ctx, received, sender.GroupName) })
		if len(changes) >= minSortedCommitPartitions {
			cursors, _ := listGroup() // The writes report a lack of quorum.
			sortByUrgency(changes, cursors)
		}
		callConcurrently(changes, func(change *cursorChange) {
			write := change.CursorWrite
			if write.Fence, write.ListGroup, change.err = fence, listGroup, nil; change.removesOffset {
				write, change.err = s.convertToDeletion(write)
			}
			if change.err == nil {
				_, change.err = s.Backend.WriteCursor(ctx, write)
			}
		})
		changes = slices.DeleteFunc(changes, func(change *cursorChange) bool { return !errors.Is(change.err, problem.VersionConflict) })
		if len(changes) == 0 {
			return
		}
		var err error
		if fence, err = s.getCommitFence(ctx, received, sender, fence); err != nil || ctx.Err() != nil {
			for _, change := range changes {
				change.err = cmp.Or(err, ctx.Err())
			}
			return
		}
	}
}

// sortByUrgency lets the next commit continue one that has outlasted its timeout: new values come first, and then the oldest cursors.
// An unchanged value is still written, because that refuses a delayed earlier write, and shows `cursors prune` a running consumer.
func sortByUrgency(changes []*cursorChange, cursors []service.CursorStatus) {
	const unchangedRank = 1 << 62
	ranks := make(map[*cursorChange]event.Index, len(changes))
	for _, change := range changes {
		if position, exists := findCursor(cursors, change.Name); exists {
			stored := cursors[position]
			ranks[change] = stored.Version
			if stored.NextOffset == change.NextOffset && stored.KafkaMetadata == change.KafkaMetadata {
				ranks[change] += unchangedRank
			}
		}
	}
	slices.SortStableFunc(changes, func(a, b *cursorChange) int { return cmp.Compare(ranks[a], ranks[b]) })
}

func getCommitTimeout(changeCount int) time.Duration {
	return min(service.DefaultTimeout+time.Duration(changeCount)*commitTimeoutPerPartition, offsetQueryTimeout)
}

// convertToDeletion turns the write of a commit of -1 into a deletion. A cursor that has an owner is only marked,
// because only its cursors record a group's owner, and any token could take a group that has none left.
func (s *server) convertToDeletion(write service.CursorWrite) (service.CursorWrite, error) {
	write.IsDeletion = true
	cursors, err := write.ListGroup()
	switch position, exists := findCursor(cursors, write.Name); {
	case !exists:
		// A cursor that is created after the list may have an owner.
		write.ExpectedVersion = new(event.Index(0))
	case cursors[position].Owner == "":
	case s.Store.GetFeatureLevel() < wire.FeatureLevel3:
		err = kerr.PolicyViolation
	default:
		write.IsDeletion, write.RemovesKafkaOffset = false, true
	}
	return write, err
}

// getCommitFence checks the group's owner only for a sender outside the group. JoinGroup has done that for the others.
func (s *server) getCommitFence(ctx context.Context, received *request, sender kafkagroup.Sender,
	failedFence event.StateCondition) (fence event.StateCondition, err error) {
	if err = received.authorizeGroup(sender.GroupName); sender.Generation < 0 {
		err = s.authorizeGroupOwner(ctx, received, sender.GroupName)
	}
	if err != nil {
		return fence, err
	}
	return s.coordinator.GetCommitFence(ctx, sender, failedFence)
}
