package sim

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// faultInjector draws faults. It never lets more than a minority of disks be lost at once.
type faultInjector struct {
	*cluster
	isStopped bool
}

// startFaults enables a random subset of the fault kinds, because some bugs need one kind to
// repeat without the others.
func (c *cluster) startFaults() *faultInjector {
	f := &faultInjector{cluster: c}
	var enabled []func()
	for _, inject := range []func(){
		f.killVoter, f.killMember, f.rebootVoter, f.rebootAllVoters, f.pauseHost, f.partitionHosts, f.cutLinks, f.degradeNetwork,
		f.jumpClock, f.stallDisk, f.fillDisk, f.loseDisk, f.loseDisk, f.corruptDisk, f.accuseLeader, f.transferLeadership,
		f.duplicateVoter, f.moveVolumes, f.misplaceDirectory, f.attestIntactDisks, f.loseQuorumOverlap, f.misplaceDirectoryAfterPowerCut,
		f.slowDownLink, f.slowDownCPU, f.assignSlots, f.copyFiles, f.changeResolution, f.replaceRecoveringVoter, f.damageTailAfterPowerCut,
	} {
		for range drawElement(c.random, 0, 0, 1, 1, 4) {
			enabled = append(enabled, inject)
		}
	}
	f.injectFaults(drawElement(c.random, 50*time.Millisecond, 200*time.Millisecond, 400*time.Millisecond, time.Second), append(enabled, f.killVoter)...)
	return f
}

func (f *faultInjector) injectFaults(meanInterval time.Duration, enabled ...func()) {
	c := f.cluster
	var injectNext func()
	injectNext = func() {
		f.drawVoter().saveDiskImage()
		drawElement(c.random, enabled...)()
		f.scheduleUnlessStopped(c.drawDuration(0, 2*meanInterval), injectNext)
	}
	f.scheduleUnlessStopped(c.drawDuration(0, drawElement(c.random, 20*time.Millisecond, time.Second)), injectNext)
}

func (f *faultInjector) scheduleUnlessStopped(delay time.Duration, run func()) {
	f.schedule(delay, func() {
		if !f.isStopped {
			run()
		}
	})
}

func (f *faultInjector) scheduleUndo(undo func()) {
	f.scheduleUnlessStopped(f.drawDuration(0, drawElement(f.random, 5*time.Millisecond, 200*time.Millisecond, 3*time.Second)), undo)
}

// drawVoter prefers leaders and recovering voters.
func (f *faultInjector) drawVoter() *voter {
	drawn := drawElement(f.random, f.voters...)
	if drawn.summary.Leader != drawn.id && drawn.summary.Phase == raft.PhaseVerified {
		return drawElement(f.random, f.voters...)
	}
	return drawn
}

func (f *faultInjector) drawHost() *host {
	return drawElement(f.random, f.drawVoter().host, drawElement(f.random, f.hosts...))
}

func (f *faultInjector) killVoter() {
	target := f.drawVoter()
	target.kill()
	f.scheduleUndo(target.start)
}

func (f *faultInjector) killMember() {
	target := drawElement(f.random, f.uplinks...)
	target.stop()
	f.scheduleUndo(target.start)
}

func (f *faultInjector) rebootVoter() {
	target := f.drawVoter()
	target.cutPower()
	f.scheduleUndo(target.start)
}

func (f *faultInjector) rebootAllVoters() {
	for _, target := range f.voters {
		target.cutPower()
		f.scheduleUnlessStopped(f.drawDuration(0, 100*time.Millisecond), target.start)
	}
}

func (f *faultInjector) pauseHost() {
	target := f.drawHost()
	f.tracef("%s is paused", target.name)
	target.pause()
	f.scheduleUndo(target.resume)
}

func (f *faultInjector) partitionHosts() {
	side := []*host{f.drawVoter().host, f.drawHost(), drawElement(f.random, f.uplinks...).host}
	side = side[:1+f.random.IntN(len(side))]
	f.tracef("%s and %d more hosts are isolated", side[0].name, len(side)-1)
	f.network.isolateHosts(side...)
	f.scheduleUndo(f.network.healCuts)
}

func (f *faultInjector) cutLinks() {
	for range 1 + f.random.IntN(6) {
		from, to := f.drawHost(), f.drawHost()
		f.tracef("the link from %s to %s is cut", from.name, to.name)
		f.network.isCut[from.index][to.index] = true
		f.scheduleUndo(func() { f.network.isCut[from.index][to.index] = false })
	}
}

func (f *faultInjector) degradeNetwork() { f.network.networkConditions = f.drawNetworkConditions() }

