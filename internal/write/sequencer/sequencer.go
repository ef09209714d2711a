// Package sequencer makes a leader's decisions about appends: admission, duplicates, `after`,
// offsets and batch boundaries. It does no I/O, reads no clock and is deterministic.
//
// A driver creates one Sequencer for each term that it leads. After any inputs it calls
// SetIndexedOffset, then NextBatch and NextLookup until they return nothing, and then
// TakeReplies. It does the same when the index advances, and at GetNextExpiry.
package sequencer

import (
	"iter"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/memory/prefetch"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/write/condition"
)

// Request is one copy of an append that has reached the leader.
type Request struct {
	Append event.Append
	// ContentDigest is that of Append.Payload. The Sequencer itself reads no payload.
	ContentDigest dedup.ContentDigest
	ChainPosition chain.Position
	Deadline      clock.Instant
	// AbsentBefore is the result of dedup.Index.Probe for the request ID, of any age, or 0.
	AbsentBefore event.Offset
	// Exemption is the result of condition.FindExemption, of any age, or 0.
	Exemption condition.Exemption
	Address
}

// Sequencer orders the appends of one term. It is not safe for concurrent use.
type Sequencer struct {
	// GetIndexedSequenceEnd, unless nil, is dedup.Index.GetKafkaSequenceEnd.
	GetIndexedSequenceEnd func(producerKey uint64) int64
	// FindKafkaSequenceStart, unless nil, takes event.GetKafkaProducerName. It returns the lowest event.KafkaSequences.First
	// of that producer that is not fenced in the replicated state, which has applied at least the batches through appliedIndex.
	FindKafkaSequenceStart func(producerName string) (start int64, appliedIndex event.Index)
	// GetConditionView is logstate.Replica.GetConditionView. If it is nil, no condition is checked.
	GetConditionView func() *logstate.ConditionView
	// StartVersionLookup is logstate.Replica.StartVersionLookup. It is set with GetConditionView.
	StartVersionLookup func(*logstate.VersionLookup)
	// RecordCommitted, unless nil, gets the request IDs of each committed batch. Any goroutine may iterate over them.
	RecordCommitted func(iter.Seq2[string, dedup.Original])

	limits         Limits
	admission      Admission
	hasSteppedDown bool
	term           event.Term
	// termStartIndex is that of the last batch before those that this Sequencer builds.
	termStartIndex event.Index
	// lastIndex and endOffset describe the last built batch. Invariant: commitIndex <= lastIndex.
	lastIndex   event.Index
	endOffset   event.Offset
	commitIndex event.Index
	// probeOffset is the lowest positive AbsentBefore of the last Submit that had one. Later requests have
	// newer probes, as a rule. Evicting IDs beyond it would make each append of a backlog need a lookup.
	probeOffset event.Offset

	ids        idTable
	chains     chain.Table[*chainState]
	lookups    lookupQueue
	window     window
	conditions *condition.Checker
	// kafkaSequences is keyed by event.KafkaSequences.ProducerKey.
	kafkaSequences chain.Table[orderedSequences]
	// kafkaEntryIndex is that of the last batch that may change a result of FindKafkaSequenceStart.
	kafkaEntryIndex event.Index

	// pending holds every attempt. Each is also in one list or one chain's heap.
	pending attemptSet
	// ready holds attempts whose request ID was absent when they were queued.
	ready      attemptList
	readyBytes int
	// hasUnframedAfterFrame is true if ready may have an attempt without Append.Frame behind one with it.
	hasUnframedAfterFrame bool
	// released holds attempts whose chain has changed, until NextBatch routes them.
	released attemptList
	// awaitingCommit holds settled duplicates, by ascending requiredCommitIndex.
	awaitingCommit attemptList
	// awaitingState holds attempts until the replicated state has applied their requiredCommitIndex.
	awaitingState attemptList
	// awaitingVersions holds attempts until their versionLookup is done.
	awaitingVersions attemptList
	// heldBytes and heldCount cover the attempts with isHeld.
	heldBytes, heldCount int
	// nextExpiry is not later than any pending attempt's expiry.
	nextExpiry clock.Instant
	// nextBatchAt is when the ready appends get a batch without another input, or clock.Never.
	nextBatchAt clock.Instant
	// commitDuration is the time from the building of the last committed batch of appends to its commit.
	commitDuration time.Duration

	replies Replies
	// forming and batchAppends are the batch of the running NextBatch.
	forming      inflightBatch
	batchAppends []event.Append
	// admitted holds the unanswered attempts of the running Submit.
	admitted []*attempt
}

