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
}

// ObserveProbe records a probe of the current leader.
func (v *HealthStatus) ObserveProbe(now clock.Instant, probe Probe) {
	if v.Latest = probe; !probe.IsSlow {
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
