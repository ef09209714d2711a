package node

import (
	"iter"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// SequencingDriver performs the work of Sequencing that waits or runs in parallel. No method may call Sequencing.
type SequencingDriver interface {
	// StartTerm prepares for proposals that follow log position.
	StartTerm(logPosition event.LogPosition)
	// StartProposal encodes draft and proposes it after the earlier drafts, unless one of those was rejected.
	StartProposal(draft *event.UnencodedBatch)
	// HasRejection reports whether the replica has rejected a proposal of this term.
	HasRejection() bool
	// FinishTerm completes all proposals and deliveries, and returns how many of the newest drafts entered no log.
	FinishTerm() (rejectedCount int)
	// StartLookup fills in the result of lookup, and later adds it to Inputs.Lookups. Before that, it
	// may add a copy with IsDeferred, and then one with HasUnreadableHit.
	StartLookup(lookup Lookup) error
	// StartDelivery calls replies.Deliver.
	StartDelivery(replies sequencer.Replies)
	// BuildControlBatch calls current.NextControlBatch with the queued control records.
	BuildControlBatch(current *sequencer.Sequencer, timestamp event.Timestamp) *event.UnencodedBatch
	// SelectTimestamp returns the timestamp of a batch that follows one with logTime. If it returns 0,
	// no batch is built, and the driver must call ProposeBatch again soon.
	SelectTimestamp(now clock.Instant, logTime event.Timestamp) event.Timestamp
}

// Lookup is a search of the request ID index.
type Lookup struct {
	RequestID string
	// ChainID is that of the append which first needed the lookup, or 0.
	ChainID uint64
	Result  dedup.Result
	Err     error
	// IsDeferred means that the lookup waits to read the log, and has no result yet.
	IsDeferred bool
	// HasUnreadableHit is for sequencer.Sequencer.ReportUnreadableHit. The lookup has no result yet.
	HasUnreadableHit bool
	// requester's term may be over when the result arrives.
	requester *sequencer.Sequencer
}

// Inputs is what arrived since the last step of Sequencing.
type Inputs struct {
	Controls []Control
	Lookups  []Lookup
	// Blocks holds the requests of each block.
	Blocks [][]sequencer.Request
	// RefusedPositions belong to the appends for which the driver had no capacity.
	RefusedPositions []chain.Position
}

// Reset empties the inputs, and keeps the capacity of the slices that every step uses.
func (i *Inputs) Reset() {
	clear(i.Lookups)
	clear(i.Blocks)
	*i = Inputs{Controls: i.Controls[:0], Lookups: i.Lookups[:0], Blocks: i.Blocks[:0]}
}

// Sequencing runs one sequencer for each term in which the voter serves as the leader.
type Sequencing struct {
	// GetIndexedSequenceEnd, FindKafkaSequenceStart, GetConditionView, StartVersionLookup and RecordCommitted are passed to each sequencer.
	GetIndexedSequenceEnd  func(producerKey uint64) int64
	FindKafkaSequenceStart func(producerName string) (start int64, appliedIndex event.Index)
	GetConditionView       func() *logstate.ConditionView
	StartVersionLookup     func(*logstate.VersionLookup)
	RecordCommitted        func(iter.Seq2[string, dedup.Original])

	driver SequencingDriver
	limits sequencer.Limits
	// current is nil unless the voter leads.
	current   *sequencer.Sequencer
	admission sequencer.Admission
	// logTime is the timestamp of the last batch in the leader's log.
	logTime event.Timestamp
}

// NewSequencing returns a Sequencing that refuses all appends until ControlLead.
func NewSequencing(driver SequencingDriver, limits sequencer.Limits) *Sequencing {
	return &Sequencing{driver: driver, limits: limits}
}

// GetSequencer returns the sequencer of the current term, or nil.
func (s *Sequencing) GetSequencer() *sequencer.Sequencer { return s.current }

// ApplyInputs answers what it can at once. The driver then calls ProposeBatch until that returns false.
func (s *Sequencing) ApplyInputs(now clock.Instant, inputs *Inputs) {
	for _, control := range inputs.Controls {
		s.applyControl(now, control)
	}
	if s.current != nil && s.driver.HasRejection() {
		s.endTerm(now)
	}
	if s.current == nil {
		for _, requests := range inputs.Blocks {
			sequencer.RefuseRequests(requests, sequencer.ErrNotLeader).Deliver(now)
		}
		return
	}
	for _, lookup := range inputs.Lookups {
		switch {
		case lookup.requester != s.current:
		case lookup.IsDeferred:
			s.current.DeferLookup(lookup.RequestID)
		case lookup.HasUnreadableHit:
			s.current.ReportUnreadableHit(lookup.RequestID)
		default:
			s.current.CompleteLookup(lookup.RequestID, lookup.Result, lookup.Err)
		}
	}
	s.startDelivery()
	for _, requests := range inputs.Blocks {
		s.current.Submit(now, requests)
	}
	for _, position := range inputs.RefusedPositions {
		s.current.RefuseSuccessors(position)
	}
}

func (s *Sequencing) applyControl(now clock.Instant, control Control) {
	switch control.Kind {
	case ControlLead:
		s.endTerm(now)
		s.current, s.logTime = sequencer.New(s.limits, control.LogPosition), control.LogPosition.Timestamp
		s.current.GetIndexedSequenceEnd, s.current.RecordCommitted = s.GetIndexedSequenceEnd, s.RecordCommitted
		s.current.FindKafkaSequenceStart, s.current.GetConditionView, s.current.StartVersionLookup = s.FindKafkaSequenceStart, s.GetConditionView, s.StartVersionLookup
		s.driver.StartTerm(control.LogPosition)
	case ControlCommit:
		if s.current != nil {
			s.current.Commit(now, control.LogPosition)
		}
	case ControlAdmission:
		s.admission = control.Admission
	case ControlStepDown:
		s.endTerm(now)
	}
	if s.current != nil {
		s.current.SetAdmission(s.admission)
	}
}

// endTerm delivers after the earlier deliveries, because whoever resends an append of a chain must
// first have the acknowledgements of its predecessors.
func (s *Sequencing) endTerm(now clock.Instant) {
	if s.current != nil {
		s.current.StepDown(s.driver.FinishTerm())
		s.current.TakeReplies().Deliver(now)
		s.current = nil
	}
}

// ProposeBatch proposes at most one batch, so that controls take effect between batches. Control
// records go before appends. indexedOffset is how far the request ID index covers the log.
func (s *Sequencing) ProposeBatch(now clock.Instant, indexedOffset event.Offset) (hasProposed bool) {
	if s.current == nil {
		return false
	}
	s.current.SetIndexedOffset(indexedOffset)
	timestamp := s.driver.SelectTimestamp(now, s.logTime)
	if timestamp == 0 {
		s.startDelivery()
		return false
	}
	draft := s.driver.BuildControlBatch(s.current, timestamp)
	if draft == nil {
		draft = s.current.NextBatch(now, timestamp)
	}
	if draft != nil {
		s.logTime = draft.Timestamp
		s.driver.StartProposal(draft)
	}
	for requestID, chainID, exists := s.current.NextLookup(); exists; requestID, chainID, exists = s.current.NextLookup() {
		if err := s.driver.StartLookup(Lookup{RequestID: requestID, ChainID: chainID, requester: s.current}); err != nil {
			s.current.CompleteLookup(requestID, dedup.Result{}, err)
		}
	}
	s.startDelivery()
	return draft != nil
}

func (s *Sequencing) startDelivery() {
	if replies := s.current.TakeReplies(); len(replies) > 0 {
		s.driver.StartDelivery(replies)
	}
}
