package forward

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/phi"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/write/block"
)

// A relay is a gateway that merges the appends of other gateways into its own uplink, so that the
// leader handles fewer packets. It carries only first copies of appends. Who leads and what is
// committed is learned only from voters.

// Pong is a relay's answer to a ping.
type Pong struct {
	// PingTime repeats the time in the ping, which is on the clock of the ping's sender.
	PingTime clock.Instant
	// HasRoute is true if the relay has a connection to the leader itself.
	HasRoute bool
}

// relayConn is the connection to a relay.
type relayConn struct {
	// name is empty while there is no connection.
	name string
	// isResponsive is true from a timely Pong until a bypass.
	isResponsive bool
	// latency is fitted to the receipts that the relay passes on, and roundTrip to its pongs.
	latency, roundTrip phi.Model
	previousRoundTrip  time.Duration
	// pingAt and bypassAt are clock.Never unless scheduled. bypassAt belongs to the ping of pingedAt.
	pingAt, bypassAt, pingedAt clock.Instant
	// contactAt is the time of the last pong or timely reply.
	contactAt clock.Instant
	// isBypassPostponed limits each ping to one postponement. A member whose every Tick is late
	// would otherwise never bypass a paused relay.
	isBypassPostponed bool
	// The latest bypass lasts until bypassEnd at least, which is bypassDuration after its start.
	bypassEnd      clock.Instant
	bypassDuration time.Duration
	// routeLossAt is when the relay began to report no route, or clock.Never.
	routeLossAt clock.Instant
	delayCheck  relayDelayCheck
}

var noRelayConn = relayConn{
	latency: phi.NewModel(relayLatencyBounds), roundTrip: phi.NewModel(relayRoundTripBounds),
	pingAt: clock.Never, bypassAt: clock.Never, routeLossAt: clock.Never, delayCheck: relayDelayCheck{pingedAt: clock.Never},
}

// observeLateReply postpones what is scheduled for a responsive relay.
func (r *relayConn) observeLateReply(now clock.Instant) {
	if r.bypassAt != clock.Never {
		r.bypassAt = max(r.bypassAt, min(now.Add(r.roundTrip.GetTimeout()), r.pingedAt.Add(lateReplyTimeout)))
	} else if r.isResponsive && r.pingAt != clock.Never {
		r.pingAt = max(r.pingAt, min(now.Add(relayPingDelay), r.contactAt.Add(lateReplyTimeout)))
	}
}

func (r *relayConn) getDeadline() clock.Instant {
	return min(r.pingAt, r.bypassAt)
}

// SetRelay names the relay for new appends, or none if name is empty. The connection to any other
// relay is closed once its copies are answered.
func (f *Forwarder[Token]) SetRelay(name string) {
	f.relayName = name
	f.closeDrainedRelay()
}

// IsRelayUsable reports whether new appends may take the relay that SetRelay named.
func (f *Forwarder[Token]) IsRelayUsable() bool {
	return f.relay.isResponsive && f.relay.name == f.relayName
}

// GetRelayStatistics returns the counts since New.
func (f *Forwarder[Token]) GetRelayStatistics() service.RelayStatistics { return f.relayStatistics }

// ConnectRelay reports a connection to the relay called name, which replaces any earlier one.
func (f *Forwarder[Token]) ConnectRelay(now clock.Instant, name string) {
	f.DisconnectRelay(now)
	f.relay.name, f.relay.pingAt = name, now
	f.closeDrainedRelay()
}

// DisconnectRelay reports that the connection to the relay has ended.
func (f *Forwarder[Token]) DisconnectRelay(now clock.Instant) {
	f.bypassRelay(now)
	f.relay = noRelayConn
}

func (f *Forwarder[Token]) closeDrainedRelay() {
	if f.relay.name != "" && f.relay.name != f.relayName && f.pending.relayedCount == 0 {
		f.relay, f.effects.ClosesRelay = noRelayConn, true
	}
}

// AnswerPing returns this member's answer, as a relay, to a ping that carries pingTime.
func (f *Forwarder[Token]) AnswerPing(pingTime clock.Instant) Pong {
	return Pong{PingTime: pingTime, HasRoute: f.route.isDirect() && !f.isClosed}
}

// ReceiveRelayReply is ReceiveBlockReply for the relay. A relay can answer only the copies that it was
// sent, and its replies prove nothing else about the log. A receipt or a conflict without the
// leader's tag answers nothing, and causes a bypass.
func (f *Forwarder[Token]) ReceiveRelayReply(now clock.Instant, reply *block.Reply) {
	timeout := min(f.relay.latency.GetTimeout(), lateReplyTimeout)
	latency, isFirstAnswer := f.applyReply(now, reply, true)
	if isFirstAnswer {
		f.relay.latency.Observe(latency)
	}
	if isFirstAnswer && latency < timeout {
		f.recordRelayContact(now)
	} else {
		f.relay.observeLateReply(now)
	}
	f.closeDrainedRelay()
}

