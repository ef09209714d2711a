//go:build !race

package model

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
)

// The search in this file covers only cold-start epochs. It lets any running voter take part in any step, and
// requires that no clone's directory is confirmed, and that every intact one can be.

// epochSet has one bit for each epoch. Epoch 0 stands for raft's firstEpoch, which every voter knows.
type epochSet uint8

const (
	cloneEpoch        = 1
	firstStartedEpoch = 2
	maxEpoch          = firstStartedEpoch + 1
)

type epochRule uint8

const (
	epochRuleNone epochRule = iota
	epochRuleTwoWitnesses
	epochRuleEveryPeerStores
	epochRuleMergeKnown
)

type epochVoter struct {
	current         uint8
	known           epochSet
	isLost, isClone bool
	isVerified      bool
}

func (v epochVoter) lists(epoch uint8) bool { return epoch == 0 || v.known&(1<<epoch) != 0 }

type epochState struct {
	voters [maxVoters]epochVoter
	// lastEpoch is the highest that a process has proposed, and proposer is that process while it runs.
	lastEpoch uint8
	proposer  voterSet
}

type epochModel struct {
	voterCount  uint8
	removedRule epochRule
}

func (m *epochModel) selectPeers(s *epochState, name uint8, predicate func(epochVoter) bool) (peers voterSet) {
	for peer := range m.voterCount {
		if peer != name && predicate(s.voters[peer]) {
			peers |= newVoterSet(peer)
		}
	}
	return peers
}

func (m *epochModel) isConfirmed(s *epochState, name uint8) bool {
	requiredCount := m.voterCount / 2
	if m.removedRule == epochRuleTwoWitnesses {
		requiredCount--
	}
	own := s.voters[name]
	return own.isVerified || m.selectPeers(s, name, func(peer epochVoter) bool { return peer.lists(own.current) }).count() >= requiredCount
}

// findViolation returns "" if s satisfies both invariants.
func (m *epochModel) findViolation(s *epochState) string {
	for name := range m.voterCount {
		own := s.voters[name]
		isIntactWitness := func(peer epochVoter) bool { return !peer.isLost && peer.lists(own.current) }
		switch {
		case own.isClone && m.isConfirmed(s, name):
			return fmt.Sprintf("the clone's directory of voter %d is confirmed in %+v", name, *s)
		case !own.isLost && m.selectPeers(s, name, isIntactWitness).count() < m.voterCount/2:
			return fmt.Sprintf("the intact voter %d lacks witnesses in %+v", name, *s)
		}
	}
	return ""
}

func (m *epochModel) listFaults(s *epochState, name uint8) (successors []epochState) {
	restart := func(replacement epochVoter) {
		next := *s
		next.voters[name], next.proposer = replacement, s.proposer&^newVoterSet(name)
		successors = append(successors, next)
	}
	own := s.voters[name]
	own.isVerified = false
	restart(own)
	if 1+m.selectPeers(s, name, func(peer epochVoter) bool { return peer.isLost }).count() <= m.voterCount/2 {
		var imageEpoch uint8
		if own.current == firstStartedEpoch {
			imageEpoch = firstStartedEpoch
		}
		restart(epochVoter{isLost: true})
		restart(epochVoter{isLost: true, current: imageEpoch, known: own.known & (1 << firstStartedEpoch)})
		restart(epochVoter{isLost: true, isClone: true, current: cloneEpoch, known: own.known | 1<<cloneEpoch})
	}
	return successors
}

