package raft

// originStatement is what a peer's message says about a directory that has had no cold start at wire.FeatureLevel4.
//
// A clone that ran below that level started no epoch, so logs and incarnations confirm such a directory instead. If it comes
// from a clone, at most majority-2 peers have lost disks, and each of these proofs includes the statement of an intact peer:
//
//   - majority-1 peers are witnesses: they find the directory harmless, or are lost.
//   - Every peer is recognized or lost. A clone runs with a majority, and gives each of those voters a new incarnation.
//
// The directory merges no vector until then, so a restart cannot turn a clone's incarnations into recognized ones.
type originStatement struct {
	// isHarmless means that this log replaces no batch of the cluster, if the peer is intact.
	isHarmless bool
	// isRecognized means that the peer's disk has the incarnation that this disk has for it.
	isRecognized bool
	isLost       bool
}

func (s originStatement) isWitness() bool { return s.isHarmless || s.isLost }

func (s originStatement) isRecognizedOrLost() bool { return s.isRecognized || s.isLost }

// hasOwnEpoch is true once this directory descends from a cold start at wire.FeatureLevel4.
func (r *Replica) hasOwnEpoch() bool { return r.state.Epochs.Current > firstEpoch }

func (r *Replica) awaitsOriginProof() bool { return !r.isEpochConfirmed() && !r.hasOwnEpoch() }

func (r *Replica) readOriginStatement(message *Message) originStatement {
	stated, stored := message.Vector[message.From], r.state.Vector[message.From]
	// A clone without an epoch lacks the cluster's assignments, so the commit position of a peer that has one contradicts its log.
	isLogHarmless := message.Flags.Has(FlagAssignments) || r.isLogSupported(message)
	// A clone's generation would make an intact peer count as lost, and so would its incarnation below wire.FeatureLevel4.
	isSuperseding := stated.GetGeneration() < stored.GetGeneration() || message.Epoch == 0 && stated.isBefore(stored)
	return originStatement{
		isHarmless:   isLogHarmless && (r.hasCommittedAssignment() || !isSuperseding),
		isRecognized: stated == stored && !message.Flags.Has(FlagReportedIncarnation),
		isLost:       message.Flags.Has(FlagProvisional | FlagKnownLoss),
	}
}

// isLogSupported reports whether this log loses to the sender's, or extends it in the same term. A clone writes only in terms of its own elections.
func (r *Replica) isLogSupported(message *Message) bool {
	own := r.log.getLast()
	// HasDiverged has compared a commit position that is no longer in memory.
	return yieldsTo(own, message.Last) || message.Last.Term == own.Term && r.log.contains(message.Last) ||
		message.Commit.Term == own.Term && message.Commit.Index < r.log.base.Index
}

// observeOriginStatement takes any message of a peer with wire.Version3 as a reply to the current round, because that peer answers no KindEpochQuery.
func (r *Replica) observeOriginStatement(message *Message) {
	if !r.awaitsOriginProof() {
		return
	}
	statement, round := r.readOriginStatement(message), message.Round
	switch {
	case statement.isHarmless && message.Flags.Has(FlagTrusted):
		r.confirmEpoch()
		return
	case message.isVersion3:
		round = r.epochProof.round
	case message.Kind != KindEpochReply || message.RequesterNonce != r.nonce:
		return
	}
	isNew := r.recordEpochAnswer(message, round)
	r.epochProof.answers[message.From].origin = statement
	isWitness := func(id VoterID) bool { return r.epochProof.answers[id].origin.isWitness() }
	isRecognized := func(id VoterID) bool { return r.epochProof.answers[id].origin.isRecognizedOrLost() }
	switch {
	case r.countSimultaneousAnswers(isWitness) >= r.majority-1 || r.countSimultaneousAnswers(isRecognized) == len(r.peerIDs):
		r.confirmEpoch()
	case isNew:
		r.sendEpochQueries()
	}
}

// findOriginWaitReason names this directory only if the peers that are still missing cannot prove its origin.
func (r *Replica) findOriginWaitReason() WaitReason {
	switch {
	case r.countRecentAnswers(func(a *epochAnswer) bool { return a.flags.Has(FlagTrusted) }) >= r.majority:
		return WaitReasonUnconfirmedLog
	case r.countRecentAnswers(func(a *epochAnswer) bool { return !a.origin.isWitness() }) >= r.majority &&
		r.countRecentAnswers(func(a *epochAnswer) bool { return !a.origin.isRecognizedOrLost() }) > 0:
		return WaitReasonUnprovenOrigin
	}
	return r.findDiskWaitReason()
}
