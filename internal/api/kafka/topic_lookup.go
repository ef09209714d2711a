package kafkaapi

import (
	"context"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// errTopicChanged is transient. The client's retry gets the topic as it is now.
var errTopicChanged = problem.Errorf(problem.Lagging, "a topic of the request was deleted or has changed meanwhile; retry")

// topicLookup finds the topics of one request, with at most two calls to the leader. Each name keeps its first result.
type topicLookup struct {
	view service.TopicView
	// timeout starts with the first call, which sets deadline.
	timeout  time.Duration
	deadline time.Time
	found    map[string]service.Topic
	// needsLeader forbids the use of a stale view.
	needsLeader bool
	// refreshError is valid once isRefreshed.
	isRenewed, isRefreshed, isCurrent bool
	refreshError                      error
}

func (s *server) newTopicLookup() topicLookup {
	return topicLookup{view: s.Backend.TopicRegistry, timeout: registryTimeout}
}

// newLeaderTopicLookup returns a lookup that uses no stale view. Like a write, it waits for a slow leader.
func (s *server) newLeaderTopicLookup() topicLookup {
	return topicLookup{view: s.Backend.TopicRegistry, timeout: service.DefaultTimeout, needsLeader: true}
}

func (l *topicLookup) startCall(ctx context.Context) (context.Context, context.CancelFunc) {
	if l.deadline.IsZero() {
		l.deadline = time.Now().Add(l.timeout)
	}
	return context.WithDeadline(ctx, l.deadline)
}

// canChange reports whether a topic can be deleted or get more partitions.
func canChange(topic service.Topic) bool {
	return !topic.IsVersioned && topic.Name != event.WholeLogTopic
}

func (l *topicLookup) lacksLeader(found service.Topic) bool {
	return l.needsLeader && !l.isCurrent && canChange(found)
}

// findTopic takes a valid name. Without a leader or needsLeader, it returns what the member has learned last.
func (l *topicLookup) findTopic(ctx context.Context, name string) (service.Topic, error) {
	if found, exists := l.found[name]; exists {
		return found, nil
	}
	found, isKnown := l.view.PeekTopic(name)
	if isKnown && !found.IsDeleted && canChange(found) && !l.isRenewed {
		ctx, cancel := l.startCall(ctx)
		defer cancel()
		l.isCurrent, _ = l.view.RenewTopics(ctx) // confirmTopics decides whether records may be served.
		l.isRenewed = true
		found, isKnown = l.view.PeekTopic(name)
	}
	if (!isKnown || found.IsDeleted || l.lacksLeader(found)) && !l.isRefreshed {
		ctx, cancel := l.startCall(ctx)
		defer cancel()
		l.isRenewed, l.isRefreshed, l.refreshError = true, true, l.view.RefreshTopics(ctx)
		l.isCurrent = l.isCurrent || l.refreshError == nil
		found, isKnown = l.view.PeekTopic(name)
	}
	switch {
	case l.lacksLeader(found):
		return service.Topic{}, problem.Errorf(problem.NoQuorum, "no leader has confirmed the state of topic %q; retry", name)
	case isKnown && !found.IsDeleted:
	case l.refreshError != nil:
		return service.Topic{}, l.refreshError
	case isKnown:
		return service.Topic{}, fmt.Errorf("topic %q was deleted, and its name cannot be used again; use another topic: %w", name, kerr.UnknownTopicOrPartition)
	default:
		return service.Topic{}, fmt.Errorf("topic %q does not exist; create it, or let the client create topics: %w", name, kerr.UnknownTopicOrPartition)
	}
	if l.found == nil {
		l.found = map[string]service.Topic{}
	}
	l.found[name] = found
	return found, nil
}

// confirmTopics follows the reads for a response, which is right only if they have used the topics as they are now.
func (l *topicLookup) confirmTopics(ctx context.Context) error {
	isRenewed := false
	for name, used := range l.found {
		if !canChange(used) {
			continue
		}
		if !isRenewed {
			if _, err := l.view.RenewTopics(ctx); err != nil {
				return err
			}
			isRenewed = true
		}
		if current, _ := l.view.PeekTopic(name); current != used {
			return errTopicChanged
		}
	}
	return nil
}
