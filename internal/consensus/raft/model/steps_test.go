package model

import (
	"fmt"
	"slices"
)

type faultKind uint8

const (
	// faultRestart keeps the freshness marker.
	faultRestart faultKind = iota
	faultReboot
	// faultChangeAddress is a restart with an intact disk at another address.
	faultChangeAddress
	// faultAttest is a true --attest-not-restored.
	faultAttest
	// faultRebootAttested is a reboot that is attested before the first ask.
	faultRebootAttested
	faultSaveImage
	// faultLoseDisk is a reboot from the saved image, or with an empty disk if none was saved. It leaves no evidence.
	faultLoseDisk
	// faultDuplicate starts a second process under the name, with the same disk that faultLoseDisk would give it.
	faultDuplicate
	// faultReplace starts a second process under the name, with a disk that it knows to be empty.
	faultReplace
	// faultWipe is a reboot with a disk that the process knows to be empty.
	faultWipe
)

var faultDescriptions = [...]string{
	"restarts", "reboots", "restarts at another address", "is attested", "reboots and is attested",
	"has its disk copied", "loses its disk", "gets a second process", "gets a replacement", "is wiped",
}

// fault happens at most once, at any moment, to any of its targets.
type fault struct {
	kind    faultKind
	targets voterSet
}

// bounds limit a search. It starts when voter A has been elected in term 1 and has sent no batch.
type bounds struct {
	name       string
	voterCount uint8
	faults     []fault
	candidates voterSet
	// maxTerm bounds campaigns. Each leader writes one batch, and more until its log has maxProposalIndex.
	maxTerm, maxProposalIndex uint8
	// maxIncarnationNumber bounds the attempts to fence. The first incarnation has number 0.
	maxIncarnationNumber uint8
	// maxAssignmentCount bounds the assignments, each to any learner.
	maxAssignmentCount uint8
	// maxDelayCount messages of delayedKinds arrive at any later time. Every other message arrives at once or never.
	maxDelayCount uint8
	delayedKinds  []messageKind
	// silentKinds are never sent.
	silentKinds []messageKind
	// laggingVoters receive no append, silentVoters send no presence, and no message from undelayedVoters is delayed.
	laggingVoters, silentVoters, undelayedVoters voterSet
}

// step describes a transition, for counterexamples.
type step struct {
	actor, receiver int
	action          string
	kind            messageKind
	replyOutcome    string
}

func (s step) String() string {
	names := [...]string{"A", "B", "C", "D", "E", "the second process"}
	if s.kind == 0 {
		return names[s.actor] + " " + s.action
	}
	return fmt.Sprintf("%s %s %s to %s%s", names[s.actor], s.action, s.kind, names[s.receiver], s.replyOutcome)
}

// visitor must copy the state if it keeps it.
type visitor func(*state, step)

// expander lists the successors of one state. Its fields are buffers.
type expander struct {
	*model
	visit         visitor
	next, replied state
}

func (m *model) buildInitialState() (s state) {
	for name := range m.voterCount {
		s.processes[name] = process{name: name, phase: phaseVerified, disk: disk{term: 1}}
		if name < m.getMajority() {
			s.processes[name].hasVoted, s.processes[name].votedFor = true, newVoterSet(0)
		}
	}
	s.processes[0].role = roleLeader
	s.observeElection(&s.processes[0])
	s.processes[0].appendBatch()
	return s
}

func (e *expander) emitState(next *state, taken step) {
	e.checkDurability(next)
	e.visit(next, taken)
}

func (e *expander) expandState(s *state) {
	for actor := range s.processes {
		if s.processes[actor].phase == phaseAbsent {
			continue
		}
		e.expandLocalSteps(s, actor)
		e.expandFaults(s, actor)
		for receiver := range s.processes {
			if q := &s.processes[receiver]; q.phase != phaseAbsent && q.name != s.processes[actor].name {
				e.expandMessages(s, actor, receiver)
			}
		}
		for slot, delayed := range s.delayed {
			if delayed.kind != 0 && delayed.to == s.processes[actor].name {
				remaining := *s
				remaining.delayed[slot] = message{}
				e.deliverMessage(&remaining, &delayed, step{actor: int(delayed.from), receiver: actor, action: "had sent a delayed", kind: delayed.kind})
			}
		}
	}
}

