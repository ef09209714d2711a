package sim

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// replaceMachine configures a new, empty machine at another address under this voter's name.
func (v *voter) replaceMachine() *voter {
	c := v.cluster
	replacement := c.addVoter(v.id)
	// Uplinks tell connections to one name apart by process ID.
	replacement.rival, replacement.processID, replacement.disk.isLost = v, v.processID, true
	c.voters[v.id], v.disk.hasHadRival, replacement.disk.hasHadRival = replacement, true, true
	c.hasHadLostDisk[v.id] = true
	c.tracef("%s at %s gets a replacement at %s", v.name, v.address, replacement.address)
	return replacement
}

// removeRival permanently stops the other machine with this voter's name.
func (v *voter) removeRival() {
	c, rival := v.cluster, v.rival
	c.tracef("%s at %s is removed, and the one at %s remains", v.name, rival.address, v.address)
	rival.kill()
	rival.isRemoved, v.rival = true, nil
	c.machines = slices.DeleteFunc(c.machines, func(machine *voter) bool { return machine == rival })
}

// undoReplacement permanently stops this machine, and returns its name to the previous one.
func (v *voter) undoReplacement() {
	original := v.rival
	original.rival, v.rival, v.cluster.voters[v.id] = v, nil, original
	original.removeRival()
}

func (v *voter) isReplaced() bool { return v.cluster.voters[v.id] != v }

func (v *voter) isRetired() bool { return v.summary.Phase == raft.PhaseRetired }

// isContested reports whether another machine may hold, or regain, this voter's name.
func (v *voter) isContested() bool { return v.rival != nil }

// selectRoute dials as package voter does: the address of the highest known incarnation, or the
// configured address if no connection to that one succeeds.
func (v *voter) selectRoute(id raft.VoterID) *voter {
	configured := v.cluster.voters[id]
	if rival := configured.rival; rival != nil && rival.address == v.replica.GetAddress(id) && rival.address != configured.address &&
		rival.isRunning && !rival.isRetired() && v.cluster.network.isConnected(v.host, rival.host) {
		return rival
	}
	return configured
}

// mayLackProvenance is false if no disk was ever lost, and this one has the incarnation that each peer has stored as its own. That proves its origin.
func (v *voter) mayLackProvenance() bool {
	return slices.ContainsFunc(v.cluster.voters, func(peer *voter) bool {
		return v.cluster.hasHadLostDisk[peer.id] || peer.disk.state.Vector[peer.id] != v.disk.state.Vector[peer.id]
	})
}

// completeTakeovers is an operator who leaves one machine for each name, restarts it if it has
// retired, and attests that the other is gone. No other directory can have had a name that never lost a disk,
// so a voter that waits for such a takeover gets none, and fails the progress check. So does one that doubts a proven origin.
func (c *cluster) completeTakeovers() {
	for _, v := range c.voters {
		if v.isContested() {
			v.removeRival()
		}
		if waitReason := v.getWaitReason(); waitReason == raft.WaitReasonTakeover && c.hasHadLostDisk[v.id] || waitReason == raft.WaitReasonUnprovenOrigin && v.mayLackProvenance() {
			v.applyReplicaInput(func(clock.Instant) { v.replica.AttestTakeover() })
		} else if waitReason == raft.WaitReasonRetired {
			v.kill()
			v.start()
		}
	}
}
