package chaos

import (
	"time"

	"github.com/prometheus/procfs"
)

const timeSlicePollInterval = 2 * time.Millisecond

// grantTimeSlice resumes a paused member and lets it run for duration. If other processes took its CPUs meanwhile, the slice
// lasts until the member is idle or has had duration of CPU time. It might otherwise not run at all, and be rightly declared dead.
func grantTimeSlice(name string, duration time.Duration) step {
	return func(r *run) error {
		pid := r.cluster.GetMember(name).PID
		startCPUTime, _, err := readCPUUsage(pid)
		if err != nil {
			return err
		}
		if err := r.cluster.Resume(name); err != nil {
			return err
		}
		for delay := duration; ; delay = timeSlicePollInterval {
			if err := sleepFor(delay)(r); err != nil {
				return err
			}
			if cpuTime, isRunnable, err := readCPUUsage(pid); err != nil || !isRunnable || cpuTime-startCPUTime >= duration {
				return err
			}
		}
	}
}

// readCPUUsage returns the CPU time of the threads of a process, and whether one of them runs or waits for a CPU.
func readCPUUsage(pid int) (cpuTime time.Duration, isRunnable bool, err error) {
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		return 0, false, err
	}
	for _, thread := range threads {
		status, statusErr := thread.Stat()
		schedule, scheduleErr := thread.Schedstat()
		// A thread may have exited since the listing.
		if statusErr == nil && scheduleErr == nil {
			cpuTime += time.Duration(schedule.RunningNanoseconds)
			isRunnable = isRunnable || status.State == "R"
		}
	}
	return cpuTime, isRunnable, nil
}