func (c *cluster) drawNetworkConditions() networkConditions {
	return networkConditions{
		maxDelay:       drawElement(c.random, time.Millisecond, 5*time.Millisecond, 40*time.Millisecond),
		lossRatio:      drawElement(c.random, 0, 0, 0.02, 0.2),
		duplicateRatio: drawElement(c.random, 0, 0.1),
		longDelayRatio: drawElement(c.random, 0, 0.01, 0.1),
		isOrdered:      c.drawChance(0.25),
	}
}

func (f *faultInjector) jumpClock() {
	target := f.drawHost()
	target.clockJump += f.drawDuration(0, drawElement(f.random, 90*time.Millisecond, time.Minute))
	target.stepWallClock(wallClockStepFactor * f.drawDuration(-time.Minute, time.Minute))
}

func (f *faultInjector) stallDisk() {
	target := f.drawVoter()
	f.tracef("the disk of %s stalls", target.name)
	target.disk.isStalled = true
	f.scheduleUndo(func() { target.disk.isStalled = false })
}

func (f *faultInjector) fillDisk() {
	target := f.drawVoter()
	if data := target.disk.data; target.disk.hasMarker {
		f.tracef("the disk of %s is full", target.name)
		data.SetCapacity(0)
		f.scheduleUndo(func() { data.SetCapacity(-1) })
	}
}

func (c *cluster) mayLoseDisk(target *voter) bool {
	return c.countVoters(func(v *voter) bool {
		return v == target || v.hasLostDisk() || v.isContested() || v.isBeingAssigned() || v.hasMissedEpoch()
	}) < c.getMajority()
}

// attestIntactDisks is an operator who knows which disks lost nothing. That a disk is damaged, or that an empty
// machine has had its name, is for the voter to find.
func (f *faultInjector) attestIntactDisks() {
	for _, target := range f.voters {
		if waitReason := target.getWaitReason(); isAttestationOffered(waitReason) && target.isAttestable() {
			f.tracef("%s is attested to be intact", target.name)
			target.replica.AttestIntact()
		}
	}
}

func isAttestationOffered(waitReason raft.WaitReason) bool {
	return waitReason == raft.WaitReasonUnprovenDisk || waitReason == raft.WaitReasonUnansweredFence ||
		waitReason == raft.WaitReasonSupersededDisk || waitReason == raft.WaitReasonUnprovenOrigin
}

// loseQuorumOverlap lets a bare majority commit, and then connects another majority whose only
// common voter has lost its disk. Independent faults rarely coincide in this way.
func (f *faultInjector) loseQuorumOverlap() {
	order, minority := f.random.Perm(f.voterCount), f.getMajority()-1
	isolateVoters := func(ids []int) {
		f.network.healCuts()
		for _, id := range ids {
			f.tracef("%s is isolated", f.voters[id].name)
			f.network.isolateHosts(f.voters[id].host)
		}
	}
	isolateVoters(order[:minority])
	f.scheduleUndo(func() {
		isolateVoters(order[minority+1:])
		f.loseDiskOf(f.voters[order[minority]])
		f.scheduleUndo(f.network.healCuts)
	})
}

func (f *faultInjector) loseDisk() { f.loseDiskOf(f.drawVoter()) }

func (f *faultInjector) loseDiskOf(target *voter) {
	if !f.mayLoseDisk(target) {
		return
	}
	// A voter whose marker proves a loss never founds a cluster, so before the first commit the
	// marker goes with the disk.
	if f.drawChance(0.5) || len(f.checker.log) == 0 {
		target.cutPower()
	}
	if len(target.disk.images) > 0 && f.drawChance(0.6) {
		target.rollBackDisk()
	} else {
		target.wipeDisk()
	}
	f.scheduleUndo(target.start)
}

func (f *faultInjector) corruptDisk() {
	if target := f.drawVoter(); f.mayLoseDisk(target) && len(f.checker.log) > 0 && target.disk.setAside == nil {
		drawElement(f.random, target.kill, target.cutPower, func() {})()
		target.corruptDisk()
		f.scheduleUndo(target.start)
	}
}

// accuseLeader is a verdict of every monitor without any evidence. No promise may depend on their being right.
func (c *cluster) accuseLeader() {
	for _, observer := range c.voters {
		observer.schedule(c.drawDuration(0, 3*time.Millisecond), observer.suspectLeader)
	}
}

func (v *voter) suspectLeader() {
	v.applyReplicaInput(func(now clock.Instant) { v.replica.SuspectLeader(now, v.summary.Term) })
}

func (f *faultInjector) transferLeadership() {
	for _, target := range f.voters {
		target.executeAction(func() {
			target.applyReplicaInput(func(now clock.Instant) { target.replica.StartTransfer(now, raft.NoVoter) })
		})
	}
}
