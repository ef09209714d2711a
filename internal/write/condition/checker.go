// Package condition decides the conditions of appends at their position in the leader's log: the versions of
// keys, the epochs of writers, and the offsets of cursors. It does no I/O, reads no clock and is deterministic.
//
// The state at that position is the replicated state, plus the changes of the batches that it has not applied yet.
// A Checker holds those changes. It cannot predict a control record's result, so an append that depends on one waits.
package condition

import (
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// maxUnappliedChanges bounds a Checker's memory, except for one batch, when the replicated state lags.
const maxUnappliedChanges = 256 << 10

// subject is a key of a versioned topic, or with an empty topic a key of the replicated state.
type subject struct{ topic, key string }

// change is the newest change of a subject that the replicated state may lack.
type change struct {
	index event.Index
	// value is a version or a cursor's next offset. It is unknown if isControlRecord.
	value           uint64
	isControlRecord bool
}

// queuedChange is an element of Checker.queue.
type queuedChange struct {
	subject
	index event.Index
}

// Checker serves one term. It is not safe for concurrent use.
type Checker struct {
	view *logstate.ConditionView
	// Invariant: changes has every change of the batches after baseIndex.
	baseIndex event.Index
	changes   map[subject]change
	// queue has those changes in log order. topicRecordCount counts those that may create a topic.
	queue            []queuedChange
	topicRecordCount int

	// accepted is what the last CheckAppend has found, and batchChanges what the batch under construction has.
	accepted     acceptedAppend
	batchChanges event.StateChanges
}

// NewChecker takes the last batch before those that the leader builds.
func NewChecker(termStartIndex event.Index) *Checker {
	return &Checker{baseIndex: termStartIndex, changes: map[subject]change{}}
}

// SetView takes the current view of the replicated state, which may be nil, or older than the last.
// It reports whether appends can be checked until the next call.
func (c *Checker) SetView(view *logstate.ConditionView) (isReady bool) {
	if view == nil || view.AppliedIndex < c.baseIndex {
		return false
	}
	c.view, c.baseIndex = view, view.AppliedIndex
	for ; len(c.queue) > 0 && c.queue[0].index <= c.baseIndex; c.queue = c.queue[1:] {
		applied := &c.queue[0]
		if c.changes[applied.subject].index == applied.index {
			delete(c.changes, applied.subject)
		}
		c.countChange(applied, -1)
		*applied = queuedChange{}
	}
	return len(c.queue) < maxUnappliedChanges
}

// NewLookup is logstate.ConditionView.NewLookup for the last view. It returns nil before the first.
func (c *Checker) NewLookup(request *event.Append) *logstate.VersionLookup {
	if c.view == nil {
		return nil
	}
	return c.view.NewLookup(request)
}

// GetAppliedIndex returns an index through which no Verdict waits.
func (c *Checker) GetAppliedIndex() event.Index { return c.baseIndex }

func (c *Checker) addChange(changed subject, added change) {
	c.changes[changed] = added
	c.queue = append(c.queue, queuedChange{subject: changed, index: added.index})
	c.countChange(&c.queue[len(c.queue)-1], 1)
}

func (c *Checker) countChange(queued *queuedChange, sign int) {
	if queued.topic == "" && strings.HasPrefix(queued.key, logstate.TopicPrefix) {
		c.topicRecordCount += sign
	}
}

// RecordControlBatch takes the records of the batch with index.
func (c *Checker) RecordControlBatch(records []event.ControlRecord, index event.Index) {
	for _, record := range records {
		for _, prefix := range [...]string{logstate.TopicPrefix, logstate.WriterPrefix, logstate.CursorPrefix} {
			if strings.HasPrefix(record.Key, prefix) {
				c.addChange(subject{key: record.Key}, change{index: index, isControlRecord: true})
			}
		}
	}
}

// RecordAppend follows a CheckAppend that has permitted an append, if the batch with index takes it. eventCount events precede it there.
func (c *Checker) RecordAppend(index event.Index, eventCount int) {
	for _, accepted := range c.accepted.versions {
		c.addChange(subject{accepted.Topic, accepted.Key}, change{index: index, value: accepted.Version})
		accepted.Offset += event.Offset(eventCount)
		c.batchChanges.AddVersion(accepted)
	}
	if move := c.accepted.move; move.Name != "" {
		c.addChange(subject{key: logstate.CursorPrefix + move.Name}, change{index: index, value: uint64(move.To)})
		c.batchChanges.AddCursorMove(move, event.Offset(eventCount))
	}
}

// TakeStateChanges returns the changes of all RecordAppend calls since the last call.
func (c *Checker) TakeStateChanges() (taken event.StateChanges) {
	taken, c.batchChanges = c.batchChanges, event.StateChanges{}
	return taken
}
