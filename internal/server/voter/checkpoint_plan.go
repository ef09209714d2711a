package voter

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// peerRange is the committed batches on another voter's disk: those after baseIndex, through storedIndex.
type peerRange struct {
	id                     raft.VoterID
	baseIndex, storedIndex event.Index
	// gapBytes estimates the log from this voter's commit position to baseIndex.
	gapBytes     int64
	isCatchingUp bool
}

// catchUpState is the input of one decision of a checkpointPlanner.
type catchUpState struct {
	commitIndex event.Index
	// stagedBytes of a checkpoint have been copied from stagedSource, which is NoVoter unless a copy has begun.
	stagedBytes  int64
	stagedSource raft.VoterID
	// indexBytes is the size of this voter's request ID index, or 0 unless it covers the removed segments.
	indexBytes int64
	leader     raft.VoterID
	peers      []peerRange
	// hasMajority is true if peers and this voter are a majority.
	hasMajority bool
	// hasNoArchive means that a trim has made the gap, so no source can replay it.
	hasNoArchive bool
}

func (s *catchUpState) hasGap() bool { return !isContinuedByPeers(s.commitIndex, s.peers) }

// checkpointPlanner decides how a voter crosses the gap between its log and the other voters'
// disks: by a replay, in which the ordinary catch-up's sources read the archive, or by a checkpoint.
// See journal/decisions/lagging-voters.md.
type checkpointPlanner struct {
	// isReplaying lasts until the voter has caught up or the replay stalls or diverges. It is true
	// after an installation: sources remove segments during every copy, so another would leave another gap.
	isReplaying bool
	// stallDuration is the time for which a replay has stayed at commitIndex, or a copy at stagedBytes.
	stallDuration time.Duration
	commitIndex   event.Index
	stagedBytes   int64
	trend         replayTrend
	// hasDiverged keeps the decision until a source has accepted the copy.
	hasDiverged bool
}

// planCheckpoint returns the sources to try now, in order. elapsed is the time since the last call.
func (p *checkpointPlanner) planCheckpoint(state catchUpState, elapsed time.Duration) (isNeeded bool, sources []raft.VoterID) {
	hasBegun := state.stagedSource != raft.NoVoter
	isStalled := state.hasGap() && state.commitIndex == p.commitIndex
	if hasBegun {
		isStalled = (state.hasGap() || state.hasMajority) && state.stagedBytes == p.stagedBytes
	}
	if p.commitIndex, p.stagedBytes, p.stallDuration = state.commitIndex, state.stagedBytes, p.stallDuration+elapsed; !isStalled {
		p.stallDuration = 0
	}
	isDiverging := p.trend.detectDivergence(state, elapsed, getReplayTimeout(state.indexBytes))
	candidates, sourceTimeout := rankCheckpointSources(state), estimateCopyDuration(state.stagedBytes)
	switch {
	case hasBegun:
		// The copy has discarded the index, so it continues without a gap too. Only if every source
		// fails does the voter rebuild its index from the archive.
		isNeeded = state.hasGap() || state.indexBytes == 0 && p.stallDuration < sourceTimeout+minStallTimeout
	case state.hasGap() && len(candidates) > 0:
		p.hasDiverged = p.hasDiverged || isDiverging
		p.isReplaying = !state.hasNoArchive && !p.hasDiverged && p.prefersReplay(candidates[0].gapBytes, state.indexBytes)
		isNeeded = !p.isReplaying
	}
	for _, candidate := range candidates {
		// Each voter's index has its own files, so another source would start from nothing.
		if isNeeded && (candidate.id == state.stagedSource || p.stallDuration >= sourceTimeout) {
			sources = append(sources, candidate.id)
		}
	}
	return isNeeded, sources
}

// prefersReplay waits for a stalled replay about as long as it would take to replace the index.
// A replay stalls if the archive is down or lacks an object, or if this voter's disk is full.
func (p *checkpointPlanner) prefersReplay(gapBytes, indexBytes int64) bool {
	return (p.isReplaying || gapBytes < indexBytes) && p.stallDuration < getReplayTimeout(indexBytes)
}

func getReplayTimeout(indexBytes int64) time.Duration {
	return minStallTimeout + estimateCopyDuration(indexBytes)
}

func estimateCopyDuration(byteCount int64) time.Duration {
	return time.Duration(float64(byteCount) / assumedCopyBytesPerSecond * float64(time.Second))
}

// rankCheckpointSources omits the peers that lag themselves, whose checkpoints may be obsolete.
// The source of an interrupted copy is first, and otherwise the leader is last.
func rankCheckpointSources(state catchUpState) []peerRange {
	var staged, replicas, leader []peerRange
	for _, peer := range state.peers {
		switch {
		case peer.isCatchingUp || peer.baseIndex == 0 || !isContinuedByPeers(peer.baseIndex, state.peers):
		case peer.id == state.stagedSource:
			staged = append(staged, peer)
		case peer.id == state.leader:
			leader = append(leader, peer)
		default:
			replicas = append(replicas, peer)
		}
	}
	return slices.Concat(staged, replicas, leader)
}

// isContinuedByPeers reports whether the peers' disks together have all batches from index to the highest base.
func isContinuedByPeers(index event.Index, peers []peerRange) bool {
	for _, peer := range slices.SortedFunc(slices.Values(peers), compareBases) {
		if peer.baseIndex > index {
			return false
		}
		index = max(index, peer.storedIndex)
	}
	return true
}

func compareBases(a, b peerRange) int { return cmp.Compare(a.baseIndex, b.baseIndex) }