func (e *expander) expandLocalSteps(s *state, actor int) {
	p := &s.processes[actor]
	applyStep := func(isEnabled bool, action string, apply func(*process)) {
		if isEnabled {
			e.next = *s
			apply(&e.next.processes[actor])
			e.emitState(&e.next, step{actor: actor, action: action})
		}
	}
	mayFence := p.ownsSlot() && uint8(p.known[p.name]%generationUnit/numberUnit) < e.maxIncarnationNumber
	// An assignment needs no quorum here, so the search covers every moment at which a leader could commit it.
	isAssigned := s.assignedDirectories[p.name] == p.directoryID && s.assignedGenerations[p.name] > p.generation
	isLearner := p.phase == phaseAsking && !p.ownsSlot()
	applyStep(isLearner && !isAssigned && s.assignmentCount < e.maxAssignmentCount, "is assigned the slot", func(p *process) { e.assignSlot(&e.next, p) })
	applyStep(p.phase == phaseAsking && isAssigned, "stores its generation", func(p *process) { e.adoptAssignment(&e.next, p) })
	applyStep(p.role == roleLeader && s.assignmentCount > 0, "applies the assignments", func(p *process) {
		e.mergeVector(p, &message{from: p.name, known: s.assignedGenerations}, true)
	})
	applyStep(p.phase == phaseAsking && mayFence, "chooses an incarnation", func(p *process) { e.startFence(&e.next, p) })
	applyStep((p.phase == phaseFencing || p.phase == phaseRestoring) && mayFence, "times out", (*process).startAsking)
	applyStep(p.phase == phaseAsking && !p.isIntact && !p.log.hasPrefix(s.committed), "copies a committed batch", func(p *process) {
		p.observeTerm(s.committed[p.log.copyNextBatch(s.committed)-1])
	})
	applyStep(p.phase == phaseVerified && e.candidates.contains(p.name) && p.term < e.maxTerm, "campaigns", (*process).startCampaign)
	applyStep(p.role == roleLeader && p.log.getLength() < e.maxProposalIndex, "proposes a batch", (*process).appendBatch)
}

func (e *expander) expandFaults(s *state, actor int) {
	for index, planned := range e.faults {
		if s.usedFaults&(1<<index) != 0 || !planned.targets.contains(s.processes[actor].name) {
			continue
		}
		// Equal faults happen in the order of the list.
		if index > 0 && planned == e.faults[index-1] && s.usedFaults&(1<<(index-1)) == 0 {
			continue
		}
		e.next = *s
		if e.next.usedFaults |= 1 << index; e.applyFault(&e.next, &e.next.processes[actor], planned.kind) {
			e.emitState(&e.next, step{actor: actor, action: faultDescriptions[planned.kind]})
		}
	}
}

func (m *model) applyFault(s *state, p *process, kind faultKind) (isPossible bool) {
	hasMarker := p.phase == phaseVerified || p.phase == phaseRestoring && !m.hasRule(ruleMarkerOnlyWhenVerified)
	switch kind {
	case faultRestart:
		m.startProcess(s, p, hasMarker)
	case faultReboot:
		m.startProcess(s, p, false)
	case faultChangeAddress:
		m.startProcess(s, p, false)
		s.directoryCount++
		p.isUnassigned, p.directoryID = true, s.directoryCount
		return hasMarker
	case faultAttest:
		p.isIntact = true
		return !p.isFenced() && !p.hasKnownLoss && p.ownsSlot() && (!p.isLost || p.isReplaced)
	case faultRebootAttested:
		m.startProcess(s, p, false)
		p.isIntact = true
		return hasMarker && !p.isLost
	case faultSaveImage:
		s.image, s.imageName = p.disk, p.name
	case faultReplace, faultWipe:
		name := p.name
		if !m.mayLoseDisk(s, name) {
			return false
		}
		if kind == faultReplace {
			p = &s.processes[maxVoters]
		}
		s.directoryCount++
		*p = process{name: name, isLost: true, disk: disk{hasKnownLoss: true, isUnassigned: true, directoryID: s.directoryCount}}
		m.startProcess(s, p, false)
	case faultLoseDisk, faultDuplicate:
		if !m.mayLoseDisk(s, p.name) || s.image != (disk{}) && s.imageName != p.name {
			return false
		}
		if name := p.name; kind != faultLoseDisk {
			p = &s.processes[maxVoters]
			p.name = name
		}
		p.disk, p.isLost, s.image, s.imageName = s.image, true, disk{}, 0
		p.isReplaced = false
		m.startProcess(s, p, false)
	}
	return true
}

