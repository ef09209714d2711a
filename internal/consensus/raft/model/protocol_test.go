package model

// rule is a step of the argument in docs/safety.md. model.removedRule disables one.
type rule uint8

const (
	ruleNone rule = iota
	ruleRecoverWithoutMarker
	ruleMarkerOnlyWhenVerified
	ruleMajorityExcludesOwnDisk
	ruleCompleteSetHasEveryVoter
	ruleFenceIsDurable
	ruleReplyNamesIncarnation
	ruleAdoptTerm
	ruleSpendVote
	ruleRestoreLog
	ruleVoteOnlyWhenVerified
	ruleMergeFromFencedSender
	ruleDropSupersededSender
	ruleCancelAcknowledgements
	ruleCancelVotes
	ruleCancelReports
	ruleCancelDisputedReports
	ruleKeepVouchedIncarnations
	ruleIntactDiskLosesTies
	ruleIntactDiskTakesOneNumber
	ruleGenerationRises
	ruleOnlyOwnGeneration
	ruleNewOwnerFences
	ruleNewOwnerHasKnownLoss
	ruleCount
)

type model struct {
	bounds
	removedRule rule
}

func (m *model) hasRule(r rule) bool { return m.removedRule != r }
func (m *model) getMajority() uint8  { return m.voterCount/2 + 1 }

// buildMessage omits the fields that the receiver of kind ignores, so that they do not multiply the delayed messages.
func (p *process) buildMessage(kind messageKind, to uint8) message {
	built := message{kind: kind, from: p.name, to: to, known: p.known, isTrusted: p.isTrusted(), isOwner: p.phase >= phaseFencing}
	if kind >= kindFenceReply {
		built.term = p.term
	}
	switch kind {
	case kindFenceReply:
		built.nonce, built.log = p.nonce, p.log
	case kindCopyReply, kindVote, kindAppend:
		built.log = p.log
	}
	return built
}

// receiveMessage is Replica.Step. acceptsVector stands for the timers of Replica.acceptsVector.
func (m *model) receiveMessage(s *state, p *process, received *message, acceptsVector bool) (reply message) {
	m.mergeVector(p, received, acceptsVector)
	known := &p.known
	if !p.isFenced() && received.isTrusted && received.kind != kindFence {
		known = &p.confirmedVector
	}
	if received.known[received.from] < known[received.from] && m.hasRule(ruleDropSupersededSender) {
		return reply
	}
	switch {
	case received.kind == kindFence:
		return p.buildMessage(kindFenceReply, received.from)
	case received.kind == kindFenceReply:
		m.handleFenceReply(s, p, received)
	case received.kind >= kindCopyReply && p.isFenced() && received.known[p.name] >= p.known[p.name]:
		reply = m.stepFenced(s, p, received)
	}
	return reply
}

func (m *model) mergeVector(p *process, received *message, acceptsVector bool) {
	acceptsVector = acceptsVector || !p.isFenced() || received.isTrusted || received.kind > kindCopyReply
	if received.kind > kindCopyReply && !m.hasRule(ruleMergeFromFencedSender) {
		acceptsVector = false
	}
	for name := range m.voterCount {
		stated, isClaim := received.known[name], name == received.from && received.isOwner
		if name == p.name {
			continue
		}
		if !p.isFenced() && (isClaim || received.isTrusted) && p.confirmedVector[name] < stated {
			p.confirmedVector[name] = stated
			if stated < p.known[name] || p.reports[name].isDisputed && m.hasRule(ruleCancelDisputedReports) {
				p.reports[name] = report{}
			}
		}
		if (isClaim || acceptsVector) && p.known[name] < stated {
			p.known[name] = stated
			m.cancelAnswers(p, name)
		}
	}
	m.persistVector(p)
	if own := received.known[p.name]; acceptsVector && p.known[p.name] < own {
		if !m.hasRule(ruleOnlyOwnGeneration) && !p.isUnassigned {
			p.generation = own.getGeneration()
		}
		p.known[p.name], p.isIntact = own, false
		p.startAsking()
		m.persistVector(p)
	}
}