func (m *epochModel) listRecoverySteps(s *epochState, name uint8) (successors []epochState) {
	if s.voters[name].isVerified || !m.isConfirmed(s, name) {
		return nil
	}
	applyStep := func(isEnabled bool, apply func(*epochState, *epochVoter)) {
		if next := *s; isEnabled {
			apply(&next, &next.voters[name])
			successors = append(successors, next)
		}
	}
	finishFence := func(reporters voterSet, own *epochVoter) {
		for peer := range m.voterCount {
			if reporters.contains(peer) && m.removedRule != epochRuleMergeKnown {
				own.known |= s.voters[peer].known
			}
		}
		own.isVerified, own.isLost = true, false
	}
	applyStep(s.proposer == 0 && s.lastEpoch < maxEpoch, func(next *epochState, _ *epochVoter) {
		next.lastEpoch, next.proposer = max(firstStartedEpoch, s.lastEpoch+1), newVoterSet(name)
	})
	applyStep(s.proposer&^newVoterSet(name) != 0, func(_ *epochState, own *epochVoter) { own.known |= 1 << s.lastEpoch })

	var confirmed voterSet
	for peer := range m.voterCount {
		applyStep(s.voters[peer].isVerified, func(_ *epochState, own *epochVoter) {
			own.current = s.voters[peer].current
			own.known |= 1 << own.current &^ 1
		})
		if peer != name && m.isConfirmed(s, peer) {
			confirmed |= newVoterSet(peer)
		}
	}
	verified := m.selectPeers(s, name, func(peer epochVoter) bool { return peer.isVerified })
	applyStep(verified.count() > m.voterCount/2, func(_ *epochState, own *epochVoter) { finishFence(verified, own) })
	applyStep(confirmed.count() == m.voterCount-1, func(next *epochState, own *epochVoter) {
		finishFence(confirmed, own)
		storedCount := m.selectPeers(s, name, func(peer epochVoter) bool { return peer.lists(s.lastEpoch) }).count()
		if s.proposer.contains(name) && (storedCount == m.voterCount-1 || m.removedRule == epochRuleEveryPeerStores && storedCount > 0) {
			own.current, own.known, next.proposer = s.lastEpoch, own.known|1<<s.lastEpoch, 0
		}
	})
	return successors
}

// normalizeState sorts the voters, which are all alike, and keeps the proposer first.
func (m *epochModel) normalizeState(s epochState) epochState {
	voters := s.voters[:m.voterCount]
	for name := range m.voterCount {
		if s.proposer.contains(name) {
			voters[0], voters[name], s.proposer = voters[name], voters[0], newVoterSet(0)
			break
		}
	}
	slices.SortFunc(voters[s.proposer.count():], func(a, b epochVoter) int { return cmp.Compare(a.getSortKey(), b.getSortKey()) })
	return s
}

func (v epochVoter) getSortKey() (key int) {
	for _, flag := range []bool{v.isLost, v.isClone, v.isVerified} {
		if key <<= 1; flag {
			key++
		}
	}
	return key<<16 | int(v.current)<<8 | int(v.known)
}

func (m *epochModel) searchStates() (stateCount int, violation string) {
	isVisited, pending := map[epochState]bool{{}: true}, []epochState{{}}
	for ; len(pending) > 0 && violation == ""; pending = pending[1:] {
		s := pending[0]
		violation = m.findViolation(&s)
		for name := range m.voterCount {
			for _, next := range append(m.listFaults(&s, name), m.listRecoverySteps(&s, name)...) {
				if next = m.normalizeState(next); !isVisited[next] {
					isVisited[next], pending = true, append(pending, next)
				}
			}
		}
	}
	return len(isVisited), violation
}

func TestEpochsSeparateClonesFromIntactDirectories(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []uint8{3, 5} {
		stateCount, violation := (&epochModel{voterCount: voterCount}).searchStates()
		if t.Logf("%d voters: %d states", voterCount, stateCount); violation != "" {
			t.Error(violation)
		}
	}
}

func TestEachEpochRuleIsNecessary(t *testing.T) {
	t.Parallel()
	for removed := epochRuleTwoWitnesses; removed <= epochRuleMergeKnown; removed++ {
		if stateCount, violation := (&epochModel{voterCount: 5, removedRule: removed}).searchStates(); violation == "" {
			t.Errorf("without rule %d, none of %d states violates an invariant", removed, stateCount)
		}
	}
}
