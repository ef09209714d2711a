// Package stall measures when the machine did not run a thread that was due, because a hypervisor or other programs had its CPU.
package stall

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	sleepDuration = 20 * time.Millisecond
	// minDuration exceeds the wait for a few time slices of other threads.
	minDuration = 10 * time.Millisecond
)

// Stall is a time in which one CPU did not run a thread that was due.
type Stall struct {
	CPU        int
	Start, End time.Time
}

// Monitor has one sleeping thread on each CPU of this process, and records how late they wake.
type Monitor struct {
	isStopped atomic.Bool
	threads   sync.WaitGroup
	mutex     sync.Mutex
	stalls    []Stall
	err       error
}

// StartMonitor returns a Monitor that runs until Stop.
func StartMonitor() (*Monitor, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	m := &Monitor{}
	for cpu := 0; allowed.Count() > 0; cpu++ {
		if allowed.IsSet(cpu) {
			allowed.Clear(cpu)
			m.threads.Go(func() { m.watchCPU(cpu) })
		}
	}
	return m, nil
}

func (m *Monitor) watchCPU(cpu int) {
	runtime.LockOSThread() // The pinned thread ends with this goroutine.
	var pinned unix.CPUSet
	pinned.Set(cpu)
	err := unix.SchedSetaffinity(0, &pinned)
	for previous := time.Now(); err == nil && !m.isStopped.Load(); {
		// time.Sleep would use the timer of another thread. A signal only shortens the sleep.
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(sleepDuration))), nil)
		due, now := previous.Add(sleepDuration), time.Now()
		if previous = now; now.Sub(due) >= minDuration {
			m.mutex.Lock()
			m.stalls = append(m.stalls, Stall{CPU: cpu, Start: due, End: now})
			m.mutex.Unlock()
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.err = errors.Join(m.err, err)
}

// ListStalls returns the stalls that have ended.
func (m *Monitor) ListStalls() Stalls {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.stalls[:len(m.stalls):len(m.stalls)]
}

// Stop ends the threads, and reports any CPU that could not be watched.
func (m *Monitor) Stop() error {
	m.isStopped.Store(true)
	m.threads.Wait()
	return m.err
}

// Stalls are in the order of their ends.
type Stalls []Stall

// FindLongest returns the duration of the longest stall that starts between start and end.
func (s Stalls) FindLongest(start, end time.Time) (longest time.Duration) {
	for _, stall := range s {
		if stall.Start.After(start) && stall.Start.Before(end) {
			longest = max(longest, stall.End.Sub(stall.Start))
		}
	}
	return longest
}

// SumWorstCPU returns the most time that one CPU was stalled between start and end.
func (s Stalls) SumWorstCPU(start, end time.Time) (worst time.Duration) {
	sums := map[int]time.Duration{}
	for _, stall := range s {
		sums[stall.CPU] += max(0, min(stall.End.Sub(start), end.Sub(start))-max(stall.Start.Sub(start), 0))
		worst = max(worst, sums[stall.CPU])
	}
	return worst
}
