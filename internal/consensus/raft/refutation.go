package raft

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
)

// peerStatement is what a peer last said of its own disk, in any message, also one that is then dropped.
type peerStatement struct {
	clusterID   event.ClusterID
	incarnation Incarnation
	flags       Flags
	term        event.Term
	last        event.LogPosition
	// ownLogPosition, once the driver has read it, describes this voter's log through last.Index.
	ownLogPosition event.LogPosition
}

func (s *peerStatement) recordMessage(message *Message) {
	s.clusterID, s.incarnation, s.flags, s.term, s.last = message.ClusterID, message.Vector[message.From], message.Flags, message.Term, message.Last
}

// countStatements counts the peers of this cluster whose statements satisfy predicate.
func (r *Replica) countStatements(predicate func(VoterID, *peerStatement) bool) int {
	return r.countPeers(func(id VoterID) bool {
		statement := &r.provenance.statements[id]
		return statement.clusterID == r.state.ClusterID && predicate(id, statement)
	})
}

func (r *Replica) hasUnsettledOrigin() bool {
	return r.phase == PhaseAsking && !r.provenance.isSettled && !r.isTrusted()
}

// discardsPeerBatch reports whether this log would win against that of statement, and is known to lack its last batch.
func (r *Replica) discardsPeerBatch(_ VoterID, statement *peerStatement) bool {
	last := statement.last
	switch {
	case yieldsTo(r.log.getLast(), last):
		return false
	case last.Index >= r.log.base.Index:
		return !r.log.contains(last)
	}
	return statement.ownLogPosition.Index == last.Index && statement.ownLogPosition != last
}

// isOriginRefuted reports whether the peers show that this directory comes from a copy of the cluster, and that its log would replace
// a batch of theirs. It then neither sends nor accepts messages, whatever an operator attests, so that no peer asks for a takeover
// on its account. Beside a trusted majority it is harmless, and recovers. There are two refutations:
//
//   - A majority never reached the last term of this log, and never had the incarnations that this directory has for it.
//     Otherwise that majority would have lost its disks.
//   - A majority ends with one batch and is still in that batch's term, so the batch is committed.
func (r *Replica) isOriginRefuted() bool {
	if !r.hasUnsettledOrigin() || r.countStatements(r.discardsPeerBatch) == 0 {
		return false
	}
	p := &r.provenance
	isRunningTrusted := func(_ VoterID, s *peerStatement) bool { return s.flags.Has(FlagTrusted) && s.flags.Has(FlagOwner) }
	isUnrecognized := func(id VoterID, s *peerStatement) bool {
		return !s.flags.Has(FlagProvisional) && (s.incarnation != p.stored[id] || s.flags.Has(FlagReportedIncarnation))
	}
	deniesDirectory := func(id VoterID, s *peerStatement) bool {
		return isUnrecognized(id, s) && s.incarnation.Number <= p.stored[id].Number && s.term < r.log.getLast().Term
	}
	hasCommittedConflict := func(id VoterID, s *peerStatement) bool {
		sharesBatch := func(_ VoterID, other *peerStatement) bool { return other.last == s.last && other.term == s.last.Term }
		return r.discardsPeerBatch(id, s) && r.countStatements(sharesBatch) >= r.majority
	}
	return r.countStatements(isRunningTrusted) < r.majority &&
		(r.countStatements(deniesDirectory) >= r.majority || r.countStatements(isUnrecognized) > 0 && r.countStatements(hasCommittedConflict) > 0)
}

// ListRequiredLogPositionIndexes returns the committed batches that this voter must compare with the ends of its peers' logs, and
// does not have in memory. The driver reads them from this voter's own log, and calls ReportStoredLogPosition.
func (r *Replica) ListRequiredLogPositionIndexes() (indexes []event.Index) {
	for _, id := range r.peerIDs {
		s := &r.provenance.statements[id]
		if index := s.last.Index; r.hasUnsettledOrigin() && s.clusterID == r.state.ClusterID &&
			0 < index && index < r.log.base.Index && index != s.ownLogPosition.Index && !slices.Contains(indexes, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// ReportStoredLogPosition describes this voter's log through an index of ListRequiredLogPositionIndexes.
func (r *Replica) ReportStoredLogPosition(logPosition event.LogPosition) {
	for _, id := range r.peerIDs {
		if s := &r.provenance.statements[id]; s.last.Index == logPosition.Index {
			s.ownLogPosition = logPosition
		}
	}
}
