package intake

import (
	"slices"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/quorlog/quorlog/internal/sequencer"
)

// queuedRequest is an element of a requestQueue.
type queuedRequest struct {
	older *queuedRequest
	// byteCount is sequencer.GetQueuedBytes of request.
	byteCount int64
	request   sequencer.Request
}

// requestQueue is a lock-free FIFO queue for many producers and one consumer.
//
// A mutex would form a convoy. Once one goroutine has waited 1 ms, sync.Mutex passes ownership
// in order, so each append of a backlog costs a goroutine wake-up. See journal/leader-throughput.md.
type requestQueue struct {
	// maxBytes may be exceeded by one request for each concurrent producer.
	maxBytes int64
	// closedMarker is the value of newest after the last takeRequests.
	closedMarker queuedRequest

	_         cpu.CacheLinePad
	newest    atomic.Pointer[queuedRequest]
	byteCount atomic.Int64
	_         cpu.CacheLinePad
}

// addRequest fails with sequencer.ErrQueueFull, or with sequencer.ErrNotLeader if the queue is closed.
func (q *requestQueue) addRequest(request *sequencer.Request) (wasEmpty bool, err error) {
	added := &queuedRequest{request: *request, byteCount: int64(sequencer.GetQueuedBytes(&request.Append))}
	if q.byteCount.Load() >= q.maxBytes {
		return false, sequencer.ErrQueueFull
	}
	q.byteCount.Add(added.byteCount)
	for {
		older := q.newest.Load()
		if older == &q.closedMarker {
			q.byteCount.Add(-added.byteCount)
			return false, sequencer.ErrNotLeader
		}
		if added.older = older; q.newest.CompareAndSwap(older, added) {
			return older == nil, nil
		}
	}
}

// takeRequests appends all queued requests to target, oldest first. No call may follow one that isLast.
func (q *requestQueue) takeRequests(target []*sequencer.Request, isLast bool) []*sequencer.Request {
	var replacement *queuedRequest
	if isLast {
		replacement = &q.closedMarker
	}
	startIndex, takenBytes := len(target), int64(0)
	for current := q.newest.Swap(replacement); current != nil; {
		target, takenBytes = append(target, &current.request), takenBytes+current.byteCount
		// A request that waits in the sequencer must not keep the older ones in memory.
		current.older, current = nil, current.older
	}
	q.byteCount.Add(-takenBytes)
	slices.Reverse(target[startIndex:])
	return target
}
