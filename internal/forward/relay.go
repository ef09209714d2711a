package forward

import (
	"time"

	"github.com/quorlog/quorlog/internal/clock"
)

// A relay is a gateway that merges the appends of other gateways into its own uplink, so that the
// leader handles fewer packets. It carries only first copies of appends. Who leads and what is
// committed is learned only from voters.
const (
	// The relay is pinged when it has been silent for relayPingDelay with copies unanswered, and is
	// bypassed if it then stays silent for relayPingTimeout. It answers pings itself, so a paused
	// leader causes no bypass.
	relayPingDelay   = 20 * time.Millisecond
	relayPingTimeout = 40 * time.Millisecond
	// A Tick that is late by relayTickTolerance shows that the answer may be waiting in the socket.
	relayTickTolerance = 10 * time.Millisecond
	// relayProbeInterval separates the pings of a bypassed relay.
	relayProbeInterval = 250 * time.Millisecond
	// relayRouteDelay is how much later than this member the relay may reach a leader.
	relayRouteDelay = 150 * time.Millisecond
)

// Pong is a relay's answer to a ping.
type Pong struct {
	// PingTime repeats the time in the ping, which is on the clock of the ping's sender.
	PingTime clock.Instant
	// HasRoute is true if the relay reaches a leader.
	HasRoute bool
}

// relayLink is the connection to a relay.
type relayLink struct {
	// name is empty while there is no connection.
	name string
	// isResponsive is true from a timely Pong until a bypass.
	isResponsive bool
	// pingAt and bypassAt are clock.Never unless scheduled.
	pingAt, bypassAt clock.Instant
	// isBypassPostponed limits each ping to one postponement. A member whose every Tick is late
	// would otherwise never bypass a paused relay.
	isBypassPostponed bool
	// routeLossAt is when the relay began to report no route, or clock.Never.
	routeLossAt clock.Instant
}

var noRelayLink = relayLink{pingAt: clock.Never, bypassAt: clock.Never, routeLossAt: clock.Never}

// SetRelay names the relay for new appends, or none if name is empty. The connection to any other
// relay is closed once its copies are answered.
func (f *Forwarder[Token]) SetRelay(name string) {
	f.relayName = name
	f.closeDrainedRelay()
}

// ConnectRelay reports a connection to the relay called name, which replaces any earlier one.
func (f *Forwarder[Token]) ConnectRelay(now clock.Instant, name string) {
	f.DisconnectRelay(now)
	f.relay.name, f.relay.pingAt = name, now
	f.closeDrainedRelay()
}

// DisconnectRelay reports that the connection to the relay has ended.
func (f *Forwarder[Token]) DisconnectRelay(now clock.Instant) {
	f.bypassRelay(now)
	f.relay = noRelayLink
}

func (f *Forwarder[Token]) closeDrainedRelay() {
	if f.relay.name != "" && f.relay.name != f.relayName && f.pending.relayedCount == 0 {
		f.relay, f.effects.ClosesRelay = noRelayLink, true
	}
}

// SubmitForGateway is Submit on a relay, for an append that gateway sent. That append takes no
// further relay, so routes cannot form a cycle when member lists differ.
func (f *Forwarder[Token]) SubmitForGateway(now clock.Instant, gateway string, request Request, token Token) {
	f.relayingUntil = now.Add(relayingDuration)
	request.Origin = Origin{Gateway: gateway, Attempt: request.ID.Attempt}
	f.admitAttempt(now, &attempt[Token]{operation: request.Operation, deadline: now.Add(request.Timeout), token: token})
}

// AnswerPing returns this member's answer, as a relay, to a ping that carries pingTime.
func (f *Forwarder[Token]) AnswerPing(pingTime clock.Instant) Pong {
	return Pong{PingTime: pingTime, HasRoute: f.route.exists() && !f.isClosed}
}

// ReceiveRelayReply is ReceiveReply for the relay. A relay can answer only the copies that it was
// sent, and its replies prove nothing else about the log. A receipt or a conflict without the
// leader's tag answers nothing, and causes a bypass.
func (f *Forwarder[Token]) ReceiveRelayReply(now clock.Instant, reply Reply) {
	if a := f.pending.byID[reply.ID.Attempt]; a != nil && a.wasRelayed && reply.ID.Number == 1 {
		f.handleRelayReply(now, a, reply)
	}
	f.recordRelayContact(now)
	f.closeDrainedRelay()
}

