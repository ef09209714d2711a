package condition

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// checkTopicExists refuses an event of a deleted topic, which a member with a stale view has admitted.
func checkTopicExists(view *logstate.ConditionView, topic string) error {
	if view.IsDeleted(topic) {
		return problem.Errorf(problem.NotFound, "topic %q was deleted, and its name cannot be used again; use another topic", topic)
	}
	return nil
}

// GetTopicChangeIndex returns event.UnencodedBatch.TopicChangeIndex for the appends that were checked since the last SetView.
func (c *Checker) GetTopicChangeIndex() event.Index {
	if c.view == nil {
		return 0
	}
	return c.view.GetTopicChangeIndex()
}
