package uplink

import (
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/write/admission"
)

// readGate keeps blocks in their sockets while the leader's queue is full and moving.
//
// A refusal would come only after the block was decoded, and its quick reply would free the sender's credit for the next one.
// All readers would then be busy, and the sequencing goroutine would get one reader's share of the CPUs. A wait instead
// shrinks each member's admission.Window, so the members refuse. See journal/tenfold-load.md.
type readGate struct {
	grantor *admission.Grantor
	// maxBacklogBytes is in units of block.GetCost. With 0, no reader waits.
	maxBacklogBytes int
	// mutex lets one reader poll, and the others wait in order.
	mutex sync.Mutex
}

// isClosed is false during a stall, in which members need the answers to their pings and queries more than a place in the queue.
func (g *readGate) isClosed(now clock.Instant) bool {
	return g.maxBacklogBytes > 0 && g.grantor.GetBacklogBytes() >= g.maxBacklogBytes && g.grantor.GetSilence(now) < maxGateDelay
}

// waitUntilOpen returns after about maxGateDelay at the latest.
func (g *readGate) waitUntilOpen() {
	start := clock.Now()
	if !g.isClosed(start) {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for now := clock.Now(); now.Sub(start) < maxGateDelay && g.isClosed(now); now = clock.Now() {
		time.Sleep(gatePollInterval)
	}
}
