package uplink

import (
	"context"
	"runtime"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/net/rawtimer"
)

// A step forms blocks from the waiting appends, and sends them. A lone append gets a step of its own
// on its caller's goroutine. Under load, one goroutine runs a step after each interval.

// stepState is guarded by dispatcher.mutex.
type stepState struct {
	due notify.Signal
	// isScheduled is true while runSteps will examine the forwarder again.
	isScheduled bool
	// isSending is true until the blocks of a step are queued on their connections, which keeps blocks in order.
	isSending  bool
	lastStepAt clock.Instant
}

// requestStepLocked reports whether the caller runs a step. Otherwise runSteps does, if one is needed.
func (d *dispatcher) requestStepLocked(now clock.Instant) (isInline bool) {
	steps := &d.steps
	if steps.isSending || !d.forwarder.CanFormBlock() {
		return false
	}
	isQuiet := !steps.isScheduled && now.Sub(steps.lastStepAt) >= burstInterval && d.forwarder.GetStepInterval() == 0
	if isQuiet || d.forwarder.IsStepFull() {
		return true
	}
	d.scheduleStepLocked()
	return false
}

func (d *dispatcher) scheduleStepLocked() {
	if !d.steps.isScheduled {
		d.steps.isScheduled = true
		d.steps.due.Notify()
	}
}

func (d *dispatcher) finishSending() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.steps.isSending = false
	if d.forwarder.CanFormBlock() {
		d.scheduleStepLocked()
	}
}

func (d *dispatcher) runSteps(ctx context.Context, pacer *rawtimer.Pacer) {
	for {
		select {
		case <-d.steps.due:
		case <-ctx.Done():
			return
		}
		roundStart := clock.Now()
		runtime.Gosched() // The connections that are readable add their appends first.
		for interval, hasRun := d.runStep(); hasRun; interval, hasRun = d.runStep() {
			runtime.Gosched() // Writes that were left to other goroutines must not wait.
			isPaced := interval > 0 && d.maySuspendProcess && runtime.GOMAXPROCS(0) == 1
			if delay := roundStart.Add(interval).Sub(clock.Now()); isPaced {
				roundStart = pacer.RunRoundAfter(delay)
			} else {
				time.Sleep(delay)
				roundStart = clock.Now()
			}
		}
	}
}

func (d *dispatcher) runStep() (interval time.Duration, hasRun bool) {
	d.mutex.Lock()
	hasRun = !d.steps.isSending && d.forwarder.CanFormBlock()
	d.steps.isScheduled, interval = hasRun, d.forwarder.GetStepInterval()
	d.unlockAndPerform(clock.Now(), hasRun)
	return interval, hasRun
}
