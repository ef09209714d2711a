// Package slowgateway decides on the leader which gateways are much slower than their peers. Those
// stop being ready, because HTTP and Kafka clients cannot avoid them otherwise.
//
// The leader times a probe that each gateway echoes. A slow leader delays all echoes alike, and so
// accuses nobody. A gateway's peers are those of its zone, because a steady distance is no fault.
// The package does no I/O, starts no goroutine and reads no clock.
package slowgateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

const (
	// probeInterval is a little under two announcement intervals, so that every second announcement carries a probe.
	probeInterval = 1500 * time.Millisecond
	// A gateway with a score is probed sooner, at an interval that does not divide common periods of a pause.
	suspectProbeInterval = 310 * time.Millisecond
	// A round trip is slow if it exceeds the median by minExcess, and is slowFactor times as long.
	minExcess  = 100 * time.Millisecond
	slowFactor = 3
	// A slow round trip adds slowSampleScore, and any other subtracts 1. A gateway is slow from maxScore until 0.
	slowSampleScore = 3
	maxScore        = 4 * slowSampleScore
	// maxDistance is the longest steady round trip that counts as a distance without a zone.
	maxDistance = 250 * time.Millisecond
	// minSuspicionDuration lets every peer be probed again, in case the delay is common to all.
	minSuspicionDuration = 2500 * time.Millisecond
	medianLifetime       = 200 * time.Millisecond
	// After an overload, round trips are ignored for overloadHoldDuration. Busy connections hold a backlog, and idle ones none.
	overloadHoldDuration = 2 * time.Second

	// VerdictDuration is how long a gateway stays slow after the last Probe with IsSlow. A new leader
	// reaches its own verdict within that time.
	VerdictDuration = 6 * time.Second
)

// Probe is the leader's message to a gateway, which returns SentAt at once.
type Probe struct {
	SentAt clock.Instant
	// RoundTrip is the gateway's latest, and PeerRoundTrip the median of its zone. Both are 0 before the first echo.
	RoundTrip, PeerRoundTrip time.Duration
	IsSlow                   bool
}

// Gateway is a Detector's record of one connection.
type Gateway struct {
	// Zone may be empty. The driver sets it whenever it learns it.
	Zone string
	// probedAt is the time of the unanswered probe, or clock.Never.
	probedAt, nextProbeAt clock.Instant
	roundTrip             time.Duration
	// score is from 0 to maxScore. It has been positive since suspectedAt.
	score       int
	suspectedAt clock.Instant
	isSlow      bool
	// verdictEnd is when the last probe with IsSlow expires.
	verdictEnd clock.Instant
}

// Detector holds the gateways that are connected to one voter. The zero value has none. It is not
// safe for concurrent use.
//
// Invariant: a Probe has IsSlow only while at most half of the gateways of its zone have an unexpired verdict.
type Detector struct {
	gateways []*Gateway
	// zones is computed again at summaryEnd.
	zones       map[string]*zoneSummary
	summaryEnd  clock.Instant
	overloadEnd clock.Instant
}

// zoneSummary describes the gateways of one zone.
type zoneSummary struct {
	median                     time.Duration
	gatewayCount, verdictCount int
}

// AddGateway returns the record of a new connection.
func (d *Detector) AddGateway() *Gateway {
	added := &Gateway{probedAt: clock.Never}
	d.gateways = append(d.gateways, added)
	return added
}

// RemoveGateway ignores a record that it does not hold.
func (d *Detector) RemoveGateway(removed *Gateway) {
	d.gateways = slices.DeleteFunc(d.gateways, func(g *Gateway) bool { return g == removed })
	d.summaryEnd = 0
}

// ForgetSamples is called when the voter begins to lead.
func (d *Detector) ForgetSamples() {
	for _, g := range d.gateways {
		*g = Gateway{Zone: g.Zone, probedAt: clock.Never}
	}
	d.summaryEnd = 0
}

// ObserveOverload records that the leader has a backlog of appends.
func (d *Detector) ObserveOverload(now clock.Instant) { d.overloadEnd = now.Add(overloadHoldDuration) }

// TakeProbe returns the probe to send to g, if one is due. A gateway that is not suspected gets one
// only if isAnnouncing is set, so that it shares the packet of an announcement.
func (d *Detector) TakeProbe(now clock.Instant, g *Gateway, isAnnouncing bool) (probe Probe, isDue bool) {
	if g.probedAt != clock.Never || now < g.nextProbeAt || g.score == 0 && !isAnnouncing {
		return Probe{}, false
	}
	zone := d.summarizeZone(now, g.Zone)
	g.probedAt = now
	probe = Probe{SentAt: now, RoundTrip: g.roundTrip, PeerRoundTrip: zone.median}
	verdictCount := zone.verdictCount
	if now >= g.verdictEnd {
		verdictCount++
	}
	if probe.IsSlow = g.isSlow && 2*verdictCount <= zone.gatewayCount; probe.IsSlow {
		zone.verdictCount, g.verdictEnd = verdictCount, now.Add(g.roundTrip+VerdictDuration)
	}
	return probe, true
}

// ObserveEcho ignores an echo unless sentAt is that of g's unanswered probe.
func (d *Detector) ObserveEcho(now clock.Instant, g *Gateway, sentAt clock.Instant) {
	if sentAt != g.probedAt || sentAt == clock.Never {
		return
	}
	g.probedAt, g.roundTrip = clock.Never, now.Sub(sentAt)
	zone := d.summarizeZone(now, g.Zone)
	switch {
	case now < d.overloadEnd:
	case g.roundTrip > max(zone.median+minExcess, slowFactor*zone.median):
		if g.score == 0 {
			g.suspectedAt = sentAt
		}
		g.score = min(g.score+slowSampleScore, maxScore)
		g.isSlow = g.isSlow || g.score == maxScore && now.Sub(g.suspectedAt) >= minSuspicionDuration
	default:
		g.score = max(g.score-1, 0)
		g.isSlow = g.isSlow && g.score > 0
	}
	if g.nextProbeAt = sentAt.Add(probeInterval); g.score > 0 {
		g.nextProbeAt = now.Add(suspectProbeInterval)
	}
}

// summarizeZone takes the zone of one of d.gateways.
func (d *Detector) summarizeZone(now clock.Instant, zone string) *zoneSummary {
	if now >= d.summaryEnd || d.zones[zone] == nil {
		d.refreshSummaries(now)
	}
	return cmp.Or(d.zones[zone], &zoneSummary{})
}

// refreshSummaries counts an unanswered probe with its age. Of two middle values it takes the lower.
func (d *Detector) refreshSummaries(now clock.Instant) {
	d.zones, d.summaryEnd = map[string]*zoneSummary{}, now.Add(medianLifetime)
	roundTripsByZone := map[string][]time.Duration{}
	for _, g := range d.gateways {
		if d.zones[g.Zone] == nil {
			d.zones[g.Zone] = &zoneSummary{}
		}
		zone := d.zones[g.Zone]
		if roundTrip := max(g.roundTrip, now.Sub(min(g.probedAt, now))); roundTrip > 0 {
			roundTripsByZone[g.Zone] = append(roundTripsByZone[g.Zone], roundTrip)
		}
		if zone.gatewayCount++; now < g.verdictEnd {
			zone.verdictCount++
		}
	}
	for zone, roundTrips := range roundTripsByZone {
		slices.Sort(roundTrips)
		d.zones[zone].median = roundTrips[(len(roundTrips)-1)/2]
	}
}
