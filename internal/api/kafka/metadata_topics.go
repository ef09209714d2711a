package kafkaapi

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// minCreationFlagVersion is the first Metadata in which a client can forbid the creation of topics.
const minCreationFlagVersion = 4

// requestedTopic has only its name or its id if err is set.
type requestedTopic struct {
	service.Topic
	id  topicID
	err error
}

func (s *server) findRequestedTopics(ctx context.Context, received *request, body *kmsg.MetadataRequest) (topics []requestedTopic) {
	if body.Topics == nil || body.Version == 0 && len(body.Topics) == 0 {
		return slices.DeleteFunc(s.listTopics(ctx, received), func(listed requestedTopic) bool {
			return listed.Name == event.WholeLogTopic && received.quirks.mayMatchWholeLog(body)
		})
	}
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	filter, isAnswered := s.newPartitionFilter(received), map[topicID]bool{}
	mayCreate := (body.AllowAutoTopicCreation || body.Version < minCreationFlagVersion) && received.grant.HasScope(auth.ScopeAppend)
	var missingIndexes []int
	for _, current := range body.Topics {
		found := requestedTopic{id: current.TopicID}
		isNamed := current.Topic != nil && (*current.Topic != "" || found.id == topicID{})
		if isNamed {
			found.id = getTopicID(*current.Topic)
		}
		if isAnswered[found.id] {
			continue
		}
		if isAnswered[found.id] = true; isNamed {
			found.Topic, found.err = filter.admitTopic(ctx, *current.Topic)
			found.Name = *current.Topic
			if mayCreate && errors.Is(found.err, kerr.UnknownTopicOrPartition) && !event.IsReservedTopic(found.Name) {
				missingIndexes = append(missingIndexes, len(topics))
			}
		} else if name, err := filter.findTopicName(ctx, found.id); err != nil {
			found.err = err
		} else if found.err = received.authorizeTopic(name); found.err == nil {
			found.Topic, found.err = filter.admitTopic(ctx, name)
		}
		if isNamed && found.err != nil {
			found.id = topicID{}
		}
		topics = append(topics, found)
	}
	callConcurrently(missingIndexes, func(index int) {
		created, err := s.Backend.ResolveTopic(ctx, topics[index].Name)
		topics[index].err = err
		if err == nil {
			topics[index].Topic = created
		}
	})
	return slices.DeleteFunc(topics, func(found requestedTopic) bool {
		// Such a client asks one of the listed brokers for a topic that the response omits.
		isUnavailable := metadataErrors.getCode(found.err) == kerr.LeaderNotAvailable.Code && !s.Backend.GetStatus().HasQuorum
		isOmitted := isUnavailable && (received.quirks.has(quirkTakesOnlyBrokers) || received.quirks.has(quirkRetriesSameBroker) && s.confirmPartition())
		received.hasStaleTopics = received.hasStaleTopics || isOmitted
		return isOmitted
	})
}

// listTopics returns those that the token may use. Without a quorum it returns the last list, for redirectClient.
func (s *server) listTopics(ctx context.Context, received *request) (topics []requestedTopic) {
	received.hasStaleTopics = s.topicList.refreshTopics(ctx) != nil
	for id, listed := range s.topicList.getTopicsByID() {
		if received.grant.PermitsTopic(listed.Name) {
			topics = append(topics, requestedTopic{Topic: listed, id: id})
		}
	}
	slices.SortFunc(topics, func(a, b requestedTopic) int { return strings.Compare(a.Name, b.Name) })
	return topics
}
