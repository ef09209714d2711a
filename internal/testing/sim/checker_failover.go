package sim

import "github.com/quorlog/quorlog/internal/consensus/raft"

// maxExitDetectionSteps counts background steps, so that a pause of the observer does not count. They
// take 500 ms, which exceeds phi's timeout under any simulated jitter and is far below the pause timeout.
const maxExitDetectionSteps = 25

// checkExitDetection fails if v keeps following a leader that sends nothing and whose port refuses connections.
func (v *voter) checkExitDetection() {
	leader := v.summary.Leader
	if leader == raft.NoVoter || leader == v.id || v.selectRoute(leader).isRunning || v.leaderProbe != nil && !v.leaderProbe.isRefused {
		v.exitDetectionSteps = 0
	} else if v.exitDetectionSteps++; v.exitDetectionSteps > maxExitDetectionSteps {
		v.cluster.checker.failf("%s still follows %s, %s after its last message and its exit", v.name, v.selectRoute(leader).name, maxExitDetectionSteps*backgroundInterval)
	}
}
