package kafkaapi

import (
	"context"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// topicList is the registry's latest answer. It may be stale.
type topicList struct {
	registry service.TopicRegistry
	// topicsByID points to an immutable map.
	topicsByID atomic.Pointer[map[topicID]service.Topic]
}

func newTopicList(registry service.TopicRegistry) *topicList {
	list := &topicList{registry: registry}
	list.storeTopics([]service.Topic{{Name: event.WholeLogTopic, PartitionCount: 1}})
	return list
}

func (l *topicList) storeTopics(topics []service.Topic) {
	topicsByID := make(map[topicID]service.Topic, len(topics))
	for _, listed := range topics {
		topicsByID[hashTopicName(listed.Name)] = listed
	}
	l.topicsByID.Store(&topicsByID)
}

// refreshTopics may be overtaken by a concurrent call with an earlier list.
func (l *topicList) refreshTopics(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	// The list serves all clients, so the registry must not apply this one's limit.
	topics, err := l.registry.ListTopics(auth.WithoutGrant(ctx))
	if err == nil {
		l.storeTopics(topics)
	}
	return err
}

func (l *topicList) getTopicsByID() map[topicID]service.Topic { return *l.topicsByID.Load() }
