package raft

import "github.com/quorlog/quorlog/internal/base/event"

// HasDiverged reports whether two voters have committed different batches, as far as the one whose
// commit position is own can tell. findLogPosition describes that voter's log through an index, unless it cannot be read.
//
// A copy of a cluster keeps its ID, so the drivers of both voters call this before they exchange a message.
func HasDiverged(own, peer event.LogPosition, findLogPosition func(event.Index) (logPosition event.LogPosition, isFound bool)) bool {
	if peer.Index == 0 || peer.Index > own.Index {
		return false
	}
	if peer.Index == own.Index {
		return peer != own
	}
	logPosition, isFound := findLogPosition(peer.Index)
	return isFound && logPosition != peer
}

// FindRecentLogPosition describes the committed log through index, if that batch is in memory.
func (r *Replica) FindRecentLogPosition(index event.Index) (logPosition event.LogPosition, isFound bool) {
	if index < r.log.base.Index || index > r.log.commitIndex {
		return event.LogPosition{}, false
	}
	return r.log.getLogPosition(index), true
}

// yieldsTo reports whether the log that ends at own equals the one that ends at other, or loses an election to it.
// Logs of two histories can end at the same term and index.
func yieldsTo(own, other event.LogPosition) bool { return own == other || own.IsBehind(other) }

// isAheadOfTrustedPeers reports whether this log ends beyond those of a trusted majority, so in batches that
// are not committed. If a copy of the cluster wrote them in a later term, they would win an election against
// batches that are. The voter therefore waits until the cluster's log has overtaken or replaced them.
func (r *Replica) isAheadOfTrustedPeers(reports *[MaxVoters]report) bool {
	own := r.log.getLast()
	return !r.isTrusted() && r.hasTrustedPeers(reports) && r.countPeers(func(id VoterID) bool {
		return reports[id].flags.Has(FlagTrusted) && yieldsTo(own, reports[id].last)
	}) == 0
}

// isContradicted reports whether a peer has committed a batch that this log lacks, although the
// leader that wrote its end must have had that batch, or the most up-to-date log of all voters must have it.
func (r *Replica) isContradicted(id VoterID) bool {
	peer, own := &r.contacts[id], r.log.getLast()
	return r.isInContact(id) && (own.Term >= peer.term || r.isBehindNoVoter()) && peer.commit.Index >= r.log.base.Index &&
		!own.IsBehind(peer.commit) && !r.log.contains(peer.commit)
}

func (r *Replica) isBehindNoVoter() bool {
	own := r.log.getLast()
	return r.countPeers(func(id VoterID) bool { return !r.isInContact(id) || own.IsBehind(r.contacts[id].last) }) == 0
}
