package admission

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// pathEstimate finds the round trip to the leader without a queue.
//
// It can rise, but a queue of other members looks the same. Members that took each other's queue for the
// path would lengthen it in turn, so a rise needs evidence, and counts only until a lower sample.
type pathEstimate struct {
	lowestTransit time.Duration
	// risenTransit is 0, or the lowest sample since the rise at risenAt.
	risenTransit time.Duration
	risenAt      clock.Instant

	previousTransit time.Duration
	previousBytes   int
	// lateRoundCount counts the last rounds that were late although the member had almost nothing in flight.
	lateRoundCount int
}

// observeTransit returns the round trip without a queue, which is at most transit.
func (p *pathEstimate) observeTransit(now clock.Instant, flight Flight, transit time.Duration, startsRound bool) time.Duration {
	isLate := transit-max(p.lowestTransit, p.risenTransit) > targetDelay
	if !isLate || flight.ByteCount > 4*linkShareBytes || transit < p.previousTransit*7/8 {
		p.lateRoundCount = 0
	} else if startsRound && transit > p.lowestTransit+6*targetDelay {
		p.lateRoundCount++
	}
	hasStepped := isStep(p.previousTransit, transit) && p.previousBytes > 0 && flight.ByteCount <= p.previousBytes+linkShareBytes
	switch {
	case isLate && (hasStepped || p.lateRoundCount == probeRoundCount):
		p.risenTransit, p.risenAt, p.lateRoundCount = transit, now, 0
	case flight.ByteCount <= linkShareBytes/2:
		p.risenTransit = transit // A member with a backlog would have more in flight.
	default:
		p.risenTransit = min(p.risenTransit, transit)
	}
	p.lowestTransit, p.previousTransit, p.previousBytes = min(p.lowestTransit, transit), transit, flight.ByteCount
	return max(p.lowestTransit, p.risenTransit)
}
