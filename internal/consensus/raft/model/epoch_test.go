//go:build !race

package model

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
)

// The search in this file covers only cold-start epochs. It lets any running voter take part in any step, and requires that:
//
//   - no clone's directory is confirmed;
//   - every intact one can be;
//   - a voter that is verified after a power cut of all has an epoch that began after it, because a clone starts in that state.

// epochSet has one bit for each epoch. Epoch 0 stands for raft's firstEpoch, which needs no witness here.
type epochSet uint8

const (
	cloneEpoch        = 1
	firstStartedEpoch = 2
)

type epochRule uint8

const (
	epochRuleNone epochRule = iota
	epochRuleTwoWitnesses
	epochRuleEveryPeerStores
	epochRuleMergeKnown
	epochRuleAttestedEpoch
	epochRuleVerifiedSource
	epochRuleEmptyWitness
	epochRuleDropOwnEpochs
	epochRuleDropReportedEpochs
	epochRuleCount
)

type epochVoter struct {
	current uint8
	known   epochSet
	// isAttested describes current. isIntact is an attestation of the process.
	isAttested, isIntact     bool
	isLost, isEmpty, isClone bool
	isVerified               bool
}

func (v epochVoter) lists(epoch uint8) bool { return epoch == 0 || v.known&(1<<epoch) != 0 }

func (v epochVoter) isTrusted() bool { return v.isVerified || v.isIntact }

func (v *epochVoter) setEpoch(epoch uint8, isAttested bool) {
	v.current, v.isAttested, v.known = epoch, isAttested, v.known|1<<epoch&^1
}

type epochState struct {
	voters [maxVoters]epochVoter
	// lastEpoch is the highest that a process has proposed, and proposer is that process while it runs.
	lastEpoch uint8
	proposer  voterSet
	// powerCutEpoch is lastEpoch at the last power cut of all voters.
	powerCutEpoch uint8
}

type epochModel struct {
	voterCount, coldStartCount uint8
	removedRule                epochRule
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
	own, requiredCount := s.voters[name], m.voterCount/2
	if m.removedRule == epochRuleTwoWitnesses {
		requiredCount--
	}
	witnesses := m.selectPeers(s, name, func(peer epochVoter) bool { return peer.lists(own.current) })
	hasTrustedWitness := witnesses&m.selectPeers(s, name, epochVoter.isTrusted) != 0
	if (witnesses != 0 || own.isAttested) && m.removedRule != epochRuleEmptyWitness {
		witnesses |= m.selectPeers(s, name, func(peer epochVoter) bool { return peer.isEmpty })
	}
	return own.isTrusted() || hasTrustedWitness || witnesses.count() >= requiredCount
}

// findViolation returns "" if s satisfies the invariants.
func (m *epochModel) findViolation(s *epochState) string {
	for name := range m.voterCount {
		own := s.voters[name]
		// This is the limit "An image beside an attested majority" of docs/safety.md.
		mayWait := own.isAttested && m.selectPeers(s, name, func(peer epochVoter) bool { return peer.isLost && !peer.isEmpty }) != 0
		switch {
		case own.isClone && m.isConfirmed(s, name):
			return fmt.Sprintf("the clone's directory of voter %d is confirmed in %+v", name, *s)
		case !own.isLost && !mayWait && !m.isConfirmed(s, name):
			return fmt.Sprintf("the intact voter %d lacks witnesses in %+v", name, *s)
		case own.isVerified && own.current <= s.powerCutEpoch:
			return fmt.Sprintf("the verified voter %d has an epoch from before the power cut in %+v", name, *s)
		}
	}
	return ""
}

func (m *epochModel) cutAllPower(s epochState) epochState {
	for name := range m.voterCount {
		s.voters[name].isVerified, s.voters[name].isIntact = false, false
	}
	s.proposer, s.powerCutEpoch = 0, s.lastEpoch
	return s
}

func (m *epochModel) listFaults(s *epochState, name uint8) (successors []epochState) {
	restart := func(replacement epochVoter) {
		next := *s
		next.voters[name], next.proposer = replacement, s.proposer&^newVoterSet(name)
		successors = append(successors, next)
	}
	own := s.voters[name]
	own.isVerified, own.isIntact = false, false
	restart(own)
	if 1+m.selectPeers(s, name, func(peer epochVoter) bool { return peer.isLost }).count() > m.voterCount/2 {
		return successors
	}
	image := epochVoter{isLost: true, known: own.known & (1 << firstStartedEpoch)}
	if own.current == firstStartedEpoch {
		image.setEpoch(own.current, own.isAttested)
	}
	restart(image)
	restart(epochVoter{isLost: true, isEmpty: true})
	// This directory has reported to the clone's cold start, and has stopped there.
	own.isLost, own.isEmpty, own.known = true, false, own.known|1<<cloneEpoch
	restart(own)
	for _, isAttested := range []bool{false, true} {
		restart(epochVoter{isLost: true, isClone: true, current: cloneEpoch, isAttested: isAttested, known: own.known})
	}
	return successors
}

// mergeKnownEpochs returns what voter name lists after a fence with reporters.
func (m *epochModel) mergeKnownEpochs(s *epochState, name uint8, reporters voterSet) (known epochSet) {
	own := s.voters[name]
	if m.removedRule == epochRuleMergeKnown {
		return own.known &^ (1 << cloneEpoch)
	}
	if m.removedRule == epochRuleDropOwnEpochs || own.isTrusted() {
		known = own.known
	}
	for epoch := uint8(cloneEpoch); epoch < firstStartedEpoch+m.coldStartCount; epoch++ {
		listers := reporters & m.selectPeers(s, name, func(peer epochVoter) bool { return peer.lists(epoch) })
		listerCount := listers.count()
		if own.lists(epoch) {
			listerCount++
		}
		isVouched := listers&m.selectPeers(s, name, func(peer epochVoter) bool {
			return peer.isTrusted() || peer.current == epoch || m.removedRule == epochRuleDropReportedEpochs
		}) != 0
		if isVouched || listerCount > m.voterCount/2 || own.current == epoch {
			known |= 1 << epoch
		}
	}
	return known
}

