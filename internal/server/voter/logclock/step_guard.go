package logclock

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

// maxTrustedStep is the largest forward step of its wall clock that a single voter follows.
const maxTrustedStep = time.Minute

// StepGuard keeps a forward step of a single voter's wall clock out of the log, since no other clock can outvote it.
// The step may be a correction, so it is for the operator to accept, by a restart. The zero value is ready to use.
type StepGuard struct {
	// bootWallTime is the highest accepted wall time of the machine's boot. A step back and its correction are thus both followed.
	bootWallTime event.Timestamp
	hasReading   bool
}

// FilterReading returns wallTime, or the time without its step. uptime includes suspensions of the
// machine, and must be read after wallTime. logTime is the log's last timestamp.
func (g *StepGuard) FilterReading(wallTime event.Timestamp, uptime time.Duration, logTime event.Timestamp) event.Timestamp {
	expected := g.bootWallTime + event.Timestamp(uptime)
	// A clock that was far behind the log was wrong, so its step is a correction.
	if g.hasReading && subtract(wallTime, expected) > maxTrustedStep && subtract(logTime, expected) <= maxLogLead {
		return expected
	}
	if !g.hasReading || wallTime > expected {
		g.bootWallTime, g.hasReading = wallTime-event.Timestamp(uptime), true
	}
	return wallTime
}
