// Package wakeup makes a single-threaded process handle several packets for each wake-up while
// other processes compete for its CPUs. journal/wakeup-coalescing.md has the figures.
//
// A wake-up costs a gateway more than the append that caused it, because its caches are cold. On a
// saturated host the kernel gives each process an equal share, so lightly loaded gateways spend
// theirs on wake-ups while the heavily loaded ones starve.
package wakeup

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/notify"
)

const (
	// Without coalescing, a sleep of minSleepDuration samples the scheduling delay once in each sampleInterval.
	sampleInterval   = 50 * time.Millisecond
	minSleepDuration = 10 * time.Microsecond
	// A yield that returns within idleYieldDuration has run no goroutine that made a system call.
	idleYieldDuration = 2 * time.Microsecond
	// One such yield proves nothing, because the scheduler sometimes serves its global queue first.
	idleYieldCount = 2
	// maxYieldCount ends a round without a sleep if other goroutines stay runnable.
	maxYieldCount = 16
)

// Coalescer spaces the network polls of the process. It is safe for concurrent use.
type Coalescer struct {
	activity     notify.Signal
	isCoalescing atomic.Bool
	messageCount atomic.Int64
	// nextRoundAt is the clock.Instant from which activity wakes Run.
	nextRoundAt atomic.Int64
}

// NewCoalescer returns a Coalescer that has no effect without Run.
func NewCoalescer() *Coalescer { return &Coalescer{activity: notify.NewSignal()} }

// ObserveActivity reports that the process is handling messageCount requests or replies. If isCoalescing
// is true, others have probably arrived with them, and the caller should delay its writes until they are handled.
func (c *Coalescer) ObserveActivity(now clock.Instant, messageCount int) (isCoalescing bool) {
	if messageCount == 0 {
		return false
	}
	c.messageCount.Add(int64(messageCount))
	if int64(now) >= c.nextRoundAt.Load() {
		c.nextRoundAt.Store(int64(clock.Never))
		c.activity.Notify()
	}
	return c.isCoalescing.Load()
}

// Run sleeps after each round of activity for the rest of the poll interval, until ctx ends.
func (c *Coalescer) Run(ctx context.Context) {
	var control intervalController
	for roundStart := clock.Now(); ; {
		select {
		case <-c.activity:
		case <-ctx.Done():
			return
		}
		previousStart := roundStart
		roundStart = clock.Now()
		control.observeRound(roundStart.Sub(previousStart), c.messageCount.Swap(0))
		if runtime.GOMAXPROCS(0) > 1 {
			control = intervalController{} // Another thread would poll during the sleep.
		} else if control.getMessageGap() <= maxMessageGap && yieldUntilIdle() {
			wakeTime := max(roundStart.Add(control.getInterval()), clock.Now().Add(minSleepDuration))
			if sleepWithoutPolling(wakeTime.Sub(clock.Now())) {
				control.observeDelay(clock.Now().Sub(wakeTime))
			}
		}
		isCoalescing, nextRoundAt := control.getInterval() > 0, clock.Now()
		if !isCoalescing {
			nextRoundAt = nextRoundAt.Add(sampleInterval)
		}
		c.isCoalescing.Store(isCoalescing)
		c.nextRoundAt.Store(int64(nextRoundAt))
	}
}

// yieldUntilIdle lets the other goroutines finish the packets of the last poll.
func yieldUntilIdle() (isIdle bool) {
	idleCount := 0
	for yieldCount := 0; yieldCount < maxYieldCount && idleCount < idleYieldCount; yieldCount++ {
		startTime := clock.Now()
		runtime.Gosched()
		if idleCount++; clock.Now().Sub(startTime) > idleYieldDuration {
			idleCount = 0
		}
	}
	return idleCount == idleYieldCount
}

// sleepWithoutPolling does not notify the scheduler, which would wait for packets on another thread.
// It returns false if a signal has interrupted it.
func sleepWithoutPolling(duration time.Duration) (isComplete bool) {
	timeout := unix.NsecToTimespec(int64(duration))
	_, _, errno := unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	return errno == 0
}
