package kafkaapi

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// topicList is the registry's latest answer. It may lack new topics, and is otherwise never stale.
type topicList struct {
	registry service.TopicRegistry
	// topicsByID points to an immutable map.
	topicsByID atomic.Pointer[map[topicID]service.Topic]
	// foundNames has the topics that findTopic has returned.
	foundNames sync.Map
}

func newTopicList(registry service.TopicRegistry) *topicList {
	list := &topicList{registry: registry}
	list.storeTopics([]service.Topic{{Name: event.WholeLogTopic, PartitionCount: 1}})
	return list
}

func (l *topicList) storeTopics(topics []service.Topic) map[topicID]service.Topic {
	topicsByID := make(map[topicID]service.Topic, len(topics))
	for _, listed := range topics {
		topicsByID[getTopicID(listed.Name)] = listed
	}
	l.topicsByID.Store(&topicsByID)
	return topicsByID
}

func (l *topicList) refreshTopics(ctx context.Context) error {
	_, err := l.loadTopics(ctx)
	return err
}

// loadTopics is refreshTopics that returns its own list, which a concurrent call may replace by an earlier one.
func (l *topicList) loadTopics(ctx context.Context) (map[topicID]service.Topic, error) {
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	// The list serves all clients, so the registry must not apply this one's limit.
	topics, err := l.registry.ListTopics(auth.WithoutGrant(ctx))
	if err != nil {
		return nil, err
	}
	return l.storeTopics(topics), nil
}

func (l *topicList) getTopicsByID() map[topicID]service.Topic { return *l.topicsByID.Load() }

// isCached reports whether the registry answers for a topic without I/O.
func (l *topicList) isCached(name string) bool {
	_, exists := l.foundNames.Load(name)
	return exists
}

// topicLookup finds the topics of one request. It loads the whole list once that is cheaper than a call for each topic.
type topicLookup struct {
	list          *topicList
	unlistedCount int
	// loaded, unless nil, has every topic that existed when the request arrived.
	loaded map[topicID]service.Topic
}

// findTopic is service.TopicRegistry.GetTopic, which caches the listed topics.
func (l *topicLookup) findTopic(ctx context.Context, name string) (service.Topic, error) {
	id := getTopicID(name)
	if _, isListed := l.list.getTopicsByID()[id]; !isListed {
		if l.unlistedCount++; l.unlistedCount == maxSingleTopicLookups {
			l.loaded, _ = l.list.loadTopics(ctx) // GetTopic reports a lack of quorum.
		}
		if _, exists := l.loaded[id]; l.loaded != nil && !exists {
			return service.Topic{}, problem.NotFound
		}
	}
	found, err := l.list.registry.GetTopic(ctx, name)
	if err == nil {
		l.list.foundNames.LoadOrStore(name, nil)
	}
	return found, err
}