// New returns the sequencer of the leader of log position.Term. log position must be committed and end the log.
func New(limits Limits, logPosition event.LogPosition) *Sequencer {
	return &Sequencer{
		limits:          limits,
		term:            logPosition.Term,
		termStartIndex:  logPosition.Index,
		lastIndex:       logPosition.Index,
		endOffset:       logPosition.EndOffset,
		commitIndex:     logPosition.Index,
		ids:             idTable{states: newIDMap(), ordered: newOrderedIDs(), firstOffset: logPosition.EndOffset, committedOffset: logPosition.EndOffset},
		chains:          chain.Table[*chainState]{RetainedCount: chain.ClusterRetainedCount, IsInUse: (*chainState).isInUse},
		kafkaSequences:  chain.Table[orderedSequences]{RetainedCount: chain.ClusterRetainedCount},
		kafkaEntryIndex: logPosition.Index,
		conditions:      condition.NewChecker(logPosition.Index),
		nextExpiry:      clock.Never,
		nextBatchAt:     clock.Never,
	}
}

// Submit takes the requests of one block, which may share their memory. It retains and modifies them.
func (s *Sequencer) Submit(now clock.Instant, requests []Request) {
	var hashes [prefetch.GroupSize]uint64
	hasProbe, pendingBytes, blockBytes := false, s.pending.byteCount, 0
	for chunk := range slices.Chunk(requests, len(hashes)) {
		for i := range chunk {
			prefetch.LoadObject(&chunk[i])
		}
		for i := range chunk {
			prefetch.LoadString(chunk[i].Append.RequestID)
		}
		for i := range chunk {
			hashes[i] = s.ids.states.hashRequestID(chunk[i].Append.RequestID)
			if offset := chunk[i].AbsentBefore; offset > 0 && (!hasProbe || offset < s.probeOffset) {
				s.probeOffset, hasProbe = offset, true
			}
			blockBytes += GetQueuedBytes(&chunk[i].Append)
		}
		for i := range chunk {
			s.ids.prefetchBuckets(hashes[i])
		}
		for i := range chunk {
			s.submitRequest(now, &chunk[i], hashes[i])
		}
	}
	// No limit counts the requests that were answered at once, so a few others must not keep them in memory.
	if 2*(s.pending.byteCount-pendingBytes) < blockBytes {
		for _, admitted := range s.admitted {
			admitted.detachRequest()
		}
	}
	s.admitted = s.admitted[:0]
}

func (s *Sequencer) submitRequest(now clock.Instant, request *Request, hash uint64) {
	state := s.acquireID(request.Append.RequestID, hash, request.AbsentBefore)
	if state.status == statusCommitted {
		s.freeTrimmedID(request, state)
	}
	markIfDuplicate(request, state)
	switch orderDeadline := s.getOrderDeadline(now, request); {
	case s.hasSteppedDown:
		s.addError(request, ErrNotLeader)
	case state.status == statusCommitted && request.ChainPosition.IsZero():
		s.addDuplicateReply(request, state.original)
	case orderDeadline <= now:
		s.refuseRequest(request, state, errExpiredUnordered)
	case s.pending.byteCount+s.window.pendingBytes-s.heldBytes+s.lookups.getByteCount() >= s.limits.MaxPendingBytes:
		// The append's own size is not counted, or small appends would starve large ones.
		s.refuseRequest(request, state, ErrQueueFull)
	default:
		admitted := s.admitRequest(now, request, state, orderDeadline)
		s.routeAttempt(admitted)
		if admitted.link.GetList() != nil {
			s.admitted = append(s.admitted, admitted)
		}
	}
	s.ids.release(state)
}

func (s *Sequencer) admitRequest(now clock.Instant, request *Request, state *idState, orderDeadline clock.Instant) *attempt {
	admitted := s.pending.add(request, orderDeadline)
	admitted.arrivalTime, s.nextExpiry = now, min(s.nextExpiry, orderDeadline)
	admitted.state = state
	state.referenceCount++
	state.attemptCount++
	state.hasHadAttempt = true
	if after := request.Append.After; after != "" && !isKafkaEpoch(after) && !request.ChainPosition.FollowsCommitted() {
		admitted.predecessor = s.acquireID(after, s.ids.states.hashRequestID(after), 0)
		s.lookups.addIfUnresolved(admitted.predecessor, request.ChainPosition.ChainID)
	}
	if !request.ChainPosition.IsZero() {
		s.joinChain(admitted)
	}
	if request.Exemption == 0 {
		s.startVersionLookup(admitted) // It is usually done before the next batch.
	}
	return admitted
}

