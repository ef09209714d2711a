package sequencing

import (
	"math"
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// queuedRequest is an element of a requestQueue.
type queuedRequest struct {
	newer   atomic.Pointer[queuedRequest]
	request sequencer.Request
}

// requestQueue is a FIFO queue without a mutex, for many producers and one consumer.
//
// A mutex would form a convoy. Once one goroutine has waited 1 ms, sync.Mutex passes ownership
// in order, so each append of a backlog costs a goroutine wake-up. See journal/leader-throughput.md.
type requestQueue struct {
	// maxBytes may be exceeded by one request for each concurrent producer.
	maxBytes int64
	// lastTaken precedes the oldest request. Only the consumer uses it.
	lastTaken *queuedRequest

	_ cpu.CacheLinePad
	// newest is nil once the queue is closed.
	newest    atomic.Pointer[queuedRequest]
	byteCount atomic.Int64
	_         cpu.CacheLinePad
}

func newRequestQueue(maxBytes int) *requestQueue {
	q := &requestQueue{maxBytes: int64(maxBytes), lastTaken: new(queuedRequest)}
	q.newest.Store(q.lastTaken)
	return q
}

func (q *requestQueue) isFull() bool { return q.byteCount.Load() >= q.maxBytes }

// addRequest returns false if the queue is closed. The caller checks isFull first, and wakes the consumer afterwards.
func (q *requestQueue) addRequest(added *queuedRequest) (isAdded bool) {
	byteCount := int64(sequencer.GetQueuedBytes(&added.request.Append))
	q.byteCount.Add(byteCount)
	for older := q.newest.Load(); older != nil; older = q.newest.Load() {
		if q.newest.CompareAndSwap(older, added) {
			older.newer.Store(added)
			return true
		}
	}
	q.byteCount.Add(-byteCount)
	return false
}

// takeRequests appends the oldest requests to target, until that has maxCount.
func (q *requestQueue) takeRequests(target []*sequencer.Request, maxCount int) []*sequencer.Request {
	takenBytes := 0
	for next := q.lastTaken.newer.Load(); next != nil && len(target) < maxCount; next = next.newer.Load() {
		// A request that waits in the sequencer must not keep the newer ones in memory.
		q.lastTaken.newer, q.lastTaken = atomic.Pointer[queuedRequest]{}, next
		target, takenBytes = append(target, &next.request), takenBytes+sequencer.GetQueuedBytes(&next.request.Append)
	}
	q.byteCount.Add(-int64(takenBytes))
	return target
}

// takeLastRequests closes the queue, and appends all its requests to target.
func (q *requestQueue) takeLastRequests(target []*sequencer.Request) []*sequencer.Request {
	// A producer may have yet to link its request to the previous one.
	for last := q.newest.Swap(nil); q.lastTaken != last; runtime.Gosched() {
		target = q.takeRequests(target, math.MaxInt)
	}
	return target
}
