package raft

import "github.com/quorlog/quorlog/internal/base/event"

// BlockerCause is why a voter has not stored the batch that commits wait for.
type BlockerCause string

// The causes.
const (
	BlockerUnreachable BlockerCause = "unreachable"
	BlockerDiskFull    BlockerCause = "disk_full"
	BlockerCatchingUp  BlockerCause = "catching_up"
	BlockerDiskStalled BlockerCause = "disk_stalled"
	// BlockerPathBlocked means that heartbeats reach the voter, and batches cannot.
	BlockerPathBlocked BlockerCause = "path_blocked"
)

// CommitBlocker is a voter that a stalled commit waits for.
type CommitBlocker struct {
	Voter VoterID
	Cause BlockerCause
}

// getAwaitedIndex returns the next batch to commit. In an idle cluster it returns the last batch,
// which a voter needs before it can store another.
func (r *Replica) getAwaitedIndex() event.Index {
	return min(r.log.commitIndex+1, r.log.getLastIndex())
}

// isBlockingCommit accepts the leader's own id too.
func (r *Replica) isBlockingCommit(id VoterID) bool {
	if id == r.config.Self {
		return r.log.durableIndex < r.getAwaitedIndex()
	}
	return !r.isResponsive(id) || r.leading.progress[id].durableIndex < r.getAwaitedIndex()
}

func (r *Replica) tickCommitStall() {
	blockerCount := r.countPeers(r.isBlockingCommit)
	if r.isBlockingCommit(r.config.Self) {
		blockerCount++
	}
	if r.config.VoterCount-blockerCount >= r.majority {
		r.leading.unblockedAt = r.now
	}
}

func (r *Replica) isCommitStalled() bool {
	if r.leading == nil {
		return r.following.leader != NoVoter && r.following.heartbeatFlags.Has(FlagCommitStalled)
	}
	return r.now.Sub(r.leading.unblockedAt) >= CommitStallTimeout
}

// ListCommitBlockers returns nil unless this voter leads and Summary.IsCommitStalled is set.
func (r *Replica) ListCommitBlockers() (blockers []CommitBlocker) {
	if r.leading == nil || !r.isCommitStalled() {
		return nil
	}
	for id := range VoterID(r.config.VoterCount) {
		if r.isBlockingCommit(id) {
			blockers = append(blockers, CommitBlocker{Voter: id, Cause: r.getBlockerCause(id)})
		}
	}
	return blockers
}

func (r *Replica) getBlockerCause(id VoterID) BlockerCause {
	isSelf, flags := id == r.config.Self, r.contacts[id].flags
	switch {
	case isSelf && r.health.IsStorageFull:
		return BlockerDiskFull
	case isSelf:
		return BlockerDiskStalled
	case !r.isInContact(id):
		return BlockerUnreachable
	case flags.Has(FlagStorageFull):
		return BlockerDiskFull
	case !r.isResponsive(id) && flags.Has(FlagTrusted):
		return BlockerUnreachable // It does not hear the leader. An untrusted voter answers only after its fence.
	case flags.Has(FlagBacklogged) || r.isResponsive(id) && r.leading.progress[id].acceptedIndex >= r.getAwaitedIndex():
		return BlockerDiskStalled
	case r.IsPathBlocked(id) && !r.leading.progress[id].isLagging:
		return BlockerPathBlocked // A lagging voter pulls from other members.
	}
	return BlockerCatchingUp
}
