package swim

import (
	"math"
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
)

// suspicion is the timer of this node's own suspicion report. Members that only received a suspicion
// run none: among hundreds, one would miss the refutation and declare a false death.
type suspicion struct {
	target *member
	// accused is the suspect record. The suspicion ends when another replaces it.
	accused       record
	cause         reason
	elapsedRounds int
	// unconfirmedRounds counts the rounds in which two observers had not missed a heartbeat.
	unconfirmedRounds int
	// earlyRounds is how long before provenSilence phi started the probe. Phi hastens the suspicion
	// and the full probe, but no network is so quiet that a member may not pause for 3 s.
	earlyRounds int
	// minTimeoutRounds is 0 until an ack of the accused arrives.
	minTimeoutRounds int
	// graceEnd is the latest end of a grace period that an observer has sent.
	graceEnd clock.Instant
}

func (s *suspicion) isCurrent() bool { return s.target.compare(&s.accused) == 0 }

// getTimeoutRounds is Lifeguard's timeout, which falls with the logarithm of the accuser count.
func (s *suspicion) getTimeoutRounds(possibleAccuserCount int) int {
	rounds := minSuspicionRounds
	if count, expected := len(s.target.suspicionReports), min(maxSuspicionReports, possibleAccuserCount); count < expected {
		fraction := math.Log(float64(count)) / math.Log(float64(expected))
		rounds = maxSuspicionRounds - int(fraction*(maxSuspicionRounds-minSuspicionRounds))
	}
	// A random probe, or one lost heartbeat, can start a probe at the first instant of a pause.
	// Without the extension, that would kill a member a second sooner than its observers do. It is
	// shorter only for a missed heartbeat, counted from when a second observer confirmed that.
	return max(rounds+min(missedHeartbeatRounds+lostPingRounds, s.unconfirmedRounds+s.earlyRounds), s.minTimeoutRounds)
}

func (s *suspicion) advanceRound(possibleAccuserCount int) {
	if s.cause != reasonHeartbeatsStopped || s.target.countSuspicionReports(reasonHeartbeatsStopped) < min(2, possibleAccuserCount) {
		s.unconfirmedRounds++
	}
	s.elapsedRounds++
}

// postponeVerdict follows an ack from sender. A starved member can answer a probe just as it fails,
// and stop again before the suspicion report arrives, so it would be dead after 1.2 s of silence. Only the
// first ack counts, because a slow queue of a dead member's acks must not keep it alive.
func (n *Node) postponeVerdict(sender *member) {
	for _, s := range n.suspicions {
		if s.target == sender && s.minTimeoutRounds == 0 {
			s.minTimeoutRounds = s.elapsedRounds + minSilenceRounds
		}
	}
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
	accused.state, accused.suspicionReports = stateSuspect, []suspicionReport{{accuser: n.self.Name, reason: cause}}
	if !n.isAccusing(target) {
		s := &suspicion{target: target, accused: accused, cause: cause}
		if observed := n.findSubject(target.Name); observed != nil {
			s.earlyRounds = max(0, int((provenSilence-observed.getTimeout())/roundInterval))
		}
		n.suspicions = append(n.suspicions, s)
	}
	if n.mergeRecord(accused, sourceLocal) != nil {
		n.queue.push(target)
	}
	// The other observers and accusers are told directly, so that they have all evidence within
	// one network delay. Random members are added in case the observers failed too. A suspicion report
	// that adds no evidence is sent too, so that the observers know where to send grace periods.
	receivers, _ := n.findRingNeighbors(target)
	receivers = slices.DeleteFunc(receivers, func(m *member) bool { return m == n.self })
	for _, a := range target.suspicionReports {
		if accuser := n.findPeer(a.accuser); accuser != nil {
			receivers = appendDistinct(receivers, accuser)
		}
	}
	receivers = appendDistinct(receivers, n.livePeers.sampleMembers(n.random, maxSuspicionReports-len(target.suspicionReports), target)...)
	n.multicastPacket(receivers, packet{kind: kindSuspicionReport, target: target.Name, records: []record{target.exportRecord(n.now)}})
}

// handleSuspicionReport follows the merge of the suspicion report's record. Either member may be nil.
func (n *Node) handleSuspicionReport(target, accuser *member) {
	if target == nil || target.state != stateSuspect {
		return
	}
	n.startProbe(target, reasonProbeFailed)
	n.registerAccuser(target, accuser)
	// A second refusal usually turns this suspicion into a verdict before the accuser's next round.
	// If this node gossiped the suspicion, other members would forward both records.
	if target.awaitsRefusal() && !n.isAccusing(target) {
		n.queue.remove(target)
	}
}

func (n *Node) advanceSuspicions() {
	// This node and the peers that it does not suspect.
	possibleAccuserCount := 1 + len(n.livePeers.members) - len(n.suspicions)
	n.suspicions = slices.DeleteFunc(n.suspicions, func(s *suspicion) bool {
		if !s.isCurrent() {
			return true
		}
		timeoutRounds := s.getTimeoutRounds(possibleAccuserCount)
		// Starved observers forward their grace periods too late, so a failed probe alone proves nothing.
		if n.isStarvationCommon() && s.cause == reasonProbeFailed {
			return false
		}
		// The accused may have had no time slice in which to ask for a grace period.
		if n.isStarvationCommon() || s.elapsedRounds >= timeoutRounds && n.hasRecentMassFailure() {
			timeoutRounds = max(timeoutRounds, maxSuspicionRounds)
		}
		graceEnd := max(s.graceEnd, s.target.graceEnd)
		if s.elapsedRounds+graceQueryRounds >= timeoutRounds && n.now.Add(graceQueryRounds*roundInterval) >= graceEnd {
			n.graceQuery.isNeeded = true
		}
		if s.elapsedRounds >= timeoutRounds && n.now >= graceEnd && !n.hasBacklog && n.hasGraceAnswer() && !n.mayHaveGrace(s.target) {
			verdict := s.target.record
			verdict.state = stateDead
			n.queue.push(n.mergeRecord(verdict, sourceLocal))
			return true
		}
		if s.elapsedRounds%suspicionPingRounds == 0 {
			n.sendToMember(s.target, packet{kind: kindPing})
		}
		if s.elapsedRounds%tcpCheckRounds == tcpCheckRounds-1 {
			n.startTCPCheck(s.target)
		}
		s.advanceRound(possibleAccuserCount)
		return false
	})
}
