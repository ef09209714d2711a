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

// stepState is guarded by Client.mutex.
type stepState struct {
	due notify.Signal
	// isScheduled is true while runSteps will examine the forwarder again.
	isScheduled bool
	// isSending is true until the blocks of a step are queued on their connections, which keeps blocks in order.
	isSending  bool
	lastStepAt clock.Instant
}

// requestStepLocked reports whether the caller runs a step. Otherwise runSteps does, if one is needed.
func (c *Client) requestStepLocked(now clock.Instant) (isInline bool) {
	steps := &c.steps
	if steps.isSending || !c.forwarder.CanFormBlock() {
		return false
	}
	isQuiet := !steps.isScheduled && now.Sub(steps.lastStepAt) >= burstInterval && c.forwarder.GetStepInterval() == 0
	if isQuiet || c.forwarder.IsStepFull() {
		return true
	}
	c.scheduleStepLocked()
	return false
}

func (c *Client) scheduleStepLocked() {
	if !c.steps.isScheduled {
		c.steps.isScheduled = true
		c.steps.due.Notify()
	}
}

func (c *Client) finishSending() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.steps.isSending = false
	if c.forwarder.CanFormBlock() {
		c.scheduleStepLocked()
	}
}

func (c *Client) runSteps(ctx context.Context, pacer *rawtimer.Pacer) {
	for {
		select {
		case <-c.steps.due:
		case <-ctx.Done():
			return
		}
		roundStart := clock.Now()
		runtime.Gosched() // The connections that are readable add their appends first.
		for interval, hasRun := c.runStep(); hasRun; interval, hasRun = c.runStep() {
			runtime.Gosched() // Writes that were left to other goroutines must not wait.
			isPaced := interval > 0 && c.config.MaySuspendProcess && runtime.GOMAXPROCS(0) == 1
			if delay := roundStart.Add(interval).Sub(clock.Now()); isPaced {
				roundStart = pacer.RunRoundAfter(delay)
			} else {
				time.Sleep(delay)
				roundStart = clock.Now()
			}
		}
	}
}

func (c *Client) runStep() (interval time.Duration, hasRun bool) {
	c.mutex.Lock()
	hasRun = !c.steps.isSending && c.forwarder.CanFormBlock()
	c.steps.isScheduled, interval = hasRun, c.forwarder.GetStepInterval()
	c.unlockAndPerform(clock.Now(), hasRun)
	return interval, hasRun
}
