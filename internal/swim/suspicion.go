package swim

import (
	"math"
	"slices"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	// A suspicion lasts 1 s with maxAccusations accusers, and 8 s with one.
	minSuspicionRounds  = 20
	maxSuspicionRounds  = 160
	suspicionPingRounds = 4
)

// suspicion is the timer of this node's own accusation. Members that only heard of a suspicion
// run none: among hundreds, one would miss the refutation and declare a false death.
type suspicion struct {
	target *member
	// accused is the suspect record. The suspicion ends when another replaces it.
	accused       record
	elapsedRounds int
}

func (s *suspicion) isCurrent() bool { return s.target.compare(&s.accused) == 0 }

// getSuspicionRounds is Lifeguard's timeout, which falls with the logarithm of accuserCount.
func getSuspicionRounds(accuserCount, possibleAccuserCount int) int {
	expectedCount := min(maxAccusations, possibleAccuserCount)
	if accuserCount >= expectedCount {
		return minSuspicionRounds
	}
	fraction := math.Log(float64(accuserCount)) / math.Log(float64(expectedCount))
	return maxSuspicionRounds - int(fraction*(maxSuspicionRounds-minSuspicionRounds))
}

// ReportRefusal states that an established connection to a watched member ended and that a
// redial was refused.
func (n *Node) ReportRefusal(now clock.Instant, watched service.Endpoint) {
	n.now = now
	if m := n.findPeer(watched.Name); m != nil && m.Address == watched.Address {
		n.accuseMember(m, reasonConnectionRefused)
	}
}

func (n *Node) isAccusing(target *member) bool {
	return slices.ContainsFunc(n.suspicions, func(s *suspicion) bool { return s.target == target && s.isCurrent() })
}

func (n *Node) accuseMember(target *member, cause reason) {
	if !target.state.isLive() {
		return
	}
	accused := target.record
	accused.state, accused.accusations = stateSuspect, []accusation{{accuser: n.self.Name, reason: cause}}
	if !n.isAccusing(target) {
		n.suspicions = append(n.suspicions, &suspicion{target: target, accused: accused})
	}
	if n.mergeRecord(accused, sourceLocal) == nil {
		return
	}
	n.queue.push(target)
	// The other observers are told directly, so that the evidence meets within one network
	// delay. Random members are added in case the observers failed too.
	witnesses, _ := n.findRingNeighbors(target)
	witnesses = slices.DeleteFunc(witnesses, func(m *member) bool { return m == n.self })
	witnesses = appendDistinct(witnesses, n.livePeers.sample(n.random, maxAccusations-len(target.accusations), target)...)
	n.multicastPacket(witnesses, packet{kind: kindAccusation, target: target.Name, records: []record{target.exportRecord(n.now)}})
}

func (n *Node) advanceSuspicions() {
	// This node and the peers that it does not suspect.
	possibleAccuserCount := 1 + len(n.livePeers.members) - len(n.suspicions)
	n.suspicions = slices.DeleteFunc(n.suspicions, func(s *suspicion) bool {
		if !s.isCurrent() {
			return true
		}
		if s.elapsedRounds >= getSuspicionRounds(len(s.target.accusations), possibleAccuserCount) {
			verdict := s.target.record
			verdict.state = stateDead
			n.queue.push(n.mergeRecord(verdict, sourceLocal))
			return true
		}
		if s.elapsedRounds%suspicionPingRounds == 0 {
			n.sendToMember(s.target, packet{kind: kindPing})
		}
		s.elapsedRounds++
		return false
	})
}
