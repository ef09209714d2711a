package uplink

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/memory/intrusive"
	"github.com/quorlog/quorlog/internal/write/block"
)

// readGate leaves a backlog in the sockets while the leader's queue is full, and admits its oldest blocks first.
//
// The credit reacts only after a whole queue, so a pause at a high rate overflows that. A refusal costs most of an append's work,
// and frees the sender's credit for the next one. The order gives all members the latency that the leader states, so none
// bypasses its relay. See journal/decisions/read-gate.md.
type readGate struct {
	// getBacklogBytes and maxBacklogBytes are in units of block.GetCost. With a maximum of 0, no block waits.
	getBacklogBytes func() int
	maxBacklogBytes int
	isPolling       atomic.Bool

	mutex   sync.Mutex
	waiting intrusive.Heap[waitingBlock]
	// admittedBytes covers the blocks that have been admitted, and whose goroutines have yet to run.
	admittedBytes int
	// idlePollCount counts the polls since the backlog was last below its maximum. Unlike a clock, it omits a pause of this process.
	idlePollCount int
}

type waitingBlock struct {
	link      intrusive.HeapLink
	byteCount int
	admitted  chan struct{}
}

// waitForCapacity returns when received may be submitted.
func (g *readGate) waitForCapacity(now clock.Instant, received *block.Block) {
	if g.maxBacklogBytes == 0 || !g.isPolling.Load() && g.getBacklogBytes() < g.maxBacklogBytes {
		return
	}
	waiter := &waitingBlock{byteCount: received.GetCost(), admitted: make(chan struct{})}
	g.mutex.Lock()
	g.waiting.SetPriority(waiter, &waiter.link, intrusive.Priority{Key: int64(cmp.Or(received.SendTime, now))})
	if !g.isPolling.Swap(true) {
		go g.pollBacklog()
	}
	g.admitBlocksLocked()
	g.mutex.Unlock()

	<-waiter.admitted
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.admittedBytes -= waiter.byteCount
}

// admitBlocksLocked admits every block once the queue has stalled. Members then need refusals, and the answers to the frames behind their blocks.
func (g *readGate) admitBlocksLocked() {
	for g.waiting.Len() > 0 {
		if g.getBacklogBytes()+g.admittedBytes < g.maxBacklogBytes {
			g.idlePollCount = 0
		} else if g.idlePollCount < stalledGatePollCount {
			return
		}
		oldest := g.waiting.GetFirst()
		g.waiting.Remove(&oldest.link)
		g.admittedBytes += oldest.byteCount
		close(oldest.admitted)
	}
}

// pollBacklog lasts until no block waits and the backlog is below its maximum.
func (g *readGate) pollBacklog() {
	for isPolling := true; isPolling; {
		time.Sleep(gatePollInterval)
		g.mutex.Lock()
		g.idlePollCount++
		g.admitBlocksLocked()
		if isPolling = g.waiting.Len() > 0 || g.getBacklogBytes() >= g.maxBacklogBytes; !isPolling {
			g.idlePollCount = 0
		}
		g.isPolling.Store(isPolling)
		g.mutex.Unlock()
	}
}
