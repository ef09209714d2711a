package forward

import (
	"time"

	"github.com/quorlog/quorlog/internal/clock"
)

// MinStandbyGatewayCount is the number of gateways from which a sudden peak fills the leader's queues
// before it can tell them. Each then keeps a connection to its relay, and decides by its own rate.
const MinStandbyGatewayCount = 25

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