// listFenceResults returns the states after a fence of voter name with reporters.
func (m *epochModel) listFenceResults(s *epochState, name uint8, reporters voterSet) (successors []epochState) {
	fenced := *s
	own := &fenced.voters[name]
	*own = epochVoter{current: own.current, isAttested: own.isAttested, known: m.mergeKnownEpochs(s, name, reporters), isVerified: true}
	fenced.proposer &^= newVoterSet(name)
	addResult := func(epoch uint8, isAttested bool) {
		next := fenced
		next.voters[name].setEpoch(epoch, isAttested)
		successors = append(successors, next)
	}
	if reporters&m.selectPeers(s, name, func(peer epochVoter) bool { return peer.isVerified }) != 0 {
		for peer := range m.voterCount {
			source := s.voters[peer]
			if reporters.contains(peer) && (source.isVerified || source.isIntact && m.removedRule == epochRuleVerifiedSource) {
				addResult(source.current, source.isAttested)
			}
		}
		return successors
	}
	storedCount := (reporters & m.selectPeers(s, name, func(peer epochVoter) bool { return peer.lists(s.lastEpoch) })).count()
	switch {
	case !s.proposer.contains(name):
	case storedCount == m.voterCount-1 || m.removedRule == epochRuleEveryPeerStores && storedCount > 0:
		addResult(s.lastEpoch, false)
	case storedCount < reporters.count():
	case m.removedRule == epochRuleAttestedEpoch:
		addResult(own.current, own.isAttested)
	default:
		addResult(s.lastEpoch, true)
	}
	return successors
}

func (m *epochModel) listRecoverySteps(s *epochState, name uint8) (successors []epochState) {
	own := s.voters[name]
	applyStep := func(isEnabled bool, apply func(*epochState, *epochVoter)) {
		if next := *s; isEnabled {
			apply(&next, &next.voters[name])
			successors = append(successors, next)
		}
	}
	isConfirmed := m.isConfirmed(s, name)
	applyStep(!own.isLost && !own.isVerified && (isConfirmed || own.isAttested), func(_ *epochState, own *epochVoter) { own.isIntact = true })
	if own.isVerified || !isConfirmed {
		return successors
	}
	applyStep(s.proposer == 0 && s.lastEpoch+1 < firstStartedEpoch+m.coldStartCount, func(next *epochState, _ *epochVoter) {
		next.lastEpoch, next.proposer = max(firstStartedEpoch, s.lastEpoch+1), newVoterSet(name)
	})
	applyStep(s.proposer&^newVoterSet(name) != 0, func(_ *epochState, own *epochVoter) { own.known |= 1 << s.lastEpoch })

	var confirmed voterSet
	for peer := range m.voterCount {
		source := s.voters[peer]
		applyStep(source.isVerified, func(_ *epochState, own *epochVoter) { own.setEpoch(source.current, source.isAttested) })
		if peer != name && m.isConfirmed(s, peer) {
			confirmed |= newVoterSet(peer)
		}
	}
	trusted := m.selectPeers(s, name, epochVoter.isTrusted)
	hasTrustedMajority := trusted.count() > m.voterCount/2 || own.isIntact && trusted.count() == m.voterCount/2
	if hasTrustedMajority {
		successors = append(successors, m.listFenceResults(s, name, trusted)...)
	}
	if hasTrustedMajority || confirmed.count() == m.voterCount-1 {
		successors = append(successors, m.listFenceResults(s, name, confirmed)...)
	}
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
	for _, flag := range []bool{v.isAttested, v.isIntact, v.isLost, v.isEmpty, v.isClone, v.isVerified} {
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
		successors := []epochState{m.cutAllPower(s)}
		for name := range m.voterCount {
			successors = append(append(successors, m.listFaults(&s, name)...), m.listRecoverySteps(&s, name)...)
		}
		for _, next := range successors {
			if next = m.normalizeState(next); !isVisited[next] {
				isVisited[next], pending = true, append(pending, next)
			}
		}
	}
	return len(isVisited), violation
}

var epochBounds = []epochModel{{voterCount: 3, coldStartCount: 2}, {voterCount: 5, coldStartCount: 1}}

func TestEpochsSeparateClonesFromIntactDirectories(t *testing.T) {
	t.Parallel()
	bounds := slices.Clone(epochBounds)
	if *hasLargeBounds {
		bounds = append(bounds, epochModel{voterCount: 5, coldStartCount: 2})
	}
	for _, m := range bounds {
		stateCount, violation := m.searchStates()
		if t.Logf("%d voters, %d cold starts: %d states", m.voterCount, m.coldStartCount, stateCount); violation != "" {
			t.Error(violation)
		}
	}
}

func TestEachEpochRuleIsNecessary(t *testing.T) {
	t.Parallel()
	for removed := epochRuleNone + 1; removed < epochRuleCount; removed++ {
		if !slices.ContainsFunc(epochBounds, func(m epochModel) bool {
			m.removedRule = removed
			_, violation := m.searchStates()
			return violation != ""
		}) {
			t.Errorf("without rule %d, no state violates an invariant", removed)
		}
	}
}