func (f *Forwarder[Token]) handleRelayReply(now clock.Instant, a *attempt[Token], reply Reply) {
	switch {
	case !f.authenticator.isAuthentic(a.id, a.operation.Append, reply.Outcome):
		// Without isRelayed, the attempt was already resent, and the connection may be closed.
		if a.isRelayed {
			f.bypassRelay(now)
		}
	case !a.markAnswered(1):
	case reply.Problem == nil:
		f.finishAttempt(a, Outcome{Receipt: reply.Receipt})
	default:
		f.pending.setRelayed(a, false)
		f.handleProblem(now, a, reply)
	}
}

// ReceivePong handles the relay's answer to a ping.
func (f *Forwarder[Token]) ReceivePong(now clock.Instant, pong Pong) {
	relay := &f.relay
	switch {
	case relay.name == "":
	case pong.HasRoute:
		// A relay whose round trip is near relayPingTimeout would be bypassed again and again.
		relay.isResponsive = relay.isResponsive || now.Sub(pong.PingTime) <= relayPingTimeout/2
		relay.routeLossAt = clock.Never
	case relay.isResponsive:
		relay.routeLossAt = min(relay.routeLossAt, now)
		f.pingAt = min(f.pingAt, now.Add(busyPingDelay))
		if f.route.isDirect() && f.router.findLink(f.route.voter).lastMessageAt > max(relay.routeLossAt, f.routeStart).Add(relayRouteDelay) {
			f.bypassRelay(now)
		}
	}
	f.recordRelayContact(now)
}

func (f *Forwarder[Token]) recordRelayContact(now clock.Instant) {
	if !f.relay.isResponsive {
		return
	}
	f.relay.pingAt, f.relay.bypassAt = clock.Never, clock.Never
	if f.pending.relayedCount > 0 {
		f.relay.pingAt = now.Add(relayPingDelay)
	}
}

func (f *Forwarder[Token]) canRelay(a *attempt[Token]) bool {
	return a.mayUseRelay && a.copyCount == 0 && f.relay.isResponsive && f.relay.name == f.relayName
}

func (f *Forwarder[Token]) sendToRelay(now clock.Instant, a *attempt[Token]) {
	f.effects.RelaySends = append(f.effects.RelaySends, f.buildRequest(now, a))
	a.wasRelayed = true
	f.pending.setRelayed(a, true)
	if f.relay.bypassAt == clock.Never {
		f.relay.pingAt = min(f.relay.pingAt, now.Add(relayPingDelay))
	}
}

func (f *Forwarder[Token]) tickRelay(now clock.Instant) {
	relay := &f.relay
	switch {
	case now >= relay.bypassAt && now.Sub(relay.bypassAt) >= relayTickTolerance && !relay.isBypassPostponed:
		relay.bypassAt, relay.isBypassPostponed = now.Add(relayTickTolerance), true
	case now >= relay.bypassAt:
		f.bypassRelay(now)
	case now >= relay.pingAt && relay.isResponsive:
		f.effects.PingsRelay, relay.pingAt, relay.bypassAt = true, clock.Never, now.Add(relayPingTimeout)
		relay.isBypassPostponed = false
	case now >= relay.pingAt:
		f.effects.PingsRelay, relay.pingAt = true, now.Add(relayProbeInterval)
	}
}

// bypassRelay resends the relayed attempts on the route. Their first copies stay unanswered, so a
// refusal of the second is not final.
func (f *Forwarder[Token]) bypassRelay(now clock.Instant) {
	f.relay.isResponsive, f.relay.pingAt, f.relay.bypassAt = false, now.Add(relayProbeInterval), clock.Never
	if f.pending.relayedCount == 0 {
		return
	}
	for _, a := range f.pending.listInOrder() {
		if a.isRelayed {
			f.pending.setRelayed(a, false)
			f.sendCopy(now, a)
		}
	}
}