func (m *model) startProcess(s *state, p *process, hasMarker bool) {
	s.latestNonces[p.name]++
	*p = process{disk: p.disk, name: p.name, nonce: s.latestNonces[p.name], known: p.stored, phase: phaseVerified, isLost: p.isLost, isReplaced: p.isReplaced}
	if !hasMarker && m.hasRule(ruleRecoverWithoutMarker) {
		p.phase = phaseAsking
	}
}

// expandMessages builds each message from the sender's current state, which covers any number of resends.
func (e *expander) expandMessages(s *state, actor, receiver int) {
	p, q := &s.processes[actor], &s.processes[receiver]
	for kind, isSent := range [...]bool{
		kindKeepalive: !e.silentVoters.contains(p.name), kindFence: p.phase == phaseFencing, kindCopyReply: q.phase == phaseRestoring,
		kindVote: p.role == roleCandidate, kindAppend: p.role == roleLeader && !e.laggingVoters.contains(q.name),
	} {
		if !isSent || slices.Contains(e.silentKinds, messageKind(kind)) {
			continue
		}
		sent := p.buildMessage(messageKind(kind), q.name)
		e.deliverMessage(s, &sent, step{actor: actor, receiver: receiver, action: "sends", kind: sent.kind})
		if e.mayDelay(s, &sent) {
			e.next = *s
			e.next.delayMessage(&sent)
			e.emitState(&e.next, step{actor: actor, receiver: receiver, action: "sends a delayed", kind: sent.kind})
		}
	}
}

func (m *model) mayDelay(s *state, sent *message) bool {
	return s.delayCount < m.maxDelayCount && slices.Contains(m.delayedKinds, sent.kind) && !m.undelayedVoters.contains(sent.from)
}

func (s *state) delayMessage(sent *message) {
	s.delayed[slices.Index(s.delayed[:], message{})] = *sent
	s.delayCount++
}

// deliverMessage visits the states in which the reply is lost, delayed, and delivered.
func (e *expander) deliverMessage(s *state, sent *message, taken step) {
	isChoiceFree := s.processes[taken.receiver].isFenced() && !sent.isTrusted && sent.kind <= kindCopyReply
	for _, acceptsVector := range [...]bool{false, true} {
		if acceptsVector && !isChoiceFree {
			return
		}
		e.next, taken.replyOutcome = *s, ""
		reply := e.receiveMessage(&e.next, &e.next.processes[taken.receiver], sent, acceptsVector)
		if e.next != *s || taken.action != "sends" {
			e.emitState(&e.next, taken)
		}
		if reply.kind == 0 {
			continue
		}
		if e.mayDelay(s, &reply) {
			e.replied, taken.replyOutcome = e.next, ", whose reply is delayed"
			e.replied.delayMessage(&reply)
			e.emitState(&e.replied, taken)
		}
		for index := range s.processes {
			if p := &s.processes[index]; p.phase != phaseAbsent && p.name == reply.to {
				e.replied, taken.replyOutcome = e.next, ", and gets the reply"
				e.receiveMessage(&e.replied, &e.replied.processes[index], &reply, false)
				e.emitState(&e.replied, taken)
			}
		}
	}
}
