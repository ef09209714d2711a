package sim

import "time"

// cpuConditions describe a host with one core. The zero value is infinitely fast.
type cpuConditions struct {
	// inputCost is how long each message or timer occupies the process. Later ones wait in order.
	inputCost time.Duration
	// Unless pauseDuration is 0, the process alternately runs for runDuration and is paused.
	runDuration, pauseDuration time.Duration
}

// setCPU replaces the host's conditions. A duty cycle begins with its pause, and outlasts restarts.
func (h *host) setCPU(conditions cpuConditions) {
	if h.cpu.pauseDuration > 0 {
		h.resume()
	}
	h.cpu = conditions
	h.cpuChangeCount++
	if conditions.pauseDuration > 0 {
		h.runDutyCycle(h.cpuChangeCount, true)
	}
}

func (h *host) runDutyCycle(cpuChangeCount int, isPause bool) {
	if h.cpuChangeCount != cpuChangeCount {
		return
	}
	duration := h.cpu.runDuration
	if isPause {
		duration = h.cpu.pauseDuration
		h.pause()
	} else {
		h.resume()
	}
	h.cluster.schedule(duration, func() { h.runDutyCycle(cpuChangeCount, !isPause) })
}

// runInput runs an action, and keeps the process busy for its cost.
func (h *host) runInput(run func()) {
	if processID := h.processID; h.cpu.inputCost > 0 {
		h.isBusy, h.unreportedCPUTime = true, h.unreportedCPUTime+h.cpu.inputCost
		h.cluster.schedule(h.cpu.inputCost, func() {
			if h.processID == processID {
				h.isBusy = false
				h.runDeferred()
			}
		})
	}
	run()
}

func (h *host) runDeferred() {
	for len(h.deferred) > 0 && !h.isPaused && !h.isBusy {
		next := h.deferred[0]
		h.deferred = h.deferred[1:]
		h.runInput(next)
	}
}
