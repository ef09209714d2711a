package kafkaapi

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkagroup "github.com/quorlog/quorlog/internal/api/kafka/group"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// noCommittedOffset stands for a partition without a commit, in OffsetCommit and OffsetFetch.
const noCommittedOffset = -1

// cursorChange is skipped if it already has an error.
type cursorChange struct {
	service.CursorWrite
	err error
}

func (c *connection) serveOffsetCommit(ctx context.Context, received *request, body *kmsg.OffsetCommitRequest) kmsg.Response {
	var changes []*cursorChange
	filter := c.newPartitionFilter(received)
	fence, groupError := c.getCommitFence(ctx, received, kafkagroup.Sender{GroupName: body.Group, Generation: body.Generation, MemberID: body.MemberID, InstanceID: body.InstanceID})
	listCursors := sync.OnceValues(func() ([]service.CursorStatus, error) { return c.listGroupCursors(ctx, received, body.Group) })
	for _, topic := range body.Topics {
		for _, committed := range topic.Partitions {
			write := service.CursorWrite{Name: kafkastate.FormatCursorName(body.Group, topic.Topic, committed.Partition), NextOffset: event.Offset(committed.Offset), Fence: fence}
			selected, err := filter.admitPartition(ctx, topic.Topic, committed.Partition)
			if err == nil && service.ValidateCursorName(write.Name) != nil {
				err = kerr.InvalidGroupID
			}
			// After a commit of -1 a client applies its reset policy, and kafkajs rewinds a group by committing -2.
			// Any other negative offset converts to one beyond the end of the log, which is refused.
			switch {
			case err != nil || groupError != nil:
			case committed.Offset == earliestTimestamp:
				write.NextOffset = selected.topic.FirstOffset
			case committed.Offset == noCommittedOffset:
				write, err = c.convertToDeletion(write, listCursors)
			}
			changes = append(changes, &cursorChange{write, cmp.Or(groupError, err, c.checkPosition(received, write.NextOffset))})
		}
	}
	c.writeCursors(ctx, changes)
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

// convertToDeletion turns the write of a commit of -1 into a deletion. A cursor that has an owner is only marked,
// because only its cursors record a group's owner, and any token could take a group that has none left.
func (s *server) convertToDeletion(write service.CursorWrite, listCursors func() ([]service.CursorStatus, error)) (service.CursorWrite, error) {
	write.NextOffset, write.IsDeletion = 0, true
	cursors, err := listCursors()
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

// findCursor searches cursors, which are sorted by name.
func findCursor(cursors []service.CursorStatus, name string) (position int, exists bool) {
	return slices.BinarySearchFunc(cursors, name, func(other service.CursorStatus, name string) int {
		return strings.Compare(other.Name, name)
	})
}

// getCommitFence checks the group's owner only for a sender outside the group. JoinGroup has done that for the others.
func (s *server) getCommitFence(ctx context.Context, received *request, sender kafkagroup.Sender) (fence event.StateCondition, err error) {
	if err = received.authorizeGroup(sender.GroupName); sender.Generation < 0 {
		err = s.authorizeGroupOwner(ctx, received, sender.GroupName)
	}
	if err != nil {
		return fence, err
	}
	return s.coordinator.GetCommitFence(ctx, sender)
}

func (s *server) writeCursors(ctx context.Context, changes []*cursorChange) {
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	callConcurrently(changes, func(change *cursorChange) {
		if change.err == nil {
			_, change.err = s.Backend.WriteCursor(ctx, change.CursorWrite)
		}
	})
}

func (c *connection) serveOffsetFetch(ctx context.Context, received *request, body *kmsg.OffsetFetchRequest) kmsg.Response {
	const minGroupListVersion = 8
	ctx, cancel := context.WithTimeout(ctx, offsetQueryTimeout)
	defer cancel()
	if body.Version < minGroupListVersion {
		return c.fetchGroupOffsets(ctx, received, body.Group, body.Topics)
	}
	response := kmsg.NewPtrOffsetFetchResponse()
	for _, group := range body.Groups {
		if slices.ContainsFunc(response.Groups, func(other kmsg.OffsetFetchResponseGroup) bool { return other.Group == group.Group }) {
			continue
		}
		fetched := c.fetchGroupOffsets(ctx, received, group.Group, mapSlice(group.Topics, func(topic kmsg.OffsetFetchRequestGroupTopic) kmsg.OffsetFetchRequestTopic {
			return kmsg.OffsetFetchRequestTopic{Topic: topic.Topic, Partitions: topic.Partitions}
		}))
		response.Groups = append(response.Groups, kmsg.OffsetFetchResponseGroup{Group: group.Group, ErrorCode: fetched.ErrorCode, Topics: mapSlice(fetched.Topics, convertToGroupTopic)})
	}
	return response
}

func convertToGroupTopic(topic kmsg.OffsetFetchResponseTopic) kmsg.OffsetFetchResponseGroupTopic {
	return kmsg.OffsetFetchResponseGroupTopic{Topic: topic.Topic, Partitions: mapSlice(topic.Partitions, func(result kmsg.OffsetFetchResponseTopicPartition) kmsg.OffsetFetchResponseGroupTopicPartition {
		return kmsg.OffsetFetchResponseGroupTopicPartition(result)
	})}
}

// fetchGroupOffsets returns all of the group's offsets if requested is nil.
func (s *server) fetchGroupOffsets(ctx context.Context, received *request, groupName string, requested []kmsg.OffsetFetchRequestTopic) *kmsg.OffsetFetchResponse {
	cursors, err := s.listGroupCursors(ctx, received, groupName)
	cursors = slices.DeleteFunc(cursors, func(current service.CursorStatus) bool { return current.HasNoKafkaOffset })
	if requested == nil {
		requested = listCommittedPartitions(received, groupName, cursors)
	}
	clamper := s.newCursorClamper(ctx, requested)
	response := &kmsg.OffsetFetchResponse{ErrorCode: received.reportError(groupErrors, err)}
	for _, topic := range requested {
		errorCode := received.reportError(groupErrors, cmp.Or(err, received.authorizeTopic(topic.Topic)))
		response.Topics = append(response.Topics, kmsg.OffsetFetchResponseTopic{Topic: topic.Topic, Partitions: mapSlice(topic.Partitions, func(index int32) kmsg.OffsetFetchResponseTopicPartition {
			result := kmsg.OffsetFetchResponseTopicPartition{Partition: index, Offset: noCommittedOffset, LeaderEpoch: -1, Metadata: new(""), ErrorCode: errorCode}
			position, exists := findCursor(cursors, kafkastate.FormatCursorName(groupName, topic.Topic, index))
			if exists && errorCode == 0 {
				if offset, err := clamper.clampCursor(ctx, topic.Topic, index, cursors[position].NextOffset); err == nil {
					result.Offset = int64(offset)
				} else {
					// Java retries only after an error of the whole group.
					result.ErrorCode = received.reportError(groupErrors, err)
					response.ErrorCode = result.ErrorCode
				}
			}
			return result
		})})
	}
	return response
}

func listCommittedPartitions(received *request, groupName string, cursors []service.CursorStatus) (topics []kmsg.OffsetFetchRequestTopic) {
	for _, current := range cursors {
		key := kafkastate.ParseCursorName(current.Name)
		if current.Name == groupName {
			key = kafkastate.CursorKey{Topic: event.WholeLogTopic}
		}
		if !received.grant.PermitsTopic(key.Topic) {
			continue
		}
		if len(topics) == 0 || topics[len(topics)-1].Topic != key.Topic {
			topics = append(topics, kmsg.OffsetFetchRequestTopic{Topic: key.Topic})
		}
		last := &topics[len(topics)-1]
		last.Partitions = append(last.Partitions, key.Partition)
	}
	return topics
}
