package raft

import (
	"math"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// writeQueue tracks the DiskWrites that the driver has not reported as synced.
type writeQueue struct {
	issued, synced WriteSequence
	// pending has one element for each sequence in (synced, issued].
	pending []pendingWrite
}

type pendingWrite struct {
	issuedAt clock.Instant
	// lastIndex ends the prefix of the current log that is durable once this write is.
	lastIndex event.Index
}

// barrier is the last write that was issued when an action was deferred, or 0 for no action.
type barrier WriteSequence

func (r *Replica) isPassed(b barrier) bool { return b != 0 && WriteSequence(b) <= r.writes.synced }

func (r *Replica) issueWrite(write DiskWrite) barrier {
	r.writes.issued++
	write.Sequence, write.IsVerified = r.writes.issued, r.phase == PhaseVerified && r.state.IsEstablished
	r.effects.Writes = append(r.effects.Writes, write)
	r.writes.pending = append(r.writes.pending, pendingWrite{issuedAt: r.now, lastIndex: r.log.getLastIndex()})
	return barrier(write.Sequence)
}

// persistState returns a barrier that covers the current state and every accepted batch.
func (r *Replica) persistState() barrier {
	return r.issueWrite(DiskWrite{State: new(r.state)})
}

// storeBatches replaces the log from the first batch's index on.
func (r *Replica) storeBatches(batches []event.Batch) {
	if keptIndex := batches[0].Index() - 1; keptIndex < r.log.getLastIndex() {
		r.log.truncateAfter(keptIndex)
		r.following.acceptedIndex = min(r.following.acceptedIndex, keptIndex)
		// A pending write of the removed batches must not make their replacements look durable.
		for i := range r.writes.pending {
			r.writes.pending[i].lastIndex = min(r.writes.pending[i].lastIndex, keptIndex)
		}
	}
	r.log.appendBatches(batches)
	r.issueWrite(DiskWrite{Batches: batches})
}

// mergeBatches makes the log contain batches, which extend previous, and returns their end.
// It fails, changing nothing, if the log lacks previous or has a different committed batch.
func (r *Replica) mergeBatches(previous event.LogPosition, batches []event.Batch) (end event.LogPosition, ok bool) {
	for len(batches) > 0 && (previous.Index < r.log.base.Index || r.log.contains(batches[0].LogPosition())) {
		previous, batches = batches[0].LogPosition(), batches[1:]
	}
	if !r.log.contains(previous) || len(batches) > 0 && previous.Index < r.log.commitIndex {
		return event.LogPosition{}, false
	}
	if len(batches) == 0 {
		return previous, true
	}
	last := batches[len(batches)-1]
	r.observeTerm(last.Term())
	r.storeBatches(batches)
	r.commitThrough(last.CommitIndex())
	return last.LogPosition(), true
}

func (r *Replica) commitThrough(index event.Index) {
	if index > r.log.commitIndex {
		r.effects.Committed = append(r.effects.Committed, r.log.listBatches(r.log.commitIndex, index, math.MaxInt64)...)
		r.log.commitThrough(index, &r.config.Limits)
	}
}

// ReportSynced tells the replica that all writes through sequence are durable, and that the
// freshness marker covers them.
func (r *Replica) ReportSynced(now clock.Instant, sequence WriteSequence) {
	r.advanceTime(now)
	count := int(sequence - r.writes.synced)
	r.log.durableIndex = max(r.log.durableIndex, r.writes.pending[count-1].lastIndex)
	r.writes.pending, r.writes.synced = slices.Delete(r.writes.pending, 0, count), sequence
	r.log.releaseOldBatches(&r.config.Limits)
	switch r.phase {
	case PhaseBootstrapping:
		r.advanceBootstrap()
	case PhaseAsking, PhaseLearning:
	case PhaseFencing:
		r.announceIncarnation()
	case PhaseRestoring:
		r.acknowledgeDurable()
		r.finishRestore()
	case PhaseVerified:
		r.acknowledgeDurable()
		r.releaseVote()
		if r.leading != nil {
			r.advanceCommit()
		}
	}
	r.releaseFenceReplies()
}

// getDiskDelay returns how long the oldest pending write has waited.
func (r *Replica) getDiskDelay() time.Duration {
	if len(r.writes.pending) == 0 {
		return 0
	}
	return r.now.Sub(r.writes.pending[0].issuedAt)
}

func (r *Replica) getBacklogBytes() int64 {
	return r.log.countBytes(r.log.durableIndex, r.log.getLastIndex())
}

func (r *Replica) isBacklogged() bool { return r.getBacklogBytes() > r.config.Limits.BacklogBytes }