func (m *model) cancelAnswers(p *process, name uint8) {
	if m.hasRule(ruleCancelReports) {
		p.reports[name] = report{}
	}
	if m.hasRule(ruleCancelVotes) {
		p.votes &^= newVoterSet(name)
	}
	if m.hasRule(ruleCancelAcknowledgements) {
		p.matchIndexes[name] = 0
	}
}

func (m *model) persistVector(p *process) {
	if m.hasRule(ruleFenceIsDurable) {
		own := p.stored[p.name]
		p.stored, p.stored[p.name] = p.known, own
	}
}

func (p *process) startAsking() {
	p.leaveRoles()
	p.phase, p.target, p.reports, p.askedNonces = phaseAsking, 0, [maxVoters]report{}, [maxVoters]uint8{}
}

func (m *model) assignSlot(s *state, learner *process) {
	s.assignmentCount++
	s.assignedDirectories[learner.name] = learner.directoryID
	if m.hasRule(ruleGenerationRises) {
		s.assignedGenerations[learner.name] += generationUnit
	} else {
		m.adoptAssignment(s, learner)
	}
}

// adoptAssignment needs no message, which covers every way in which the learner could hear of it.
func (m *model) adoptAssignment(s *state, p *process) {
	p.generation, p.isUnassigned, p.isIntact, p.hasKnownLoss = s.assignedGenerations[p.name], false, false, true
	p.known[p.name], p.stored[p.name] = max(p.known[p.name], p.generation), p.generation
	if !m.hasRule(ruleNewOwnerHasKnownLoss) {
		p.hasKnownLoss, p.isLost = false, false // The operator truthfully states that this directory is no image.
	}
	if !m.hasRule(ruleNewOwnerFences) && p.log.hasPrefix(s.committed) {
		p.phase = phaseVerified
	}
}

// startFence needs no reply to the ask, so the model allows every incarnation that some replies would justify, and lower ones.
func (m *model) startFence(s *state, p *process) {
	if chosen := p.known[p.name]; !p.isIntact || chosen%numberUnit != incarnation(p.nonce) || !m.hasRule(ruleIntactDiskTakesOneNumber) {
		chosen = chosen - chosen%numberUnit + numberUnit + incarnation(p.nonce)
		if !p.isIntact && m.hasRule(ruleIntactDiskLosesTies) {
			chosen |= unprovenNonceBit
		}
		p.known[p.name], p.stored[p.name] = chosen, chosen
	}
	p.phase, p.askedNonces = phaseFencing, s.latestNonces
	m.persistVector(p)
}

func (m *model) handleFenceReply(s *state, p *process, reply *message) {
	if p.phase != phaseFencing || reply.nonce > p.askedNonces[reply.from] ||
		reply.known[p.name] != p.known[p.name] && m.hasRule(ruleReplyNamesIncarnation) {
		return
	}
	p.reports[reply.from] = report{
		isPresent: true, isTrusted: reply.isTrusted, isDisputed: reply.known[reply.from] < p.known[reply.from],
		term: reply.term, end: reply.log.getEnd(),
	}
	if isSufficient, hasTrustedPeers := m.assessReports(p); isSufficient {
		m.finishFence(s, p, hasTrustedPeers)
	}
}

func (m *model) assessReports(p *process) (isSufficient, hasTrustedPeers bool) {
	var trusted, undisputed voterSet
	for name, reply := range p.reports {
		if reply.isTrusted {
			trusted |= 1 << name
		}
		if reply.isPresent && !reply.isDisputed {
			undisputed |= 1 << name
		}
	}
	hasTrustedPeers = trusted.count() >= m.getMajority()
	countsOwnDisk := p.isIntact || !m.hasRule(ruleMajorityExcludesOwnDisk)
	isComplete := undisputed.count() == m.voterCount-1 || !m.hasRule(ruleCompleteSetHasEveryVoter) && undisputed.count() == m.voterCount-2
	return hasTrustedPeers || countsOwnDisk && (trusted&undisputed).count()+1 >= m.getMajority() || isComplete, hasTrustedPeers
}

