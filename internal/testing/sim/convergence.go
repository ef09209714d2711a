package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// healFaults ends all faults, but may leave a minority of voters down if the others need no recovery.
func (c *cluster) healFaults() {
	c.tracef("all faults end")
	c.network.healCuts()
	c.archive.isDown = false
	c.network.networkConditions = healthyNetwork
	c.healSlowFaults()
	for _, v := range c.machines {
		v.disk.isStalled, v.disk.isRepairStalled, v.disk.isCatchUpStalled = false, false, false
		v.restoreOwnDirectory()
		v.disk.data.SetCapacity(-1)
	}
	for _, current := range c.hosts {
		current.resume()
	}
	c.startAll()
	if c.drawChance(0.5) {
		// A delayed fence from an earlier process could still send a voter back to recovery.
		c.runFor(drawElement(c.random, 0, maxLongDelay))
		if c.countVoters(func(v *voter) bool { return !v.isVerified() || v.hasLostDisk() || v.isContested() || !v.disk.hasMarker }) == 0 {
			for range c.getMajority() - 1 {
				drawElement(c.random, c.voters...).kill()
			}
		}
	}
}

// requireProgress requires a new acknowledgement, and then that every running member has the whole log.
func (c *cluster) requireProgress() {
	request, isAcknowledged := c.buildAppend(fmt.Sprint("probe-", c.now), ""), false
	for deadline := c.now.Add(healingTimeout); !isAcknowledged || !c.hasConverged(); c.runFor(200 * time.Millisecond) {
		if c.now > deadline {
			if c.hasMisplacedDirectory && c.countVoters((*voter).isVerified) < c.getMajority() {
				if slices.ContainsFunc(c.voters, (*voter).isRefutedAfterSupersession) {
					c.checker.failf("no progress, because of the %s\n%s", refutedSupersessionBug, c.describeMembers())
				}
				if c.hasRolledBackDisk && slices.ContainsFunc(c.voters, (*voter).isRefutedByCopyIncarnations) {
					c.checker.failf("no progress, because of the %s\n%s", refutedCopyIncarnationsBug, c.describeMembers())
				}
			}
			c.checker.failf("no progress %s after healing; acknowledged: %t\n%s", healingTimeout, isAcknowledged, c.describeMembers())
		}
		c.completeTakeovers()
		if !isAcknowledged {
			c.sendAttempt(request, func() { isAcknowledged = true })
		}
	}
}

// These mark the only failures of the progress check that are expected. The README's known issues describe them.
const (
	refutedSupersessionBug     = "open bug hang-287"
	refutedCopyIncarnationsBug = "open bug hang-470"
)

// isRefutedAfterSupersession also requires that the voter has the committed log, so that a restore would lose nothing.
func (v *voter) isRefutedAfterSupersession() bool {
	return v.disk.state.IsSuperseded && v.isRefutedWithCommittedLog()
}

// isRefutedByCopyIncarnations requires an intact disk that has stored a copy's incarnation of a peer whose disk is intact too.
func (v *voter) isRefutedByCopyIncarnations() bool {
	hasCopyIncarnation := func(peer *voter) bool {
		return peer != v && !peer.hasLostDisk() && strings.HasPrefix(v.disk.state.Vector[peer.id].Address, copyAddressPrefix)
	}
	return !v.hasLostDisk() && v.isRefutedWithCommittedLog() && slices.ContainsFunc(v.cluster.voters, hasCopyIncarnation)
}

func (v *voter) isRefutedWithCommittedLog() bool {
	return v.isRunning && v.getWaitReason() == raft.WaitReasonCopiedDirectory && !v.disk.store.Log().LogPosition().IsBehind(v.cluster.checker.getCommit())
}

func (c *cluster) hasConverged() bool {
	commit := c.checker.getCommit()
	return !slices.ContainsFunc(c.followers, func(f *follower) bool { return f.view.LogPosition() != commit }) &&
		!slices.ContainsFunc(c.voters, func(v *voter) bool {
			return v.isRunning && (!v.isVerified() || v.hasLostDisk() || v.summary.StoredIndex != commit.Index || v.intake.index.LogPosition() != commit || v.state.machine.LogPosition() != commit)
		})
}

func (c *cluster) describeMembers() string {
	var description strings.Builder
	for _, v := range c.machines {
		waitReason, missing := v.replica.FindWaitReason()
		fmt.Fprintf(&description, "%s: running %t, %+v, wait reason %d %v, indexed %d, applied %d, damage %v\n",
			v.name, v.isRunning, v.summary, waitReason, missing, v.intake.index.LogPosition().Index, v.state.machine.LogPosition().Index, v.disk.store.ListDamage())
	}
	for _, f := range c.followers {
		fmt.Fprintf(&description, "%s: index %d\n", f.name, f.view.LogPosition().Index)
	}
	return description.String()
}
