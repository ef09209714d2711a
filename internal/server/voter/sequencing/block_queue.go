package sequencing

import (
	"math"
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// queuedBlock is an element of a blockQueue.
type queuedBlock struct {
	newer     atomic.Pointer[queuedBlock]
	requests  []sequencer.Request
	byteCount int64
}

// blockQueue is a FIFO queue without a mutex, for many producers and one consumer.
//
// A mutex would form a convoy. Once one goroutine has waited 1 ms, sync.Mutex passes ownership
// in order, so each block of a backlog costs a goroutine wake-up. See journal/decisions/leader-throughput.md.
type blockQueue struct {
	// maxBytes may be exceeded by one block for each concurrent producer.
	maxBytes int64
	// lastTaken precedes the oldest block. Only the consumer uses it.
	lastTaken *queuedBlock

	_ cpu.CacheLinePad
	// newest is nil once the queue is closed.
	newest    atomic.Pointer[queuedBlock]
	byteCount atomic.Int64
	_         cpu.CacheLinePad
}

func newBlockQueue(maxBytes int) *blockQueue {
	q := &blockQueue{maxBytes: int64(maxBytes), lastTaken: new(queuedBlock)}
	q.newest.Store(q.lastTaken)
	return q
}

func (q *blockQueue) isFull() bool { return q.byteCount.Load() >= q.maxBytes }

// addBlock returns false if the queue is closed. The caller checks isFull first, and wakes the consumer afterwards.
func (q *blockQueue) addBlock(requests []sequencer.Request) (isAdded bool) {
	added := &queuedBlock{requests: requests}
	for i := range requests {
		added.byteCount += int64(sequencer.GetQueuedBytes(&requests[i].Append))
	}
	q.byteCount.Add(added.byteCount)
	for older := q.newest.Load(); older != nil; older = q.newest.Load() {
		if q.newest.CompareAndSwap(older, added) {
			older.newer.Store(added)
			return true
		}
	}
	q.byteCount.Add(-added.byteCount)
	return false
}

// takeBlocks appends the oldest blocks to target, until it has taken at least requestCount requests.
func (q *blockQueue) takeBlocks(target [][]sequencer.Request, requestCount int) (extended [][]sequencer.Request, hasBacklog bool) {
	var takenBytes int64
	for next := q.lastTaken.newer.Load(); next != nil && requestCount > 0; next = next.newer.Load() {
		target, requestCount, takenBytes = append(target, next.requests), requestCount-len(next.requests), takenBytes+next.byteCount
		q.lastTaken, next.requests = next, nil
	}
	q.byteCount.Add(-takenBytes)
	return target, requestCount <= 0
}

// takeLastBlocks closes the queue, and appends all its blocks to target.
func (q *blockQueue) takeLastBlocks(target [][]sequencer.Request) [][]sequencer.Request {
	// A producer may have yet to link its block to the previous one.
	for last := q.newest.Swap(nil); q.lastTaken != last; runtime.Gosched() {
		target, _ = q.takeBlocks(target, math.MaxInt)
	}
	return target
}
