package sim

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

const (
	// wallClockOrigin is the correct wall clock at the start of a run.
	wallClockOrigin = 20 * 365 * 24 * time.Hour
	// wallClockStepFactor scales a drawn error of up to a minute to one of up to two years.
	wallClockStepFactor = 1 << 20
	// maxTimestampError allows for delayed readings, pauses and jumps of monotonic clocks.
	maxTimestampError = 5 * time.Minute
)

func (c *cluster) getCorrectWallTime() event.Timestamp {
	return event.Timestamp(c.now.Add(wallClockOrigin))
}

func (h *host) readWallClock() event.Timestamp {
	return h.cluster.getCorrectWallTime() + event.Timestamp(h.wallClockError)
}

// stepWallClock affects at most a minority of the voters in a run.
func (h *host) stepWallClock(wallClockError time.Duration) {
	c := h.cluster
	if !slices.ContainsFunc(c.voters, func(v *voter) bool { return v.host == h }) {
		return
	}
	if !slices.Contains(c.wrongClockNames, h.name) {
		if len(c.wrongClockNames) == c.getMajority()-1 {
			return
		}
		c.wrongClockNames = append(c.wrongClockNames, h.name)
	}
	c.tracef("the wall clock of %s is off by %s", h.name, wallClockError)
	h.wallClockError = wallClockError
}

// checkTimestamp takes a leader's selection. It has no lower bound, because a leader that lacks
// some readings cannot tell a clock that is behind from two that are ahead.
func (k *checker) checkTimestamp(leader *voter, timestamp event.Timestamp) {
	if difference := time.Duration(timestamp - leader.cluster.getCorrectWallTime()); difference > maxTimestampError {
		k.failf("%s selects a timestamp that is %s ahead", leader.name, difference)
	}
}
