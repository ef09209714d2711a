package forward

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
)

// SelectStandbyRelay is SelectRelay while the leader is not busy. A sudden peak fills the leader's
// queues before it can tell hundreds of gateways, so each keeps a connection to its relay and
// decides by its own rate. A false positive costs one round trip; see journal/decisions/relay-topology.md.
func SelectStandbyRelay(self string, gateways, zonePeers []service.Endpoint, avoidedNames ...string) service.Endpoint {
	if len(gateways) <= maxRelayCount {
		return service.Endpoint{}
	}
	return SelectRelay(self, gateways, zonePeers, avoidedNames...)
}

// GetStandbyInterval returns the time between the appends of each of gatewayCount gateways that
// would make the leader busy.
func GetStandbyInterval(gatewayCount int) time.Duration {
	return time.Duration(gatewayCount) * time.Second / busyReadsPerSecond
}

// SetStandbyInterval restricts the relay to appends that follow the previous one within interval.
// An interval of 0 removes the restriction.
func (f *Forwarder[Token]) SetStandbyInterval(interval time.Duration) { f.standby.interval = interval }

// standbyFilter selects the appends that take a standby relay.
type standbyFilter struct {
	interval   time.Duration
	admitUntil clock.Instant
}

func (s *standbyFilter) admitAppend(now clock.Instant) bool {
	isAdmitted := s.interval == 0 || now < s.admitUntil
	s.admitUntil = now.Add(s.interval)
	return isAdmitted
}