// routeAttempt answers or queues an attempt that is in no list, by its own request ID's status.
func (s *Sequencer) routeAttempt(current *attempt) {
	if current.chain != nil && current.state.status >= statusOrdered && s.settleDuplicate(current) {
		return
	}
	switch state := current.state; {
	case state.status == statusCommitted:
		s.acknowledgeAttempt(current)
	case state.status != statusAbsent:
		// A conflict with an uncommitted original waits too, since the original may be lost.
		s.lookups.addIfUnresolved(state, current.ChainPosition.ChainID)
		if current.addTo(&state.waiters); state.isLookupDeferred {
			s.markHeld(current)
		}
	case s.admission.getRefusal() != nil:
		s.refuseAttempt(current, s.admission.getRefusal())
	default:
		s.markReady(current, false)
	}
}

// routeAttempts routes each attempt of a list that routeAttempt no longer selects.
func (s *Sequencer) routeAttempts(list *attemptList) {
	for list.GetFirst() != nil {
		s.routeAttempt(s.unlinkAttempt(list.GetFirst()))
	}
}

// SetAdmission changes the admission state, which is initially AdmissionOpen.
func (s *Sequencer) SetAdmission(admission Admission) {
	if s.admission = admission; admission.getRefusal() != nil {
		s.routeAttempts(&s.ready)
	}
}

// SetIndexedOffset takes dedup.Index.GetIndexedOffset, which decreases when the index rebuilds.
func (s *Sequencer) SetIndexedOffset(indexedOffset event.Offset) {
	s.ids.indexedOffset = indexedOffset
	s.ids.evictBefore(min(indexedOffset, s.probeOffset), s.window.appendCount+s.limits.CachedIDs)
	s.ids.evictBefore(indexedOffset, s.window.appendCount+s.limits.CachedIDs+s.limits.MaxBacklogIDs)
}

// IsWaitingForIndex reports whether no batch is built until SetIndexedOffset gets a higher offset.
func (s *Sequencer) IsWaitingForIndex() bool {
	return !s.ids.isLogCovered() || s.ids.ordered.getCount()-s.window.appendCount-s.limits.CachedIDs >= s.limits.MaxUnindexedIDs
}

// Commit acknowledges the appends of all batches through log position.
func (s *Sequencer) Commit(now clock.Instant, logPosition event.LogPosition) {
	for ; s.commitIndex < logPosition.Index && !s.hasSteppedDown; s.commitIndex++ {
		if age := s.window.getOldestAge(now); age > 0 {
			s.commitDuration = age
		}
		batch := s.window.removeOldest(now)
		s.ids.committedOffset, s.replies = batch.endOffset, batch.appendReceipts(s.replies)
		if s.RecordCommitted != nil {
			s.RecordCommitted(batch.appends.iterateOriginals)
		}
		for _, state := range batch.states {
			state.status = statusCommitted
			s.routeAttempts(&state.waiters)
			s.ids.release(state)
		}
	}
	for s.awaitingCommit.GetFirst() != nil && s.awaitingCommit.GetFirst().requiredCommitIndex <= s.commitIndex {
		s.routeAttempt(s.unlinkAttempt(s.awaitingCommit.GetFirst()))
	}
}

// StepDown ends the term. Attempts whose request ID is in an uncommitted batch, and settled duplicates, end as
// problem.OutcomeUnknown; the others, and all later ones, as problem.NotLeader.
// The newest rejectedCount batches entered no log, so they count as never built.
func (s *Sequencer) StepDown(rejectedCount int) {
	for i := range s.window.batches {
		batch, err := &s.window.batches[i], errLeadershipLost
		if i >= len(s.window.batches)-rejectedCount {
			err = ErrNotLeader
			for _, state := range batch.states {
				state.status = statusAbsent
			}
		}
		s.failOrderedAppends(batch, clock.Never, err)
	}
	s.hasSteppedDown, s.nextExpiry, s.nextBatchAt = true, clock.Never, clock.Never
	for _, current := range s.pending.selectAttempts(func(*attempt) bool { return true }) {
		if current.state.status == statusOrdered || current.isSettledDuplicate() {
			s.addError(current.Request, errLeadershipLost)
		} else {
			s.addError(current.Request, ErrNotLeader)
		}
		s.removeAttempt(current)
	}
}
