package sim

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// host is a machine that runs one member's processes, one after another.
type host struct {
	cluster *cluster
	// index is the host's position in cluster.hosts.
	index int
	name  string
	// processID rises with each start. It is the running process's ID while isRunning.
	processID int
	isRunning bool
	isPaused  bool
	// isPoweredOff is true while the kernel answers nothing either.
	isPoweredOff bool
	// isRemoved is true for a machine that never starts again.
	isRemoved bool
	// deferred are the actions that became due during a pause, or while the process was busy.
	deferred []func()
	// clockJump is how far this host's monotonic clock has jumped ahead.
	clockJump time.Duration
	// wallClockError may have either sign.
	wallClockError time.Duration
	// boot starts the member's components in a new process.
	boot   func()
	gossip *gossiper

	// egress and ingress are the two directions of the host's interface.
	egress, ingress link
	cpu             cpuConditions
	cpuChangeCount  int
	isBusy          bool
	// unreportedCPUTime is the cost of the inputs since a voter's last tick.
	unreportedCPUTime time.Duration
}

func (h *host) getTime() clock.Instant { return h.cluster.now.Add(h.clockJump) }

func (h *host) start() {
	if !h.isRunning && !h.isRemoved {
		h.cluster.tracef("%s starts", h.name)
		h.processID, h.isRunning, h.isPoweredOff = h.processID+1, true, false
		h.boot()
	}
}

func (h *host) stop() {
	wasRunning := h.isRunning
	if h.isRunning, h.isPaused, h.isBusy, h.deferred = false, false, false, nil; wasRunning {
		h.refuseWatchers()
	}
}

func (h *host) pause() { h.isPaused = h.isRunning }

// resume runs the deferred actions in random order, unless connections keep theirs.
func (h *host) resume() {
	if h.cluster.network.isOrdered {
		h.isPaused = false
		h.runDeferred()
		return
	}
	deferred := h.deferred
	h.isPaused, h.deferred = false, nil
	for _, run := range deferred {
		h.schedule(h.cluster.drawDuration(0, time.Millisecond), run)
	}
}

// executeAction runs an action in whichever process is running.
func (h *host) executeAction(run func()) {
	if h.isPaused || h.isBusy {
		h.deferred = append(h.deferred, run)
	} else if h.isRunning {
		h.runInput(run)
	}
}

// bindToProcess restricts an action to the current process.
func (h *host) bindToProcess(run func()) func() {
	processID := h.processID
	return func() {
		if h.processID == processID {
			h.executeAction(run)
		}
	}
}

func (h *host) schedule(delay time.Duration, run func()) {
	h.cluster.schedule(delay, h.bindToProcess(run))
}

// scheduleRepeatedly runs an action periodically for the life of the current process.
func (h *host) scheduleRepeatedly(interval time.Duration, run func()) {
	var runAndRepeat func()
	runAndRepeat = h.bindToProcess(func() {
		h.cluster.schedule(interval, runAndRepeat)
		run()
	})
	h.cluster.schedule(h.cluster.drawDuration(0, interval), runAndRepeat)
}
