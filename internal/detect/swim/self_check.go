package swim

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// Each member measures itself with its random probes and its timer, and compares the result with the
// median of its subjects, whose heartbeats carry theirs. Its probes go to random peers, so neither
// one bad link nor another member's fault makes it report itself, and a fault that all share is no
// impairment. Only round trips within its own zone count, because a steady distance is none either.
// See journal/decisions/gossip-impairments.md.

// measurements is what a heartbeat tells about its sender, in its target, which version 1 ignores:
//
//	round trip in microseconds uvarint | lost heartbeats per 1,000 uvarint | late ticks uvarint
type measurements struct {
	roundTripMicroseconds, lostHeartbeatsPerMille, lateTickCount uint64
}

func (m measurements) encode() string {
	var encoder wire.Encoder
	encoder.PutUvarint(m.roundTripMicroseconds)
	encoder.PutUvarint(m.lostHeartbeatsPerMille)
	encoder.PutUvarint(m.lateTickCount)
	return string(encoder.Buffer)
}

// decodeMeasurements ignores trailing bytes, which a later release may add.
func decodeMeasurements(encoded string) (decoded measurements, isValid bool) {
	decoder := wire.NewDecoder([]byte(encoded))
	decoded = measurements{min(decoder.ReadUvarint(), uint64(time.Minute/time.Microsecond)), min(decoder.ReadUvarint(), 1000), min(decoder.ReadUvarint(), tickWindow)}
	return decoded, decoder.Err() == nil
}

// selfCheck holds this node's samples. The newest is first, or the lowest bit.
type selfCheck struct {
	roundTrips [roundTripWindow]time.Duration
	lostPings  uint64
	lateTicks  uint8
	// heartbeatLoss is the recent share of the subjects' heartbeats that did not arrive. With five
	// samples a second, it shows a loss in the whole network sooner than pings do.
	heartbeatLoss float64
	// lateTickStreak and lossyTickStreak count the consecutive ticks that found the impairment.
	lateTickStreak, lossyTickStreak int
}

func (c *selfCheck) observeRoundTrip(roundTrip time.Duration) {
	copy(c.roundTrips[1:], c.roundTrips[:])
	c.roundTrips[0] = roundTrip
}

func (c *selfCheck) observeAnsweredPing() { c.lostPings <<= 1 }

func (c *selfCheck) observeLostPing() { c.lostPings = c.lostPings<<1 | 1 }

func (c *selfCheck) observeTick(isLate bool) {
	if c.lateTicks <<= 1; isLate {
		c.lateTicks |= 1
	}
}

// observeHeartbeat follows a heartbeat that came after lostCount lost ones.
func (c *selfCheck) observeHeartbeat(lostCount int) {
	c.heartbeatLoss += (float64(lostCount) - float64(lostCount+1)*c.heartbeatLoss) / lossWindow
}

// getRoundTrip returns the lower median.
func (c *selfCheck) getRoundTrip() time.Duration {
	sorted := c.roundTrips
	slices.Sort(sorted[:])
	return sorted[(roundTripWindow-1)/2]
}

// getMeasurements includes the latest round trip, so that peers learn early of a delay that all share.
func (c *selfCheck) getMeasurements() measurements {
	return measurements{uint64(max(c.getRoundTrip(), c.roundTrips[0]) / time.Microsecond), uint64(1000 * c.heartbeatLoss), uint64(bits.OnesCount8(c.lateTicks))}
}

// getPeerMedian returns false if no subject has sent measurements.
func (n *Node) getPeerMedian(getValue func(measurements) uint64) (uint64, bool) {
	values := make([]uint64, 0, ringCount*ringWindow)
	for _, s := range n.subjects {
		if s.hasMeasurements {
			values = append(values, getValue(s.measurements))
		}
	}
	if slices.Sort(values); len(values) == 0 {
		return 0, false
	}
	return values[len(values)/2], true
}

// runSelfCheck updates this node's reports about itself, and returns true if it needs more samples.
func (n *Node) runSelfCheck() (needsSamples bool) {
	peerLateTicks, hasPeers := n.getPeerMedian(func(m measurements) uint64 { return m.lateTickCount })
	peerMicroseconds, _ := n.getPeerMedian(func(m measurements) uint64 { return m.roundTripMicroseconds })
	peerPerMille, _ := n.getPeerMedian(func(m measurements) uint64 { return m.lostHeartbeatsPerMille })
	c := &n.selfCheck
	// A ping and its ack can each be lost.
	peerRoundTrip, peerLoss := time.Duration(peerMicroseconds)*time.Microsecond, float64(2*peerPerMille)/1000
	lateTickCount, roundTrip, lostCount := bits.OnesCount8(c.lateTicks), c.getRoundTrip(), bits.OnesCount64(c.lostPings)
	maxRoundTrip := peerFactor*peerRoundTrip + roundTripMargin

	isStarved := hasPeers && n.exceedsLimit(service.ImpairmentStarved, float64(lateTickCount), float64(peerFactor*peerLateTicks+lateTickMargin))
	isLate := hasPeers && !isStarved && n.exceedsLimit(service.ImpairmentLate, float64(roundTrip), float64(maxRoundTrip))
	isLossy := hasPeers && n.exceedsLimit(service.ImpairmentLossy, float64(lostCount)/lossWindow, peerFactor*peerLoss+lossMargin)
	n.updateOwnReport(service.ImpairmentStarved, isStarved, func() string {
		return fmt.Sprintf("paused at %d of its last %d heartbeats, its peers at %d", lateTickCount, tickWindow, peerLateTicks)
	})
	n.updateOwnReport(service.ImpairmentLate, extendStreak(&c.lateTickStreak, isLate), func() string {
		return fmt.Sprintf("round trips take %.1f ms, its peers' %.1f ms", 1000*roundTrip.Seconds(), 1000*peerRoundTrip.Seconds())
	})
	n.updateOwnReport(service.ImpairmentLossy, extendStreak(&c.lossyTickStreak, isLossy), func() string {
		return fmt.Sprintf("lost %d of its last %d pings, its peers about %.0f%%", lostCount, lossWindow, 100*peerLoss)
	})
	hasRecentLoss := bits.TrailingZeros64(c.lostPings) < lossFollowUpCount && peerLoss < maxQuietLoss
	return hasPeers && !isStarved && (isLate || isLossy || hasRecentLoss || c.roundTrips[0] > maxRoundTrip)
}

// exceedsLimit halves the limit of an impairment that is reported, so that the report does not flap.
func (n *Node) exceedsLimit(cause service.ImpairmentCause, value, limit float64) bool {
	if n.hasImpairment(n.self, cause) {
		limit /= 2
	}
	return value > limit
}

// extendStreak reports whether isPresent has been true for confirmationTicks consecutive calls.
func extendStreak(streak *int, isPresent bool) bool {
	if *streak++; !isPresent {
		*streak = 0
	}
	return *streak >= confirmationTicks
}

func (n *Node) updateOwnReport(cause service.ImpairmentCause, isPresent bool, formatEvidence func() string) {
	evidence := ""
	if isPresent {
		evidence = formatEvidence()
	}
	n.ReportImpairment(n.now, n.self.Name, cause, evidence)
}
