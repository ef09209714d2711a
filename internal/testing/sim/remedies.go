package sim

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// Remedy is what an operator did after the faults. Each ends a wait in which two histories have equal disks and need
// different outcomes; docs/safety.md lists them as limits. Any other wait fails the run.
type Remedy uint8

const (
	remedyNone Remedy = iota
	remedyBelowLevel4
	remedyWipe
	remedyCount
)

// remedyDelay follows the end of the faults, so that a wait which ends by itself gets no remedy.
const remedyDelay = 10 * time.Second

func (c *cluster) applyRemedies() {
	for _, v := range c.voters {
		c.resolveWaitBelowLevel4(v)
		c.emptyImageBeside(v)
	}
}

// resolveWaitBelowLevel4 is an operator who knows whether the directory of v comes from a clone. Without epochs, the voters cannot always tell.
func (c *cluster) resolveWaitBelowLevel4(v *voter) {
	waitReason := v.getWaitReason()
	isSuperseded := waitReason == raft.WaitReasonSupersededDisk && v.disk.state.Epochs.Current == 0 && (c.hasCloneWithoutEpoch || v.disk.hasHadRival || v.disk.hasBeenReplaced)
	isUnproven := waitReason == raft.WaitReasonUnprovenOrigin && c.countVoters(func(peer *voter) bool {
		return peer != v && !peer.hasLostDisk() && len(c.checker.listAssignments(peer.summary.Commit.Index)) > 0
	}) < c.getMajority()-1
	switch {
	case (isSuperseded || isUnproven) && v.isAttestable():
		c.remedy = remedyBelowLevel4
		v.applyReplicaInput(func(clock.Instant) { v.replica.AttestIntact() })
	case isUnproven && v.hasLostDisk():
		c.remedy = remedyBelowLevel4
		v.wipeDisk()
		v.start()
	}
}

// emptyImageBeside is an operator who empties a rolled-back disk that has left the attested epoch of the intact voter v without witnesses.
func (c *cluster) emptyImageBeside(v *voter) {
	epoch := v.disk.state.Epochs.Current
	isNoWitness := func(peer *voter) bool {
		state := &peer.disk.state
		return state.Vector[peer.id].Nonce != 0 && !slices.Contains(state.Epochs.Known[:], epoch|1)
	}
	if !v.isRunning || v.hasLostDisk() || v.summary.Phase != raft.PhaseAsking || !isAttestedEpoch(epoch) || c.countVoters(isNoWitness) < c.getMajority() ||
		c.countVoters(func(peer *voter) bool { return peer.getWaitReason() == raft.WaitReasonUnknownAttestation }) == 0 {
		return
	}
	if index := slices.IndexFunc(c.voters, func(peer *voter) bool { return peer.disk.isLost && isNoWitness(peer) }); index >= 0 {
		c.remedy = remedyWipe
		c.voters[index].wipeDisk()
		c.voters[index].start()
	}
}

func isAttestedEpoch(epoch raft.Epoch) bool { return epoch != 0 && epoch%2 == 0 }