// isAuthentic reports whether the relay's run may answer parts, which are its transmissions.
func (f *Forwarder[Token]) isAuthentic(run *block.Run, parts []runPart[Token]) bool {
	f.fingerprints = f.fingerprints[:0]
	for _, part := range parts {
		for i := range part.transmissions {
			f.fingerprints = append(f.fingerprints, part.transmissions[i].fingerprint)
		}
	}
	return f.authenticator.IsAuthentic(run, f.fingerprints)
}

// ReceivePong handles the relay's answer to a ping.
func (f *Forwarder[Token]) ReceivePong(now clock.Instant, pong Pong) {
	relay, roundTrip := &f.relay, now.Sub(pong.PingTime)
	if relay.name == "" {
		return
	}
	// A relay whose round trip is near its timeout would be bypassed again and again.
	isNear := roundTrip <= min(max(negligibleRoundTrip, f.smoothedLatency), maxRelayRoundTrip)
	if relay.isResponsive || isNear {
		relay.roundTrip.Observe(roundTrip)
	}
	// The timeouts would follow a delay that grows gradually.
	isFar := min(roundTrip, relay.previousRoundTrip) > maxRelayRoundTrip+f.getRelaySlack()
	switch relay.previousRoundTrip = roundTrip; {
	case isFar && relay.isResponsive:
		f.bypassRelay(now)
	case pong.HasRoute:
		relay.isResponsive = relay.isResponsive || isNear && now >= relay.bypassEnd
		relay.routeLossAt = clock.Never
		f.startDelayCheck(now)
	case relay.isResponsive:
		relay.routeLossAt = min(relay.routeLossAt, now)
		f.pingAt = min(f.pingAt, now.Add(busyPingDelay))
		if f.route.exists() && f.router.findConn(f.route.voter).lastMessageAt > max(relay.routeLossAt, f.routeStart).Add(relayRouteDelay) {
			f.bypassRelay(now)
		}
	}
	f.recordRelayContact(now)
}

// getRelaySlack returns how much later a relay may answer while the leader has a backlog. A bypass would then save
// no time, and give the leader a second copy of all that is in flight.
func (f *Forwarder[Token]) getRelaySlack() time.Duration {
	return min(max(f.queue.Window.GetCredit().Latency-backlogLatency, 0), maxRelaySlack)
}

func (f *Forwarder[Token]) recordRelayContact(now clock.Instant) {
	if !f.relay.isResponsive {
		return
	}
	f.relay.contactAt, f.relay.pingAt, f.relay.bypassAt = now, clock.Never, clock.Never
	if f.pending.relayedCount > 0 {
		f.relay.pingAt = now.Add(relayPingDelay)
	}
}

func (f *Forwarder[Token]) canRelay(a *attempt[Token]) bool {
	return a.mayUseRelay && a.copyCount == 0 && f.IsRelayUsable()
}

func (f *Forwarder[Token]) tickRelay(now clock.Instant) {
	relay := &f.relay
	switch {
	case clock.MeasurePause(now, relay.bypassAt) > 0 && !relay.isBypassPostponed:
		relay.bypassAt, relay.isBypassPostponed = now.Add(relayRoundTripBounds.MinTimeout), true
	case now >= relay.bypassAt:
		f.bypassRelay(now)
	case now >= relay.pingAt && relay.isResponsive:
		f.effects.PingsRelay, relay.pingAt, relay.bypassAt = true, clock.Never, now.Add(relay.roundTrip.GetTimeout()+f.getRelaySlack())
		relay.pingedAt, relay.isBypassPostponed = now, false
	case now >= relay.pingAt:
		f.effects.PingsRelay, relay.pingAt = true, now.Add(relayProbeInterval)
	}
}

// bypassRelay resends the relayed attempts on the route. Their first copies stay unanswered, so a
// refusal of the second is not final.
func (f *Forwarder[Token]) bypassRelay(now clock.Instant) {
	relay := &f.relay
	if relay.isResponsive {
		f.relayStatistics.BypassCount++
	}
	if now.Sub(relay.bypassEnd) > bypassBackoff.Max {
		relay.bypassDuration = 0
	}
	relay.bypassDuration = bypassBackoff.GetDelay(relay.bypassDuration)
	relay.bypassEnd = now.Add(relay.bypassDuration)
	relay.isResponsive, relay.pingAt, relay.bypassAt, relay.delayCheck = false, relay.bypassEnd, clock.Never, noRelayConn.delayCheck
	f.releaseRelayBlocks()
	if f.pending.relayedCount == 0 {
		return
	}
	for a := range f.pending.all.IterateElements {
		if a.isRelayed {
			f.pending.setRelayed(a, false)
			f.resendAttempt(now, a)
		}
	}
}
