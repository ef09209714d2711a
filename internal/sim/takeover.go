package sim

import "github.com/quorlog/quorlog/internal/raft"

// replaceMachine gives this voter's name to a new, empty machine at another address.
func (v *voter) replaceMachine() *voter {
	c := v.cluster
	replacement := c.addVoter(v.id)
	// Uplinks tell connections to one name apart by process ID.
	replacement.predecessor, replacement.processID, replacement.disk.isLost = v, v.processID, true
	c.voters[v.id] = replacement
	c.tracef("%s moves from %s to %s", v.name, v.address, replacement.address)
	return replacement
}

func (v *voter) isReplaced() bool { return v.cluster.voters[v.id] != v }

func (v *voter) isRetired() bool { return v.summary.Phase == raft.PhaseRetired }

// isContested reports whether the predecessor may still hold, or regain, this voter's name.
func (v *voter) isContested() bool {
	return v.predecessor != nil && (v.isRetired() || !v.predecessor.disk.state.IsRetired)
}

// selectRoute dials as package voter does: the address of the highest known incarnation, or the
// configured address if no connection to that one succeeds.
func (v *voter) selectRoute(id raft.VoterID) *voter {
	configured := v.cluster.voters[id]
	if previous := configured.predecessor; previous != nil && previous.address == v.replica.GetAddress(id) &&
		previous.isRunning && !previous.isRetired() && v.cluster.network.isConnected(v.host, previous.host) {
		return previous
	}
	return configured
}

// completeTakeovers is an operator who attests the takeovers that wait for it, and repeats
// those that the previous machine won.
func (c *cluster) completeTakeovers() {
	for _, v := range c.voters {
		switch obstacle := v.getObstacle(); {
		case v.predecessor == nil:
		case obstacle == raft.ObstacleTakeover:
			v.replica.AttestTakeover()
		case obstacle == raft.ObstacleRetired && c.mayLoseDisk(v):
			v.wipeDisk()
			v.start()
		}
	}
}
