package slowleader

import (
	"math"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// rate is an exponential moving average of an amount for each second.
type rate struct{ perSecond float64 }

func (r *rate) addAmount(amount float64) { r.perSecond += amount / loadTimeConstant.Seconds() }

func (r *rate) decayOver(elapsed time.Duration) {
	r.perSecond *= math.Exp(-elapsed.Seconds() / loadTimeConstant.Seconds())
}

// load is the work of a leader, which would move to its successor.
type load struct {
	// committedBytes is the total that a leader has sent of the committed batches, as a mean over the other voters.
	committedBytes uint64
	// utilization is the used share of the process's cores.
	utilization rate
	// The lateness of ticks is busy as far as the process used a core meanwhile, and otherwise idle.
	busyLateness, idleLateness rate
	isOverloaded               bool
}

// recordTick adds a tick that follows the previous one after elapsed.
func (l *load) recordTick(elapsed time.Duration, usage CPUUsage) {
	for _, average := range []*rate{&l.utilization, &l.busyLateness, &l.idleLateness} {
		average.decayOver(elapsed)
	}
	l.isOverloaded = usage.IsOverloaded
	lateness := max(0, elapsed-raft.TickInterval)
	busyLateness := min(lateness, usage.Duration)
	l.utilization.addAmount(usage.Duration.Seconds() / float64(max(1, usage.CoreCount)))
	l.busyLateness.addAmount(busyLateness.Seconds())
	l.idleLateness.addAmount((lateness - busyLateness).Seconds())
}

// isCPUBound reports whether the process's own work explains the cause of its slowness.
// An overloaded leader uses all the CPU time that it gets, which is less than its cores if other processes share them.
func (l *load) isCPUBound(cause service.SlowCause) bool {
	if cause == service.SlowDelay && l.isOverloaded && l.utilization.perSecond >= maxOverloadUtilization {
		return true
	}
	return l.utilization.perSecond >= maxUtilization || l.busyLateness.perSecond >= max(maxBusyLateness, l.idleLateness.perSecond)
}

// CPUUsage is what the voter's process has used since the previous tick.
type CPUUsage struct {
	Duration time.Duration
	// CoreCount is how many cores it may use at once.
	CoreCount int
	// IsOverloaded is true while it leads and limits the credit of its members.
	IsOverloaded bool
}
