package ci

import (
	"time"

	"github.com/prometheus/procfs"
)

const (
	// stealWindow is the least time over which the hypervisor's share of the CPUs is measured.
	stealWindow = 20 * time.Second
	// minComparedCPUTime keeps the first few jobs from deciding the ratio of CPU times.
	minComparedCPUTime = 10 * time.Minute
	// maxSlowdown bounds the duration of a run.
	maxSlowdown = 2
)

// cpuTimes has the seconds since the boot in which the machine's CPUs computed, and in which they waited for the hypervisor.
type cpuTimes struct{ busy, steal float64 }

// readCPUTimes returns zeros if /proc/stat is unreadable, which NewRunner's use of /proc has made unlikely.
func readCPUTimes() cpuTimes {
	proc, _ := procfs.NewDefaultFS()
	stat, _ := proc.Stat()
	total := stat.CPUTotal
	return cpuTimes{busy: total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ, steal: total.Steal}
}

// slowdownMeter compares this machine with the one that recorded the costs.
type slowdownMeter struct {
	recordedCPUTime, measuredCPUTime time.Duration
	windowStartTime                  time.Time
	windowStart                      cpuTimes
	// stealRatio is the time waited for the hypervisor for each second of computing, in the last complete window.
	stealRatio float64
}

func (m *slowdownMeter) recordJob(recorded, measured Cost) {
	if recorded != defaultCost {
		m.recordedCPUTime += recorded.CPUTime
		m.measuredCPUTime += measured.CPUTime
	}
}

func (m *slowdownMeter) recordCPUTimes(now time.Time, times cpuTimes) {
	if now.Sub(m.windowStartTime) < stealWindow {
		return
	}
	if !m.windowStartTime.IsZero() {
		m.stealRatio = (times.steal - m.windowStart.steal) / max(times.busy-m.windowStart.busy, 1)
	}
	m.windowStartTime, m.windowStart = now, times
}

func (m *slowdownMeter) computeSlowdown() float64 {
	cpuTimeRatio := float64(m.measuredCPUTime+minComparedCPUTime) / float64(m.recordedCPUTime+minComparedCPUTime)
	return min(max(cpuTimeRatio*(1+m.stealRatio), 1), maxSlowdown)
}
