package condition

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// Exemption identifies a state of the topics with which an append has nothing to check. The zero value states nothing.
type Exemption uint32

// FindExemption does the work for an unconditional append that depends on its bytes. Any goroutine may call it, with a view of any age or nil.
func FindExemption(request *event.Append, view *logstate.ConditionView) Exemption {
	if view == nil || request.IsConditional() {
		return 0
	}
	if view.CountVersionedTopics() > 0 {
		for topic := range request.IterateTopics {
			if view.IsVersioned(topic) {
				return 0
			}
		}
	}
	if view.HasDeletedTopics() {
		for topic := range request.IterateTopics {
			if view.IsDeleted(topic) {
				return 0
			}
		}
	}
	return getExemption(view)
}

// getExemption rises with each versioned topic and each change of a topic. It repeats only after 2^31 batches, which outlast every append.
func getExemption(view *logstate.ConditionView) Exemption {
	return 1 + Exemption((uint64(view.CountVersionedTopics())+uint64(view.GetTopicChangeIndex()))%(1<<31))
}

// IsExempt reports whether an append needs neither CheckAppend nor RecordAppend.
func (c *Checker) IsExempt(exemption Exemption) bool {
	return exemption == getExemption(c.view) && c.topicRecordCount == 0
}
