package model

func (s *state) observeElection(leader *process) {
	if s.electedTerms&(1<<leader.term) != 0 {
		s.violation = violationTwoLeaders
	} else if leader.term > s.commitTerm && !leader.log.hasPrefix(s.committed) {
		s.violation = violationLeaderLacksBatch
	}
	s.electedTerms |= 1 << leader.term
}

func (s *state) observeCommit(leader *process, committed log) {
	switch {
	case s.committed.hasPrefix(committed):
	case committed.hasPrefix(s.committed):
		s.committed, s.commitTerm = committed, leader.term
	default:
		s.violation = violationConflictingCommit
	}
}

// observeFence marks the other directory of the name as lost, because it lacks what p will acknowledge.
func (s *state) observeFence(p *process) {
	s.fenced[p.name] = max(s.fenced[p.name], p.known[p.name])
	for index := range s.processes {
		if other := &s.processes[index]; other != p && other.phase != phaseAbsent && other.name == p.name {
			other.isLost, other.isReplaced = true, p.directoryID != other.directoryID && (other.isReplaced || !other.isLost)
		}
	}
}

// checkDurability fails as soon as a majority could elect a leader without a committed batch,
// even if the bounds allow no further election.
func (m *model) checkDurability(s *state) {
	var lacking voterSet
	for index := range s.processes {
		if p := &s.processes[index]; p.phase == phaseVerified && p.known[p.name] >= s.fenced[p.name] && !p.log.hasPrefix(s.committed) {
			lacking |= newVoterSet(p.name)
		}
	}
	if s.violation == 0 && lacking.count() >= m.getMajority() {
		s.violation = violationMajorityLacksBatch
	}
}

// mayLoseDisk is the assumption that only a minority of names has a lost directory at any moment.
func (m *model) mayLoseDisk(s *state, name uint8) bool {
	lost := newVoterSet(name)
	for index := range s.processes {
		if p := &s.processes[index]; p.isLost {
			lost |= newVoterSet(p.name)
		}
	}
	return lost.count() < m.getMajority()
}
