package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

// relayMeasurement is what the producers of a gateway behind a relay saw.
type relayMeasurement struct {
	Measurement
	service.RelayStatistics
}

// measureRelayFault offers one relayed gateway its share of the peak load, for 2 s before startFault and 5 s after it.
func measureRelayFault(t *testing.T, seed uint64, startFault func(relay *uplink, leader *voter)) (measured relayMeasurement) {
	c := newCluster(rand.New(rand.NewPCG(seed, 0)), getExperimentSettings(), nil)
	err := c.runChecked(func() {
		c.network.networkConditions = networkConditions{maxDelay: 500 * time.Microsecond, isOrdered: true}
		c.startAll()
		gateway, relay := c.gateways[0], c.gateways[1]
		gateway.relay, gateway.isRelayNeeded = relay, true
		c.runFor(2*time.Second + c.drawDuration(0, time.Second))
		onset := c.now.Add(2 * time.Second)
		load := &producers{cluster: c, random: rand.New(rand.NewPCG(seed, 1)), appendsPerSecond: 120, endAt: onset.Add(5 * time.Second)}
		c.gateways = c.gateways[:1] // The load spreads over these.
		load.startAppend()
		c.runFor(onset.Sub(c.now))
		startFault(relay, c.findLeader())
		c.runFor(6 * time.Second)
		measured.RelayStatistics = gateway.forwarder.GetRelayStatistics()
		if measured.Measurement = load.summarizeWaits(onset); load.pendingCount > 0 {
			c.checker.failf("%d appends are unacknowledged", load.pendingCount)
		}
	})
	if err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
	return measured
}

func TestFaultOfARelayDelaysItsUsersBriefly(t *testing.T) {
	const delay = 300 * time.Millisecond
	for name, startFault := range map[string]func(*uplink, *voter){
		"paused":   func(relay *uplink, _ *voter) { relay.pause() },
		"vanishes": func(relay *uplink, _ *voter) { relay.cluster.network.isolateHosts(relay.host) },
		"late":     func(relay *uplink, _ *voter) { relay.egress.delay = delay },
		"gradually late": func(relay *uplink, _ *voter) {
			for step := range 100 {
				relay.cluster.schedule(time.Duration(step)*20*time.Millisecond, func() { relay.egress.delay = time.Duration(step) * delay / 100 })
			}
		},
		"late to the leader": func(relay *uplink, leader *voter) {
			relay.cluster.network.links[relay.index][leader.index].delay = delay
		},
		"late from the leader": func(relay *uplink, leader *voter) {
			relay.cluster.network.links[leader.index][relay.index].delay = delay
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var worstWait time.Duration
			for seed := range uint64(10) {
				worstWait = max(worstWait, measureRelayFault(t, seed, startFault).WorstWait)
			}
			if t.Logf("the worst wait is %v", worstWait); worstWait > 200*time.Millisecond {
				t.Error("expected at most 200 ms")
			}
		})
	}
}

func TestFaultOfTheLeaderCausesNoBypass(t *testing.T) {
	for name, startFault := range map[string]func(*uplink, *voter){
		"late":     func(_ *uplink, leader *voter) { leader.egress.linkConditions = lateLink },
		"half CPU": func(_ *uplink, leader *voter) { leader.setCPU(halfCPU) },
		"killed":   func(_ *uplink, leader *voter) { leader.kill() },
		"vanishes": func(_ *uplink, leader *voter) { leader.cluster.network.isolateHosts(leader.host) },
		"paused": func(_ *uplink, leader *voter) {
			leader.pause()
			leader.cluster.schedule(toleratedPause, leader.resume)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(10) {
				if measured := measureRelayFault(t, seed, startFault); measured.BypassCount > 0 {
					t.Errorf("seed %d: %d bypasses, expected none", seed, measured.BypassCount)
				}
			}
		})
	}
}
