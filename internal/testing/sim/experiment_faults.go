package sim

import (
	"maps"
	"slices"
	"time"
)

// toleratedPause is the stall of a leader that must cause no election.
const toleratedPause = 900 * time.Millisecond

var (
	lateLink      = linkConditions{delay: 50 * time.Millisecond}
	halfCPU       = cpuConditions{runDuration: 50 * time.Millisecond, pauseDuration: 50 * time.Millisecond}
	stutteringCPU = cpuConditions{runDuration: 250 * time.Millisecond, pauseDuration: 250 * time.Millisecond}
	tenthCPU      = cpuConditions{runDuration: 10 * time.Millisecond, pauseDuration: 90 * time.Millisecond}
	noisyLink     = linkConditions{jitter: 5 * time.Millisecond, packetLossRatio: 0.005}
)

// namedFaults holds the faults of an Experiment. Each lasts to its end, unless it is a single event.
var namedFaults = map[string]func(load *producers, leader *voter){
	"none":          func(*producers, *voter) {},
	"leader-killed": func(_ *producers, leader *voter) { leader.kill() },
	// The leader's last batches and heartbeats take up to 10 ms, and so may arrive after its port has refused the probe connections.
	"leader-exits-with-queued-batches": func(load *producers, leader *voter) {
		for _, v := range load.voters {
			for _, lane := range []channel{channelControl, channelData} {
				load.network.sendOnStream(route{leader.host, v.host, lane}, 0, load.drawDuration(0, 10*time.Millisecond), 1, func() {})
			}
		}
		load.schedule(4*time.Millisecond, leader.kill)
	},
	"leader-vanishes": func(load *producers, leader *voter) {
		load.network.isolateHosts(leader.host)
		leader.cutPower()
	},
	"leader-paused": func(_ *producers, leader *voter) { leader.pauseFor(toleratedPause) },
	"leader-paused-under-loss": func(load *producers, leader *voter) {
		load.setVoterLinks(linkConditions{packetLossRatio: 0.05})
		leader.pauseFor(toleratedPause)
	},
	"leader-keeps-pausing": func(_ *producers, leader *voter) {
		leader.setCPU(cpuConditions{runDuration: 2*time.Second - toleratedPause, pauseDuration: toleratedPause})
	},
	"leader-late":          func(_ *producers, leader *voter) { leader.egress.linkConditions = lateLink },
	"leader-lossy":         func(_ *producers, leader *voter) { leader.egress.packetLossRatio = 0.03 },
	"leader-half-cpu":      func(_ *producers, leader *voter) { leader.setCPU(halfCPU) },
	"leader-stutters":      func(_ *producers, leader *voter) { leader.setCPU(stutteringCPU) },
	"leader-tenth-cpu":     func(_ *producers, leader *voter) { leader.setCPU(tenthCPU) },
	"leader-tiny-link":     func(load *producers, leader *voter) { leader.egress.bytesPerSecond = load.getLeaderByteRate() * 7 / 10 },
	"leader-lossy-ingress": func(_ *producers, leader *voter) { leader.ingress.packetLossRatio = 0.03 },
	"leader-slow-cpu": func(load *producers, leader *voter) {
		leader.setCPU(cpuConditions{inputCost: load.getSaturatingInputCost()})
	},
	"leader-small-link":     func(load *producers, leader *voter) { leader.egress.bytesPerSecond = load.getLeaderByteRate() },
	"every-leader-late":     func(load *producers, _ *voter) { load.delayCurrentLeader() },
	"every-leader-pauses":   func(load *producers, _ *voter) { load.pauseCurrentLeader() },
	"all-voters-late":       func(load *producers, _ *voter) { load.setVoterLinks(lateLink) },
	"all-voters-lossy":      func(load *producers, _ *voter) { load.setVoterLinks(linkConditions{packetLossRatio: 0.015}) },
	"all-voters-very-lossy": func(load *producers, _ *voter) { load.setVoterLinks(linkConditions{packetLossRatio: 0.05}) },
	"all-voters-late-and-noisy": func(load *producers, _ *voter) {
		load.setVoterLinks(linkConditions{delay: lateLink.delay, jitter: lateLink.delay})
		for _, v := range load.voters {
			v.setCPU(cpuConditions{runDuration: 400 * time.Millisecond, pauseDuration: 100 * time.Millisecond})
		}
	},
	"all-voters-small-links": func(load *producers, _ *voter) {
		load.setVoterLinks(linkConditions{bytesPerSecond: load.getLeaderByteRate()})
	},
	"overload": func(load *producers, _ *voter) {
		load.appendsPerSecond *= 8
		for _, v := range load.voters {
			v.egress.bytesPerSecond = load.getLeaderByteRate() / 2
		}
	},
	"replica-late": func(load *producers, leader *voter) { load.getNextVoter(leader).egress.linkConditions = lateLink },
	"one-link-late": func(load *producers, leader *voter) {
		load.network.links[leader.index][load.getNextVoter(leader).index].linkConditions = lateLink
	},
	"forwarder-paused":         func(load *producers, leader *voter) { load.listByRoute(leader)[0].pauseFor(toleratedPause) },
	"forwarder-paused-briefly": func(load *producers, leader *voter) { load.listByRoute(leader)[0].pauseFor(toleratedPause / 4) },
	"forwarder-killed":         func(load *producers, leader *voter) { load.listByRoute(leader)[0].kill() },
	"forwarder-late":           func(load *producers, leader *voter) { load.listByRoute(leader)[0].egress.delay = lateLink.delay },
	"forwarders-paused": func(load *producers, leader *voter) {
		for _, v := range load.listByRoute(leader)[:2] {
			v.pauseFor(toleratedPause)
		}
	},
	"receiver-paused": func(load *producers, leader *voter) { load.listByRoute(leader)[3].pauseFor(toleratedPause) },
	"receivers-cut-from-forwarder": func(load *producers, leader *voter) {
		others := load.listByRoute(leader)
		for _, v := range others[2:] {
			load.network.cutBothWays(others[0].host, v.host)
		}
	},
	"gateway-late": func(load *producers, _ *voter) { load.gateways[0].egress.delay = 300 * time.Millisecond },
	"noisy-network": func(load *producers, _ *voter) {
		for _, current := range load.hosts {
			current.egress.linkConditions = noisyLink
		}
	},
}

