package swim

import "slices"

// verification delays listing another member's death verdict until this node's own pings fail.
//
// During a partition each side declares the other dead. When it heals, those verdicts reach
// members that never lost contact with the accused. Their pings carry the verdict to the
// accused, whose answer refutes it before anyone on its side lists it.
type verification struct {
	target *member
	// verdict is the record under verification.
	verdict                     record
	remainingRounds, pingRounds int
}

// startVerification must be called before verdict replaces the record of target.
func (n *Node) startVerification(target *member, verdict *record) {
	v := &verification{target: target, verdict: *verdict, remainingRounds: unexpectedVerdictRounds, pingRounds: unexpectedVerdictPingRounds}
	if target.state == stateSuspect && target.incarnation == verdict.incarnation && n.now.Sub(target.changedAt) >= unrefutedSuspicionAge {
		v.remainingRounds, v.pingRounds = expectedVerdictRounds, expectedVerdictPingRounds
	}
	n.verifications = append(n.verifications, v)
}

func (n *Node) advanceVerifications() {
	n.verifications = slices.DeleteFunc(n.verifications, func(v *verification) bool {
		if v.target.compare(&v.verdict) != 0 || v.target.listedState == stateDead {
			return true
		}
		// A full probe pings its silent members already, and lists them when it ends.
		if v.remainingRounds == 1 && n.hasBacklog || n.fullProbe.stage == stageFullProbe && !n.hasAnsweredFullProbe(v.target) {
			return false
		}
		v.remainingRounds--
		if v.remainingRounds == 0 {
			n.listState(v.target, stateDead)
			return true
		}
		if v.remainingRounds%v.pingRounds == 0 {
			n.sendToMember(v.target, packet{kind: kindPing})
		}
		return false
	})
}
