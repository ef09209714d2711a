package raft

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// ReadRound numbers the leader's heartbeat broadcasts.
type ReadRound uint64

// leading is the state of a leader.
type leading struct {
	// firstIndex is the empty batch that starts the term.
	firstIndex  event.Index
	progress    [MaxVoters]progress
	heartbeatAt clock.Instant
	// confirmedRound is the last round that a majority has answered.
	confirmedRound ReadRound
	// requestedRound is the last round that a read waits for.
	requestedRound ReadRound
	// unblockedAt is when a batch last committed, or a responsive majority last had every batch.
	unblockedAt clock.Instant
	transfer    transfer
	// isSlow marks the voters that succeed only if no other can.
	isSlow [MaxVoters]bool
	// samples is indexed by age in periodic heartbeats.
	samples    [sampleCount]replicationSample
	congestion congestion
	fanOut     fanOut

	invitations [MaxVoters]invitation
}

// maxFirstBatchNanoseconds bounds how far an election advances the log's time. It is a prime, because every nonce is odd.
const maxFirstBatchNanoseconds = 1_999_993

func (r *Replica) becomeLeader() {
	r.election = election{}
	r.leading = &leading{firstIndex: r.log.getLastIndex() + 1, unblockedAt: r.now, transfer: transfer{fitAt: r.now}}
	for _, id := range r.peerIDs {
		r.resetProgress(id)
		r.leading.fanOut.routes[id].forwarder = NoVoter
	}
	for age := range r.leading.samples {
		r.leading.samples[age] = r.takeSample()
	}
	r.addNotice(NoticeElected, NoVoter)
	r.Propose(r.now, r.buildFirstBatch())
	r.broadcastHeartbeat()
}

// buildFirstBatch returns the empty batch that starts a term. Its timestamp has bits of the nonce, so that the checksum
// histories of two clusters differ, and so do those of a cluster and its copy from their next elections on.
func (r *Replica) buildFirstBatch() event.Batch {
	last := r.log.getLast()
	first := event.UnencodedBatch{Term: r.state.Term, CommitIndex: r.log.commitIndex, Timestamp: last.Timestamp + event.Timestamp(r.nonce%maxFirstBatchNanoseconds)}
	if last.Index == 0 {
		first.Timestamp, first.FeatureLevel = event.Timestamp(uint32(r.nonce)), r.initialFeatureLevel
	}
	return first.Encode(event.CodecNone).AttachTo(last)
}

// SetInitialFeatureLevel sets the level of the log's first batch, in case this voter builds it.
func (r *Replica) SetInitialFeatureLevel(level wire.FeatureLevel) { r.initialFeatureLevel = level }

// Propose appends batch to the leader's log, and writes and replicates it in parallel.
// It returns false, with no effect, if this voter does not lead the batch's term.
func (r *Replica) Propose(now clock.Instant, batch event.Batch) bool {
	r.advanceTime(now)
	if r.leading == nil || batch.Term() != r.state.Term {
		return false
	}
	if !batch.Follows(r.log.getLast()) || batch.CommitIndex() > r.log.commitIndex {
		panic("raft: the proposed batch does not extend the log")
	}
	r.storeBatches([]event.Batch{batch})
	for _, id := range r.peerIDs {
		r.sendNewBatches(id)
	}
	return true
}

// RequestRead returns the round that confirms a read which begins now. Once
// Summary.ConfirmedRound reaches it, Summary.Commit covers every earlier acknowledgement.
// A read never joins a round that was already sent: replies to that round may predate a newer leader.
func (r *Replica) RequestRead(now clock.Instant) (round ReadRound, isLeader bool) {
	r.advanceTime(now)
	if r.leading == nil {
		return 0, false
	}
	round = r.heartbeatRound + 1
	r.leading.requestedRound = round
	r.confirmRounds()
	return round, true
}

// getQuorumValue returns the highest value that a majority has reached, given this voter's own.
func getQuorumValue[T ~uint64](r *Replica, own T, getValue func(*progress) T) T {
	values := append(make([]T, 0, MaxVoters), own)
	for _, id := range r.peerIDs {
		values = append(values, getValue(&r.leading.progress[id]))
	}
	slices.Sort(values)
	return values[len(values)-r.majority]
}

func (r *Replica) confirmRounds() {
	l := r.leading
	l.confirmedRound = max(l.confirmedRound, getQuorumValue(r, r.heartbeatRound, func(p *progress) ReadRound { return p.answeredRound }))
	if l.confirmedRound == r.heartbeatRound && l.requestedRound > r.heartbeatRound {
		r.broadcastHeartbeat()
	}
}

// advanceCommit commits what any majority has made durable; the leader's disk is just one of
// them. A batch of an earlier term commits only beneath one of this term.
func (r *Replica) advanceCommit() {
	index := getQuorumValue(r, r.log.durableIndex, func(p *progress) event.Index { return p.durableIndex })
	if index <= r.log.commitIndex || index < r.leading.firstIndex {
		return
	}
	r.commitThrough(index)
	r.leading.unblockedAt = r.now
	if index == r.log.getLastIndex() {
		// No batch is about to carry the new commit index, and the followers' feeds wait for it.
		for _, id := range r.peerIDs {
			r.sendEmptyAppend(id)
		}
	}
}

func (r *Replica) tickLeader() {
	if !r.isMajorityWithSelf(r.isResponsive) {
		r.addNotice(NoticeQuorumLost, NoVoter)
		r.resignLeadership(NoVoter)
		return
	}
	r.tickCommitStall()
	if r.now >= r.leading.heartbeatAt {
		r.leading.heartbeatAt = r.now.Add(HeartbeatInterval - TickInterval/2)
		r.updateCongestion()
		r.detectStalledRoutes()
		r.updateRoutes()
		for _, id := range r.peerIDs {
			r.probeForLoss(id)
		}
		r.broadcastHeartbeat()
	}
	r.sendInvitations()
	r.tickTransfer()
}

func (r *Replica) isResponsive(id VoterID) bool {
	return r.now.Sub(r.leading.progress[id].repliedAt) < PauseTimeout
}

func (r *Replica) broadcastHeartbeat() {
	r.heartbeatRound++
	isQuorumWaiting := !r.isMajorityWithSelf(r.isReplicating)
	commonFlags := flagIf(!r.isMajorityWithSelf(r.hasRecentReply), FlagUnanswered) | flagIf(r.isCommitStalled(), FlagCommitStalled)
	for rank, id := range r.rankSuccessors() {
		isLagging := r.leading.progress[id].isLagging
		flags := flagIf(isLagging, FlagLagging) | flagIf(isLagging && isQuorumWaiting, FlagUrgent) | commonFlags
		r.sendMessage(id, Message{Kind: KindHeartbeat, Round: uint64(r.heartbeatRound), Rank: uint8(rank), Flags: flags})
	}
	r.confirmRounds()
}

// isStorageExhausted reports whether the disks that have flag, which is FlagStorageFull or FlagReserveLow, leave no majority that can store new batches.
func (r *Replica) isStorageExhausted(flag Flags, hasOwnFlag bool) bool {
	usableCount := r.countPeers(func(id VoterID) bool { return r.isResponsive(id) && !r.contacts[id].flags.Has(flag) })
	if !hasOwnFlag {
		usableCount++
	}
	return usableCount < r.majority && r.isMajorityWithSelf(r.isResponsive)
}
