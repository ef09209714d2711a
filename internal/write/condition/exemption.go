package condition

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// Exemption is 1 plus a number of versioned topics with which an append has nothing to check. The zero value states nothing.
type Exemption uint16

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
	return getExemption(view)
}

func getExemption(view *logstate.ConditionView) Exemption {
	return Exemption(1 + view.CountVersionedTopics())
}

// IsExempt reports whether an append needs neither CheckAppend nor RecordAppend.
func (c *Checker) IsExempt(exemption Exemption) bool {
	return exemption == getExemption(c.view) && c.topicRecordCount == 0
}
