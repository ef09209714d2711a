package forward

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// relayDelayCheck finds a relay that answers pings, but has a slow path to the leader. When an append is
// overdue there, this member pings the leader, whose answer states the latency of appends. The relay is
// bypassed if neither that latency nor the ping's round trip explains the wait.
type relayDelayCheck struct {
	// pingedAt is clock.Never unless that answer is due.
	pingedAt clock.Instant
	// The leader has explained the wait of the appends that were sent before explainedUntil.
	explainedUntil clock.Instant
	// isRepeated is true for the second of two checks. A periodic announcement can pass for the answer to one ping.
	isRepeated bool
}

func (f *Forwarder[Token]) startDelayCheck(now clock.Instant) {
	if check := &f.relay.delayCheck; f.route.isDirect() && check.pingedAt == clock.Never && f.isRelayOverdue(now, 0) {
		check.pingedAt, check.isRepeated = now, false
		f.effects.Pings = append(f.effects.Pings, f.route.voter)
	}
}

// finishDelayCheck follows each statement of the credit on the route.
func (f *Forwarder[Token]) finishDelayCheck(now clock.Instant) {
	switch check := &f.relay.delayCheck; {
	case check.pingedAt == clock.Never:
	case !f.isRelayOverdue(check.pingedAt, now.Sub(check.pingedAt)):
		check.pingedAt, check.explainedUntil = clock.Never, now
	case check.isRepeated:
		f.bypassRelay(now)
	default:
		check.pingedAt, check.isRepeated = now, true
		f.effects.Pings = append(f.effects.Pings, f.route.voter)
	}
}

func (f *Forwarder[Token]) isRelayOverdue(checkedAt clock.Instant, roundTrip time.Duration) bool {
	timeout := max(f.relay.latency.GetTimeout(), minRelayDelay) + 2*(f.queue.Window.GetCredit().Latency+roundTrip)
	for _, sent := range f.sent.blocks {
		if checkedAt.Sub(max(sent.sentAt, f.routeStart.Add(relayRouteDelay))) < timeout {
			break
		}
		if sent.isRelayed && sent.sentAt >= f.relay.delayCheck.explainedUntil && sent.isInFlight() {
			return true
		}
	}
	return false
}

func (b *sentBlock[Token]) isInFlight() bool {
	for i := range b.transmissions {
		if b.transmissions[i].windowBytes > 0 {
			return true
		}
	}
	return false
}
