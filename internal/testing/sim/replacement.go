package sim

import (
	"slices"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// replaceMachine configures a new, empty machine at another address for this voter's slot.
func (v *voter) replaceMachine() *voter {
	c := v.cluster
	replacement := c.addVoter(v.id)
	// Uplinks tell connections to one name apart by process ID.
	replacement.rival, replacement.processID, replacement.disk.isLost = v, v.processID, true
	c.voters[v.id], v.disk.hasHadRival, replacement.disk.hasHadRival = replacement, true, true
	c.tracef("%s at %s gets a replacement at %s", v.name, v.address, replacement.address)
	return replacement
}

// removeRival permanently stops the other machine of this voter's slot.
func (v *voter) removeRival() {
	c, rival := v.cluster, v.rival
	c.tracef("%s at %s is removed, and the one at %s remains", v.name, rival.address, v.address)
	rival.kill()
	rival.isRemoved, v.rival = true, nil
	c.machines = slices.DeleteFunc(c.machines, func(machine *voter) bool { return machine == rival })
}

// undoReplacement permanently stops this machine, and configures the previous one again.
func (v *voter) undoReplacement() {
	original := v.rival
	original.rival, v.rival, v.cluster.voters[v.id] = v, nil, original
	original.removeRival()
}

func (v *voter) isReplaced() bool { return v.cluster.voters[v.id] != v }

// isContested reports whether another machine may hold, or regain, this voter's slot.
func (v *voter) isContested() bool { return v.rival != nil }

// hasMissedEpoch reports whether another machine has reported to a cold start in this voter's slot, and this one has not heard of that since.
func (v *voter) hasMissedEpoch() bool {
	return v.disk.hasHadRival && v.cluster.countVoters(func(peer *voter) bool {
		epoch := peer.disk.state.Epochs.Current
		return !peer.hasLostDisk() && !isAttestedEpoch(epoch) && epoch > cloneEpoch && !slices.Contains(v.disk.state.Epochs.Known[:], epoch)
	}) > 0
}

// getPeerAddress returns the address that this voter dials for a slot. An empty directory has only the configured one.
func (v *voter) getPeerAddress(id raft.VoterID) string {
	if address := v.replica.GetAddress(id); address != "" {
		return address
	}
	return v.cluster.voters[id].address
}

// selectRoute returns the machine that a dial of the slot reaches, or the configured one if none has that address.
func (v *voter) selectRoute(id raft.VoterID) *voter {
	return v.resolveAddress(id, v.getPeerAddress(id))
}

// resolveAddress chooses between two running machines with one DNS name by prefersRival.
func (v *voter) resolveAddress(id raft.VoterID, address string) *voter {
	configured := v.cluster.voters[id]
	if rival := configured.rival; rival != nil && rival.address == address &&
		(configured.address != address || rival.isRunning && (v.prefersRival || !configured.isRunning)) {
		return rival
	}
	return configured
}

// changeResolution lets each voter reach the other of two machines with one DNS name.
func (f *faultInjector) changeResolution() {
	for _, v := range f.machines {
		v.prefersRival = f.drawChance(0.5)
	}
}
