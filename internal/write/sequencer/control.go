package sequencer

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
)

var errControlQueueFull = problem.Errorf(problem.Overloaded, "the leader's queue of state writes has reached %d bytes; retry later", maxQueuedControlBytes)

// ControlQueue holds the control records that wait for a batch. It may outlive a term, since a
// late or repeated record is harmless. Writers read their results from the committed log.
type ControlQueue struct {
	records   []event.ControlRecord
	byteCount int
	// featureLevel, unless 0, is the level of the next batch, if that belongs to featureTerm.
	featureLevel wire.FeatureLevel
	featureTerm  event.Term
	// lastTerm and lastIndex identify the latest batch that was built from this queue.
	lastTerm  event.Term
	lastIndex event.Index
}

// Add queues record, or fails with problem.Overloaded.
func (q *ControlQueue) Add(record event.ControlRecord) error {
	if q.byteCount+record.Size() > maxQueuedControlBytes {
		return errControlQueueFull
	}
	q.records, q.byteCount = append(q.records, record), q.byteCount+record.Size()
	return nil
}

// RequestFeatureLevel makes the next batch of this queue have level, even if it has no record.
// Unlike a record, the request ends with term: a voter may run an older release by a later one.
func (q *ControlQueue) RequestFeatureLevel(term event.Term, level wire.FeatureLevel) {
	q.featureTerm, q.featureLevel = term, level
}

// NextControlBatch is NextBatch for the records of queue. Only one such batch is uncommitted at a
// time, so state writes cannot starve appends. Only AdmissionPaused stops them: the
// record of an archived segment is what permits its deletion.
func (s *Sequencer) NextControlBatch(queue *ControlQueue, timestamp event.Timestamp) *event.UnencodedBatch {
	if queue.featureTerm != s.term {
		queue.featureLevel = 0
	}
	isInflight := queue.lastTerm == s.term && queue.lastIndex > s.commitIndex
	if len(queue.records) == 0 && queue.featureLevel == 0 || isInflight || s.admission == AdmissionPaused || s.hasSteppedDown {
		return nil
	}
	draft := &event.UnencodedBatch{Term: s.term, CommitIndex: s.commitIndex, Timestamp: timestamp, FeatureLevel: queue.featureLevel, ControlRecords: queue.records}
	s.lastIndex++
	s.conditions.RecordControlBatch(queue.records, s.lastIndex)
	s.recordKafkaEntries(queue.records)
	s.window.add(inflightBatch{endOffset: s.endOffset, byteCount: queue.byteCount, builtAt: clock.Never})
	*queue = ControlQueue{lastTerm: s.term, lastIndex: s.lastIndex}
	return draft
}
