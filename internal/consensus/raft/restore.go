package raft

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// restore is the last step of recovery. Any log that is not behind target holds every committed
// batch that this voter acknowledged in an earlier incarnation.
type restore struct {
	target      event.LogPosition
	termWritten barrier
	// cursor is where the next copy request starts.
	cursor       event.LogPosition
	sourceSeenAt clock.Instant
}

func (r *Replica) finishRestore() {
	s := &r.recovery.restore
	if r.isPassed(s.termWritten) && !r.log.getLogPosition(r.log.durableIndex).IsBehind(s.target) {
		r.phase, r.state.HasLostData, r.state.IsSuperseded, r.recovery.isAttested = PhaseVerified, false, false, false
		r.state.LacksVerifiedIncarnation = false
		r.presenceAt = r.now
		r.persistState()
		r.awaitLeader(resendInterval)
	}
}

// isSource reports whether this voter may copy from a peer with the given flags, whose log ends at last. Any other
// log of an untrusted peer may come from a copy of the cluster, even if that peer reported the target a moment ago.
func (s *restore) isSource(flags Flags, last event.LogPosition) bool {
	return last == s.target || !last.IsBehind(s.target) && flags.Has(FlagTrusted)
}

// tickRestore copies from a peer while no leader supplies batches.
func (r *Replica) tickRestore() {
	s := &r.recovery.restore
	if r.following.leader != NoVoter || !r.log.getLast().IsBehind(s.target) {
		s.sourceSeenAt = r.now
		return
	}
	if r.now < r.recovery.resendAt {
		return
	}
	var sources []VoterID
	var reachable [MaxVoters]report
	for _, id := range r.peerIDs {
		if r.isInContact(id) {
			reachable[id] = report{nonce: 1, flags: r.contacts[id].flags}
			if s.isSource(r.contacts[id].flags, r.contacts[id].last) {
				sources = append(sources, id)
			}
		}
	}
	switch {
	case len(sources) > 0:
		r.requestCopy(sources[r.config.Random.IntN(len(sources))])
	case r.lacksRestoreSource() && r.isSufficient(reachable):
		// The target vanished with its holder. A new fence proves whether it was committed.
		r.startAsking()
	}
}

func (r *Replica) lacksRestoreSource() bool {
	return r.phase == PhaseRestoring && r.now.Sub(r.recovery.restore.sourceSeenAt) > PauseTimeout
}

func (r *Replica) requestCopy(source VoterID) {
	s := &r.recovery.restore
	// A leader may have truncated the log below the cursor. A source that still has the cursor
	// would then answer indefinitely with batches that do not extend this log.
	if !r.log.contains(s.cursor) {
		s.cursor = r.log.getLast()
	}
	r.recovery.resendAt, s.sourceSeenAt = r.now.Add(resendInterval), r.now
	r.sendMessage(source, Message{Kind: KindCopy, Previous: s.cursor})
}

// handleCopy serves only the tail. The requester fetches the older batches, which have committed.
func (r *Replica) handleCopy(message *Message) {
	for _, previous := range []event.LogPosition{message.Previous, message.Commit} {
		if previous.Index >= message.Commit.Index && r.log.contains(previous) {
			batches := r.log.listBatches(previous.Index, r.log.getLastIndex(), r.config.Limits.MessageBytes)
			r.sendMessage(message.From, Message{Kind: KindCopyReply, Previous: previous, Batches: batches})
			return
		}
	}
}

// handleCopyReply may truncate, which is safe only because the source's log is ahead of this
// one: it then holds every batch that was or will be committed with this voter's acknowledgement.
func (r *Replica) handleCopyReply(message *Message) {
	s := &r.recovery.restore
	if r.phase != PhaseRestoring || r.following.leader != NoVoter || r.isBacklogged() ||
		!r.log.getLast().IsBehind(s.target) || !s.isSource(message.Flags, message.Last) {
		return
	}
	if end, ok := r.mergeBatches(message.Previous, message.Batches); ok && end != s.cursor {
		s.cursor = end
		r.commitThrough(min(message.Commit.Index, end.Index))
		r.requestCopy(message.From)
	}
}

// InstallCommitted stores committed batches that the driver pulled from any member. They must
// start at or before the index after Summary.Commit: starting after the end of the log could
// keep stale uncommitted batches beneath them. It reports whether the log now contains them.
func (r *Replica) InstallCommitted(now clock.Instant, batches []event.Batch) bool {
	r.advanceTime(now)
	commit := r.log.getCommit()
	for len(batches) > 0 && batches[0].Index() <= commit.Index {
		batches = batches[1:]
	}
	if len(batches) == 0 {
		return true
	}
	if !r.isFenced() && !r.isCopyingFirst() || r.leading != nil || r.election.isCandidate || !batches[0].Follows(commit) {
		return false
	}
	end, _ := r.mergeBatches(commit, batches)
	r.commitThrough(end.Index)
	if r.following.leader != NoVoter {
		r.replyToLeader(KindHeartbeatReply, 0)
	}
	return true
}