func (m *model) finishFence(s *state, p *process, ignoresOwnDisk bool) {
	p.target = p.log.getEnd()
	for name, reply := range p.reports {
		if reply.isTrusted || !ignoresOwnDisk {
			p.target = max(p.target, reply.end)
			if m.hasRule(ruleAdoptTerm) {
				p.term = max(p.term, reply.term)
			}
		}
		if ignoresOwnDisk && uint8(name) != p.name {
			if p.known[name] = 0; m.hasRule(ruleKeepVouchedIncarnations) {
				p.known[name] = p.confirmedVector[name]
			}
		}
	}
	p.phase, p.recovery, p.hasVoted, p.votedFor = phaseRestoring, recovery{}, m.hasRule(ruleSpendVote), 0
	m.persistVector(p)
	s.observeFence(p)
	m.finishRestore(s, p)
}

func (m *model) finishRestore(s *state, p *process) {
	if p.phase == phaseRestoring && (p.log.getEnd() >= p.target || !m.hasRule(ruleRestoreLog)) {
		p.phase, p.target, p.isLost = phaseVerified, 0, p.known[p.name] < s.fenced[p.name]
		p.hasKnownLoss, p.isReplaced = false, p.isReplaced && p.isLost
	}
}

func (p *process) leaveRoles() {
	p.role, p.votes, p.matchIndexes = roleFollowing, 0, [maxVoters]uint8{}
}

func (p *process) observeTerm(term uint8) {
	if term > p.term {
		p.leaveRoles()
		p.term, p.hasVoted, p.votedFor = term, false, 0
	}
}

func (m *model) stepFenced(s *state, p *process, received *message) (reply message) {
	p.observeTerm(received.term)
	sender := newVoterSet(received.from)
	switch {
	case received.kind == kindCopyReply:
		if p.phase == phaseRestoring && received.log.getEnd() >= p.target {
			p.log.copyNextBatch(received.log)
		}
	case received.term < p.term:
	case received.kind == kindVote:
		if (p.phase == phaseVerified || !m.hasRule(ruleVoteOnlyWhenVerified)) &&
			received.log.getEnd() >= p.log.getEnd() && (!p.hasVoted || p.votedFor == sender) {
			p.hasVoted, p.votedFor = true, sender
			reply = p.buildMessage(kindVoteReply, received.from)
		}
	case received.kind == kindVoteReply && p.role == roleCandidate:
		if p.votes |= sender; p.votes.count()+1 >= m.getMajority() {
			p.role, p.votes = roleLeader, 0
			s.observeElection(p)
			p.appendBatch()
		}
	case received.kind == kindAppend:
		p.leaveRoles()
		reply = p.buildMessage(kindAppendReply, received.from)
		reply.matchIndex = p.log.copyNextBatch(received.log)
	case received.kind == kindAppendReply && p.role == roleLeader:
		p.matchIndexes[received.from] = max(p.matchIndexes[received.from], received.matchIndex)
		m.advanceCommit(s, p, received.matchIndex)
	}
	m.finishRestore(s, p)
	return reply
}

func (p *process) startCampaign() {
	p.observeTerm(p.term + 1)
	p.role, p.hasVoted, p.votedFor = roleCandidate, true, newVoterSet(p.name)
}

func (p *process) appendBatch() { p.log[p.log.getLength()] = p.term }

func (m *model) advanceCommit(s *state, leader *process, highestIndex uint8) {
	for index := highestIndex; index > 0 && leader.log[index-1] == leader.term; index-- {
		count := uint8(1)
		for _, matchIndex := range leader.matchIndexes {
			if matchIndex >= index {
				count++
			}
		}
		if count >= m.getMajority() {
			s.observeCommit(leader, leader.log.getPrefix(index))
		}
	}
}
