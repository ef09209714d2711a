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
// leader that wrote its end must have had that batch.
func (r *Replica) isContradicted(id VoterID) bool {
	peer, own := &r.contacts[id], r.log.getLast()
	return r.isInContact(id) && own.Term >= peer.term && peer.commit.Index >= r.log.base.Index &&
		!own.IsBehind(peer.commit) && !r.log.contains(peer.commit)
}

// provenance is the evidence that a directory last ran with these voters, and not in a copy of the
// cluster, where they all had other incarnations.
type provenance struct {
	// stored is the vector that this process found on its disk. Its peers' entries stay there until
	// isSettled, so that a restart does not erase the evidence.
	stored Vector
	// isSupersessionUnconfirmed is true while HardState.IsSuperseded rests only on untrusted peers, which may repeat a copy's
	// vector. It is not stored until isSettled either. After a restart, the peers state a true supersession again.
	isSupersessionUnconfirmed bool
	// isRecognized is true for a peer that has spoken under its incarnation in stored.
	isRecognized [MaxVoters]bool
	// isEmpty is true for a peer that started with an empty disk, until it is verified.
	isEmpty [MaxVoters]bool
	// isSettled is true once this process has been trusted, or has taken part in a fence.
	isSettled bool
	// selfStated has the highest incarnation that each peer has stated as its own, and isHeard whether it has spoken.
	selfStated Vector
	isHeard    [MaxVoters]bool
	statements [MaxVoters]peerStatement
}

func (p *provenance) recordSender(message *Message) {
	p.isHeard[message.From] = true
	if !p.isSettled && message.Kind != KindBootstrap {
		p.statements[message.From].recordMessage(message)
	}
	if own := message.Vector[message.From]; message.Flags.Has(FlagEstablished) && p.selfStated[message.From].isBefore(own) {
		p.selfStated[message.From] = own
	}
}

// recognizeSender accepts only an incarnation that the sender's disk holds. A peer repeats the highest one that it
// was told of, which may have come from this directory.
func (p *provenance) recognizeSender(message *Message) {
	id := message.From
	p.isRecognized[id] = p.isRecognized[id] || message.Vector[id] == p.stored[id] && !message.Flags.Has(FlagReportedIncarnation)
	p.isEmpty[id] = message.Flags.Has(FlagProvisional) || p.isEmpty[id] && message.Flags.Has(FlagLostData)
}

// lacksCorroboration reports whether a voter with an empty disk ignores an untrusted sender. It has no incarnation to
// compare, so it relies on what the other voters say of themselves. It would otherwise store those of a copy of the
// cluster, and the intact voters would quarantine it long after the copy's directory was gone.
func (r *Replica) lacksCorroboration(message *Message) bool {
	if r.phase != PhaseAsking || !r.wasProvisional() || message.Flags.Has(FlagTrusted) {
		return false
	}
	p := &r.provenance
	isDenied := func(id VoterID) bool {
		return id != message.From && p.selfStated[id].Nonce != 0 && p.selfStated[id].isBefore(message.Vector[id])
	}
	return r.countPeers(func(id VoterID) bool { return p.isHeard[id] }) < r.majority || r.countPeers(isDenied) >= r.majority-1
}

// supportsOwnLog reports whether this log is harmless if a peer's is of this cluster: it loses to that log, or extends it in the
// same term. A copy of the cluster writes only in terms of its own elections.
func (r *Replica) supportsOwnLog(id VoterID) bool {
	peer, own := &r.contacts[id], r.log.getLast()
	// HasDiverged has compared a commit position that is no longer in memory.
	return yieldsTo(own, peer.last) || peer.last.Term == own.Term && r.log.contains(peer.last) ||
		peer.commit.Term == own.Term && peer.commit.Index < r.log.base.Index
}

// lacksProvenance reports whether this directory may come from a copy of the cluster. In a set of all voters, its log would then
// replace the others'. If it does, at most majority-2 peers have lost disks, so each of these is proof to the contrary:
//
//   - majority-1 peers support this log or are empty. One of them supports it with an intact disk.
//   - Every peer is recognized or empty. A copy runs with a majority, and gives each of those a new incarnation.
//
// A peer that is not in contact counts as proof for now, because no set of all voters is complete without it.
func (r *Replica) lacksProvenance() bool {
	p := &r.provenance
	if p.isSettled || r.isTrusted() {
		return false
	}
	isOutranked := func(id VoterID) bool { return r.isInContact(id) && !r.supportsOwnLog(id) }
	isUnrecognized := func(id VoterID) bool { return r.isInContact(id) && !p.isRecognized[id] }
	lacksSupport := r.countPeers(func(id VoterID) bool { return isOutranked(id) && !p.isEmpty[id] }) >= r.majority
	// The second condition also keeps a copy from empty voters when too many disks are lost.
	return lacksSupport && r.countPeers(func(id VoterID) bool { return isUnrecognized(id) && !p.isEmpty[id] }) > 0 ||
		r.countPeers(func(id VoterID) bool { return isOutranked(id) && isUnrecognized(id) }) >= r.majority
}

// getDurableState returns the state to write.
func (r *Replica) getDurableState() HardState {
	state, p := r.state, &r.provenance
	if p.isSettled = p.isSettled || r.phase != PhaseAsking || r.isTrusted(); !p.isSettled {
		for _, id := range r.peerIDs {
			state.Vector[id] = p.stored[id]
		}
		state.IsSuperseded = state.IsSuperseded && !p.isSupersessionUnconfirmed
	}
	return state
}

// isQuarantined reports whether a voter that has not fenced yet ignores message, because either its own
// directory or the sender's comes from a copy of the cluster, and nothing proves which. It stores nothing,
// so the cluster resumes when the copy is gone. An attested takeover declares this voter's directory the old one.
func (r *Replica) isQuarantined(message *Message) bool {
	if r.isOriginRefuted() {
		return true
	}
	if r.isFenced() || r.takeover.isAttested {
		return false
	}
	conflictCount := 0
	for id, stated := range message.Vector {
		if stored := r.state.Vector[id]; stored.Number == stated.Number && stored.Nonce != stated.Nonce && min(stored.Nonce, stated.Nonce) != 0 {
			conflictCount++
		}
	}
	// An incarnation that is still being written does not count: the sender cannot compare its own directory with it.
	stated := message.Vector[r.config.Self]
	isUnknownIncarnation := !r.wasProvisional() && r.announced.isBefore(stated) && stated.Address != r.config.Address
	// One conflict is ordinary: a disk was lost after its incarnation had reached only a minority.
	return !message.Flags.Has(FlagTrusted) && (isUnknownIncarnation || conflictCount > 1)
}
