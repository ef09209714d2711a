package raft

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// progress is the leader's view of one incarnation of another voter.
//
// Invariant: windowStart <= sentIndex <= the leader's last index.
type progress struct {
	// durableIndex and answeredRound are what the leader counts towards quorums.
	durableIndex  event.Index
	answeredRound ReadRound
	repliedAt     clock.Instant

	acceptedIndex event.Index
	// The batches in (windowStart, sentIndex] are in flight.
	windowStart, sentIndex event.Index
	// probedIndex is sentIndex at the previous heartbeat.
	probedIndex event.Index
	// epoch rises with each rewind, so that rejections of earlier messages are ignored.
	epoch uint64
	// isLagging is true while the voter is too far behind to be served from the leader's link.
	isLagging bool
	// rejoinDeadline is clock.Never unless deferRejoin is waiting.
	rejoinDeadline clock.Instant
}

func (r *Replica) resetProgress(id VoterID) {
	p, lastIndex := &r.leading.progress[id], r.log.getLastIndex()
	*p = progress{windowStart: lastIndex, sentIndex: lastIndex, probedIndex: lastIndex, epoch: p.epoch + 1, repliedAt: r.now, rejoinDeadline: clock.Never}
}

func (r *Replica) hasRecentReply(id VoterID) bool {
	return r.now.Sub(r.leading.progress[id].repliedAt) < recentReplyAge
}

func (r *Replica) isReplicating(id VoterID) bool {
	return !r.leading.progress[id].isLagging && r.hasRecentReply(id)
}

// canServe reports whether the leader sends the batches after index itself.
func (r *Replica) canServe(index event.Index) bool {
	return index >= r.log.base.Index && r.log.isRecent(index, &r.config.Limits)
}

// sendNewBatches sends new batches as far as the window allows, also to the voters for which id forwards.
func (r *Replica) sendNewBatches(id VoterID) {
	p, limits := &r.leading.progress[id], &r.config.Limits
	p.isLagging = p.isLagging || !r.canServe(p.sentIndex)
	lastIndex := r.getSendLimit(id)
	for !p.isLagging && p.sentIndex < lastIndex && r.log.countBytes(p.windowStart, p.sentIndex) < limits.WindowBytes {
		r.sendAppend(id, r.log.listBatches(p.sentIndex, lastIndex, limits.MessageBytes))
	}
	for _, receiver := range r.peerIDs {
		if r.GetForwarder(receiver) == id {
			r.sendNewBatches(receiver)
		}
	}
}

func (r *Replica) sendEmptyAppend(id VoterID) {
	p := &r.leading.progress[id]
	if p.isLagging = p.isLagging || !r.canServe(p.sentIndex); !p.isLagging {
		r.sendAppend(id, nil)
	}
}

// probeForLoss provokes a rejection if batches sent a heartbeat interval ago did not arrive. A voter that restarts with its marker
// loses what it had accepted and not synced, and no new batch reveals that while commits are stalled.
func (r *Replica) probeForLoss(id VoterID) {
	p := &r.leading.progress[id]
	if p.acceptedIndex < p.probedIndex || p.acceptedIndex == p.sentIndex && p.durableIndex < p.probedIndex {
		r.sendEmptyAppend(id)
	}
	p.probedIndex = p.sentIndex
}

// rewindProgress continues after the voter's last batch if the leader has it, or else after the voter's
// commit index, which needs no search for the point of divergence.
func (r *Replica) rewindProgress(reply *Message) {
	p := &r.leading.progress[reply.From]
	start := reply.Last
	if !r.log.contains(start) {
		start = reply.Commit
	}
	p.epoch++
	p.isLagging = !r.log.contains(start) || !r.canServe(start.Index) || reply.Flags.Has(FlagBacklogged) || r.deferRejoin(p, start.Index)
	if !p.isLagging {
		p.windowStart, p.sentIndex, p.acceptedIndex = start.Index, start.Index, reply.AcceptedIndex
		r.sendEmptyAppend(reply.From)
	}
}

func (r *Replica) handleReplicationReply(reply *Message) {
	p := &r.leading.progress[reply.From]
	if reply.AcceptedIndex > r.log.getLastIndex() || reply.DurableIndex > reply.AcceptedIndex {
		return
	}
	p.repliedAt = r.now
	p.durableIndex, p.acceptedIndex = max(p.durableIndex, reply.DurableIndex), max(p.acceptedIndex, reply.AcceptedIndex)
	p.windowStart = max(p.windowStart, min(reply.AcceptedIndex, p.sentIndex))
	if reply.Kind == KindAppendRejection && reply.Round == p.epoch || reply.Kind == KindHeartbeatReply && p.isLagging {
		r.rewindProgress(reply)
	}
	r.sendNewBatches(reply.From)
	r.advanceCommit()
	if reply.Kind == KindHeartbeatReply {
		p.answeredRound = max(p.answeredRound, ReadRound(reply.Round))
		r.confirmRounds()
	}
	r.finishTransfer()
}
