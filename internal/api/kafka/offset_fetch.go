package kafkaapi

import (
	"cmp"
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// serveOffsetFetch ignores RequireStable, which always holds without transactions.
func (c *connection) serveOffsetFetch(ctx context.Context, received *request, body *kmsg.OffsetFetchRequest) kmsg.Response {
	const minGroupListVersion = 8
	ctx, cancel := context.WithTimeout(ctx, offsetQueryTimeout)
	defer cancel()
	if body.Version < minGroupListVersion {
		return c.fetchGroupOffsets(ctx, received, body.Group, body.Topics)
	}
	response := kmsg.NewPtrOffsetFetchResponse()
	for _, group := range mergeRequestedGroups(body.Groups) {
		fetched := c.fetchGroupOffsets(ctx, received, group.Group, mapSlice(group.Topics, func(topic kmsg.OffsetFetchRequestGroupTopic) kmsg.OffsetFetchRequestTopic {
			return kmsg.OffsetFetchRequestTopic{Topic: topic.Topic, Partitions: topic.Partitions}
		}))
		response.Groups = append(response.Groups, kmsg.OffsetFetchResponseGroup{Group: group.Group, ErrorCode: fetched.ErrorCode, Topics: mapSlice(fetched.Topics, convertToGroupTopic)})
	}
	return response
}

// mergeRequestedGroups has each group once, so that its cursors are listed once. Nil topics stand for all.
func mergeRequestedGroups(groups []kmsg.OffsetFetchRequestGroup) (merged []kmsg.OffsetFetchRequestGroup) {
	indexByName := map[string]int{}
	for _, group := range groups {
		switch index, exists := indexByName[group.Group]; {
		case !exists:
			indexByName[group.Group], merged = len(merged), append(merged, group)
		case group.Topics == nil || merged[index].Topics == nil:
			merged[index].Topics = nil
		default:
			merged[index].Topics = append(merged[index].Topics, group.Topics...)
		}
	}
	return merged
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
	response := &kmsg.OffsetFetchResponse{ErrorCode: received.reportError(offsetFetchErrors, err)}
	for _, topic := range requested {
		errorCode := received.reportError(offsetFetchErrors, cmp.Or(err, received.authorizeTopic(topic.Topic)))
		var committed []uncountedCursor
		response.Topics = append(response.Topics, kmsg.OffsetFetchResponseTopic{Topic: topic.Topic, Partitions: mapSlice(topic.Partitions, func(index int32) kmsg.OffsetFetchResponseTopicPartition {
			result := kmsg.OffsetFetchResponseTopicPartition{Partition: index, Offset: noCommittedOffset, LeaderEpoch: -1, Metadata: new(""), ErrorCode: errorCode}
			position, exists := findCursor(cursors, kafkastate.FormatCursorName(groupName, topic.Topic, index))
			if exists && errorCode == 0 {
				if offset, err := clamper.clampCursor(ctx, topic.Topic, index, cursors[position].Cursor); err == nil {
					result.Offset, result.Metadata = int64(offset), &cursors[position].KafkaMetadata
					committed = append(committed, uncountedCursor{cursors[position].Cursor, event.Partition(index)})
				} else {
					// Java retries only after an error of the whole group.
					result.ErrorCode = received.reportError(offsetFetchErrors, err)
					response.ErrorCode = result.ErrorCode
				}
			}
			return result
		})})
		clamper.submitIdleCursors(received.grant, topic.Topic, committed)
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