// ListFaultNames returns the values of Experiment.FaultName, sorted.
func ListFaultNames() []string { return slices.Sorted(maps.Keys(namedFaults)) }

func (c *cluster) setVoterLinks(conditions linkConditions) {
	for _, v := range c.voters {
		v.egress.linkConditions = conditions
	}
}

func (c *cluster) getNextVoter(v *voter) *voter { return c.voters[(int(v.id)+1)%c.voterCount] }

// listByRoute returns the voters other than leader, first those to which it sends batches directly.
func (c *cluster) listByRoute(leader *voter) []*voter {
	others := slices.DeleteFunc(slices.Clone(c.voters), func(v *voter) bool { return v == leader })
	slices.SortStableFunc(others, func(a, b *voter) int {
		return int(leader.replica.GetForwarder(a.id) - leader.replica.GetForwarder(b.id))
	})
	return others
}

func (v *voter) pauseFor(duration time.Duration) {
	v.pause()
	v.cluster.schedule(duration, v.resume)
}

// getLeaderByteRate is what the leader sends with the largest batches: each append to each other voter, and its reply.
func (p *producers) getLeaderByteRate() int64 {
	const entryOverheadBytes = 30
	return int64(p.appendsPerSecond * ((p.voterCount-1)*(p.eventBytes+entryOverheadBytes) + headerBytes))
}

// getSaturatingInputCost keeps the leader busy all the time. Larger batches still let it take the load.
func (p *producers) getSaturatingInputCost() time.Duration {
	const inputsPerAppend = 4
	return time.Second / time.Duration(inputsPerAppend*p.appendsPerSecond)
}

// pauseCurrentLeader pauses whichever voter leads, every 2 s.
func (c *cluster) pauseCurrentLeader() {
	if leader := c.findLeader(); leader != nil {
		leader.pauseFor(toleratedPause)
	}
	c.schedule(2*time.Second, c.pauseCurrentLeader)
}

// delayCurrentLeader moves the fault with the leadership.
func (c *cluster) delayCurrentLeader() {
	if leader := c.findLeader(); leader != nil {
		for _, v := range c.voters {
			v.egress = link{}
		}
		leader.egress.linkConditions = lateLink
	}
	c.schedule(10*time.Millisecond, c.delayCurrentLeader)
}
