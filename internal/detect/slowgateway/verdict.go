package slowgateway

import (
	"fmt"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// HealthStatus is a gateway's own record of the leaders' probes. The zero value is not slow.
type HealthStatus struct {
	// Latest is the last probe of a leader.
	Latest Probe
	// evidence describes the probe that began the verdict, which lasts until end.
	evidence string
	end      clock.Instant
	// minRoundTrip is the shortest round trip to leader, or 0 before the first.
	leader       string
	minRoundTrip time.Duration
	// score is like that of a Gateway, but compares the round trips with minRoundTrip. isDegraded is true from maxScore until 0.
	score      int
	isDegraded bool
}

// ObserveLeader precedes ObserveProbe. A new leader may be at another distance, which a slow gateway cannot measure.
func (v *HealthStatus) ObserveLeader(now clock.Instant, leader string) {
	if leader != v.leader && now >= v.end {
		*v = HealthStatus{leader: leader}
	}
}

// recordRoundTrip tells a distance from a fault. Without zones the leader cannot, and its verdicts would
// leave the load balancer of a distant region without a gateway.
func (v *HealthStatus) recordRoundTrip(roundTrip time.Duration) {
	if v.minRoundTrip == 0 || roundTrip < v.minRoundTrip {
		v.minRoundTrip = roundTrip
	}
	if v.minRoundTrip > maxDistance || roundTrip > v.minRoundTrip+minExcess {
		v.score = min(v.score+slowSampleScore, maxScore)
	} else {
		v.score = max(v.score-1, 0)
	}
	v.isDegraded = v.score == maxScore || v.isDegraded && v.score > 0
}

// ObserveProbe records a probe of the current leader. Unless the gateway has a zone, the verdict applies only if the round trips are no steady distance.
func (v *HealthStatus) ObserveProbe(now clock.Instant, probe Probe, hasZone bool) {
	if v.Latest = probe; probe.RoundTrip > 0 {
		v.recordRoundTrip(probe.RoundTrip)
	}
	if !probe.IsSlow || !hasZone && !v.isDegraded {
		return
	}
	if now >= v.end {
		v.evidence = fmt.Sprintf("its round trip to the leader took %v, and the median gateway's %v",
			probe.RoundTrip.Round(time.Millisecond), probe.PeerRoundTrip.Round(100*time.Microsecond))
	}
	v.end = now.Add(VerdictDuration)
}

// GetEvidence returns "" unless the gateway is slow. It is constant while a verdict lasts.
func (v *HealthStatus) GetEvidence(now clock.Instant) string {
	if now >= v.end {
		return ""
	}
	return v.evidence
}
