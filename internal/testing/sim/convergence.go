package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"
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
		if c.countVoters(func(v *voter) bool {
			return !v.isVerified() || v.hasLostDisk() || v.isContested() || v.isBeingAssigned() || !v.disk.hasMarker
		}) == 0 {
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
			c.checker.failf("no progress %s after healing; acknowledged: %t\n%s", healingTimeout, isAcknowledged, c.describeMembers())
		}
		c.completeAssignments()
		if deadline.Sub(c.now) < healingTimeout-remedyDelay {
			c.applyRemedies()
		}
		if !isAcknowledged {
			c.sendAttempt(request, func() { isAcknowledged = true })
		}
	}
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
		fmt.Fprintf(&description, "%s at %s: vector %v, running %t, %+v, wait reason %d %v, indexed %d, applied %d, damage %v\n",
			v.name, v.address, v.disk.state.Vector, v.isRunning, v.summary, waitReason, missing, v.intake.index.LogPosition().Index, v.state.machine.LogPosition().Index, v.disk.store.ListDamage())
	}
	for _, f := range c.followers {
		fmt.Fprintf(&description, "%s: index %d\n", f.name, f.view.LogPosition().Index)
	}
	return description.String()
}
