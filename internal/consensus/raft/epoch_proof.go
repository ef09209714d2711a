package raft

// epochProof shows that a directory without a marker did not run in a clone of the cluster. Until then the voter
// exchanges only KindEpochQuery and KindEpochReply, so a clone's terms, batches and incarnations reach no other voter.
//
// Every voter stored a complete epoch and only a minority has lost it, so majority-1 peers list the epoch of an intact directory.
// A clone's directory is a lost disk itself, so at most majority-2 running peers list its epoch or have a new directory.
type epochProof struct {
	isConfirmed, hasInherited bool
	// round numbers this process's queries.
	round   uint64
	answers [MaxVoters]epochAnswer
	// statedEpochs has the epoch in each peer's latest message.
	statedEpochs [MaxVoters]Epoch
	// requesterEpochs has the last that this process stored for each peer's fence.
	requesterEpochs [MaxVoters]Epoch
}

// epochAnswer is the latest reply of one process, which ran when each query after firstRound, through lastRound, was sent.
type epochAnswer struct {
	report
	firstRound, lastRound uint64
	// verifiedNumber is the highest under which the sender has heard this slot verified. An unconfirmed sender states 0.
	verifiedNumber uint64
	// origin takes the place of FlagGranted unless hasOwnEpoch.
	origin originStatement
}

func (r *Replica) isEpochConfirmed() bool {
	return r.epochProof.isConfirmed || r.config.VoterCount == 1
}

func (r *Replica) sendEpochQueries() {
	r.epochProof.round++
	r.broadcastMessage(Message{Kind: KindEpochQuery, Round: r.epochProof.round})
}

func (r *Replica) handleEpochQuery(query *Message) {
	isKnown := flagIf(r.state.Epochs.contains(query.Epoch), FlagGranted)
	r.replyToProcess(query, Message{Kind: KindEpochReply, Round: query.Round, RequesterNonce: query.Nonce, Flags: isKnown})
}

func (r *Replica) handleEpochReply(reply *Message) {
	if r.isEpochConfirmed() || !r.hasOwnEpoch() || reply.RequesterNonce != r.nonce {
		return
	}
	isNew := r.recordEpochAnswer(reply, reply.Round)
	switch {
	case reply.Flags.Has(FlagGranted) && reply.Flags.Has(FlagTrusted) || r.countSimultaneousAnswers(r.isWitness) >= r.majority-1:
		r.confirmEpoch()
	case r.mayLeaveEpoch(reply):
		r.state = HardState{ClusterID: r.state.ClusterID, IsEstablished: true, Term: r.state.Term, HasLostData: true}
		r.announced = Incarnation{}
		r.adoptInitialEpoch(reply.Epoch)
		r.confirmEpoch()
	case isNew && r.isWitness(reply.From):
		r.sendEpochQueries()
	}
}

// recordEpochAnswer reports whether reply is the first of its process.
func (r *Replica) recordEpochAnswer(reply *Message, round uint64) (isNew bool) {
	answer := &r.epochProof.answers[reply.From]
	if isNew = answer.nonce != reply.Nonce; isNew {
		*answer = epochAnswer{firstRound: r.epochProof.round}
	}
	answer.report, answer.lastRound, answer.verifiedNumber = r.newReport(reply), max(answer.lastRound, round), reply.VerifiedNumber
	return isNew
}

func (r *Replica) confirmEpoch() {
	r.epochProof.isConfirmed = true
	r.startAsking()
}

// countSimultaneousAnswers counts the peers that satisfy predicate and ran at one moment, because only then the limit on lost disks applies to them.
// Otherwise a clone's directory could confirm this one, be removed, and a second one could take the other witness's slot.
func (r *Replica) countSimultaneousAnswers(predicate func(VoterID) bool) (count int) {
	answers := &r.epochProof.answers
	for _, candidate := range r.peerIDs {
		round := answers[candidate].lastRound
		count = max(count, r.countPeers(func(id VoterID) bool {
			return predicate(id) && answers[id].firstRound < round && round <= answers[id].lastRound
		}))
	}
	return count
}

// isWitness is also true for a peer with an empty or copied directory, which is certainly a lost disk. For a complete epoch
// such peers only add to one that lists it, so that a clone's directory stays out even beside too many empty ones.
func (r *Replica) isWitness(id VoterID) bool {
	isListed := func(id VoterID) bool { return r.epochProof.answers[id].flags.Has(FlagGranted) }
	flags := r.epochProof.answers[id].flags
	hasNewDirectory := flags.Has(FlagProvisional) && flags.Has(FlagLostData)
	return isListed(id) || hasNewDirectory && (r.state.Epochs.Current.isAttested() || r.countPeers(isListed) > 0)
}

// countRecentAnswers counts the running peers whose answers satisfy predicate.
func (r *Replica) countRecentAnswers(predicate func(*epochAnswer) bool) int {
	return r.countPeers(func(id VoterID) bool {
		answer := &r.epochProof.answers[id]
		return answer.nonce != 0 && r.now.Sub(answer.receivedAt) <= PauseTimeout && predicate(answer)
	})
}

// countDenials counts the running peers that lack this voter's epoch, and whose flags satisfy predicate.
func (r *Replica) countDenials(predicate func(Flags) bool) int {
	return r.countRecentAnswers(func(answer *epochAnswer) bool { return !answer.flags.Has(FlagGranted) && predicate(answer.flags) })
}

// mayLeaveEpoch reports whether a directory that a majority denies can continue as an empty one does, with its log.
// The denials must prove it a lost disk. Its log must end with or behind a committed batch, so that it never wins against the log of an intact voter.
func (r *Replica) mayLeaveEpoch(reply *Message) bool {
	isTrusted := func(flags Flags) bool { return flags.Has(FlagTrusted) }
	isDeniedByTrustedPeers := isTrusted(reply.Flags) && r.countDenials(isTrusted) >= r.majority
	isKnownImage := r.provesImage(&r.epochProof.answers[reply.From]) && r.countRecentAnswers(r.provesImage) >= r.majority
	return (isDeniedByTrustedPeers || isKnownImage) && reply.Epoch != 0 && yieldsTo(r.log.getLast(), reply.Commit)
}

// provesImage reports whether a confirmed peer denies this directory, and has heard its slot verified under a higher number.
// That peer need not be trusted, so an image whose attested epoch a later cold start has dropped also recovers after a power cut.
func (r *Replica) provesImage(answer *epochAnswer) bool {
	return !answer.flags.Has(FlagGranted) && r.state.Vector[r.config.Self].Number < answer.verifiedNumber
}
