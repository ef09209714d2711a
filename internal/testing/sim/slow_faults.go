package sim

import "time"

// slowDownLink degrades one direction of a host's interface, or of the path between two hosts.
func (f *faultInjector) slowDownLink() {
	from, to := f.drawHost(), f.drawHost()
	links := f.network.listLinks(from, to)
	linkIndex := f.random.IntN(len(links))
	slowed := links[linkIndex]
	slowed.linkConditions = linkConditions{
		delay:           drawElement(f.random, 0, 50*time.Millisecond, 300*time.Millisecond),
		jitter:          drawElement(f.random, 0, 0, 30*time.Millisecond),
		packetLossRatio: drawElement(f.random, 0, 0.03, 0.2),
		bytesPerSecond:  drawElement[int64](f.random, 0, 0, 50_000, 500_000),
	}
	f.tracef("link %d from %s to %s has %+v", linkIndex, from.name, to.name, slowed.linkConditions)
	f.scheduleSlowUndo(func() { *slowed = link{} })
}

func (f *faultInjector) slowDownCPU() {
	target, period := f.drawHost(), drawElement(f.random, 0, 20*time.Millisecond, 200*time.Millisecond, 1800*time.Millisecond)
	target.setCPU(cpuConditions{inputCost: drawElement(f.random, 0, 100*time.Microsecond, time.Millisecond), runDuration: period / 2, pauseDuration: period / 2})
	f.tracef("%s has %+v", target.name, target.cpu)
	f.scheduleSlowUndo(func() { target.setCPU(cpuConditions{}) })
}

// scheduleSlowUndo lets some faults last long enough for a policy to act on them.
func (f *faultInjector) scheduleSlowUndo(undo func()) {
	f.scheduleUnlessStopped(f.drawDuration(0, drawElement(f.random, time.Second, faultDuration)), undo)
}

func (c *cluster) healSlowFaults() {
	c.network.links = [maxHostCount][maxHostCount]link{}
	for _, current := range c.hosts {
		current.egress, current.ingress = link{}, link{}
		current.setCPU(cpuConditions{})
	}
}
