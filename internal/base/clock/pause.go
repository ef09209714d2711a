package clock

import "time"

// pauseThreshold exceeds the lateness of a timer on a busy machine.
const pauseThreshold = 50 * time.Millisecond

// MeasurePause returns how long this process did not run, given a timer that was due at dueAt and
// fires at now, or 0 if it is only ordinarily late. Messages may have waited in its sockets
// meanwhile, so a peer's silence during that time proves nothing.
func MeasurePause(now, dueAt Instant) time.Duration {
	if lateness := now.Sub(dueAt); dueAt != Never && lateness >= pauseThreshold {
		return lateness
	}
	return 0
}
