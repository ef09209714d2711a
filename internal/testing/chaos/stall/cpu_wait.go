package stall

import (
	"time"

	"github.com/prometheus/procfs"
)

// CPUWaits has the times for which the threads of one process were runnable without a CPU. The scheduler prefers a thread that
// mostly sleeps, so a busy process can wait long on CPUs at which a Monitor sees no stall.
type CPUWaits struct {
	totalsByThread map[int]procfs.ProcSchedstat
	samples        []cpuWait
}

type cpuWait struct {
	end      time.Time
	duration time.Duration
	count    uint64
}

// SampleProcess adds the waits of pid since the previous call.
func (w *CPUWaits) SampleProcess(pid int) {
	threads, _ := procfs.AllThreads(pid) // A process or a thread that has exited does not wait.
	sample, totals := cpuWait{end: time.Now()}, map[int]procfs.ProcSchedstat{}
	for _, thread := range threads {
		if schedule, err := thread.Schedstat(); err == nil {
			totals[thread.PID] = schedule
			if previous, isKnown := w.totalsByThread[thread.PID]; isKnown {
				sample.duration += time.Duration(schedule.WaitingNanoseconds - previous.WaitingNanoseconds)
				sample.count += schedule.RunTimeslices - previous.RunTimeslices
			}
		}
	}
	w.totalsByThread, w.samples = totals, append(w.samples, sample)
}

// ComputeMeanWait returns the mean wait before a time slice, in the samples between start and end.
func (w *CPUWaits) ComputeMeanWait(start, end time.Time) time.Duration {
	var total cpuWait
	for _, sample := range w.samples {
		if sample.end.After(start) && !sample.end.After(end) {
			total.duration, total.count = total.duration+sample.duration, total.count+sample.count
		}
	}
	return total.duration / time.Duration(max(total.count, 1))
}
