package logstate

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// reservationTimeout covers the two round trips in which a distant writer obtains a ticket and repeats its write.
// It is also how long a writer that has stopped delays the others.
const reservationTimeout = 2 * time.Second

// writeQueues makes the leader fair to the writers of a contended key. A write whose ticket is stale a second time gets
// that answer once it holds the key's lock, and keeps the lock until its retry, whose ticket no other write can then make stale.
// The lock only delays writes, and Machine.Apply alone decides them. The zero value is ready for use.
type writeQueues struct {
	mutex sync.Mutex
	// byKey has a key only from such a write until none holds or awaits its lock.
	byKey map[string]*writeQueue
	// staleHashes has the hashes of recent writes with a stale ticket. A collision costs a writer one more attempt.
	staleHashes [1024]uint64
}

type writeQueue struct {
	// lock is held by a send, and admits its waiters in order.
	lock chan struct{}
	// referenceCount counts the holder and the waiters.
	referenceCount int
	// reservation is the latest one, or nil. It is valid while its timer runs.
	reservation *reservation
}

// reservation identifies a retry by its content, because its ticket is new.
type reservation struct {
	value     []byte
	condition event.StateCondition
	timer     *time.Timer
}

// runWrite returns the result of commit, which it calls when write may be submitted.
func (q *writeQueues) runWrite(ctx context.Context, write event.StateWrite, commit func() ([]byte, error)) ([]byte, error) {
	queue := q.takeReservation(write)
	isRetry := queue != nil
	if !isRetry {
		var err error
		if queue, err = q.acquireLock(ctx, write.Key, false); err != nil {
			return nil, problem.Errorf(problem.Overloaded, "other writes of %q used up the timeout of this one; repeat it", write.Key)
		}
	}
	reply, err := commit()
	isStale := errors.Is(err, problem.StaleTicket)
	// A retry that is stale again goes to the end of the queue, so that no writer can keep the lock.
	if queue != nil && (isRetry || !isStale) {
		q.releaseLock(write.Key, queue)
		queue = nil
	}
	// After its first stale ticket a writer often has no retry, for example because the key now has another owner.
	if isStale && queue == nil && (q.recordStaleWrite(write) || isRetry) {
		queue, _ = q.acquireLock(ctx, write.Key, true) // If ctx has ended, the retry has no reservation.
	}
	if queue != nil {
		q.reserveLock(write, queue)
	}
	return reply, err
}

func (q *writeQueues) recordStaleWrite(write event.StateWrite) (isRepeated bool) {
	hash := xxh3.HashSeed(write.Value, xxh3.HashString(write.Key))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	slot := &q.staleHashes[hash%uint64(len(q.staleHashes))]
	isRepeated, *slot = *slot == hash, hash
	return isRepeated
}

// acquireLock returns nil without waiting if key has no queue, unless createsQueue.
func (q *writeQueues) acquireLock(ctx context.Context, key string, createsQueue bool) (*writeQueue, error) {
	q.mutex.Lock()
	queue := q.byKey[key]
	if queue == nil && !createsQueue {
		q.mutex.Unlock()
		return nil, nil
	}
	if q.byKey == nil {
		q.byKey = make(map[string]*writeQueue)
	}
	if queue == nil {
		queue = &writeQueue{lock: make(chan struct{}, 1)}
		q.byKey[key] = queue
	}
	queue.referenceCount++
	q.mutex.Unlock()
	select {
	case queue.lock <- struct{}{}:
		return queue, nil
	case <-ctx.Done():
		q.removeReference(key, queue)
		return nil, ctx.Err()
	}
}

func (q *writeQueues) releaseLock(key string, queue *writeQueue) {
	<-queue.lock
	q.removeReference(key, queue)
}

func (q *writeQueues) removeReference(key string, queue *writeQueue) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if queue.referenceCount--; queue.referenceCount == 0 {
		delete(q.byKey, key)
	}
}

// reserveLock passes the caller's lock to the retry of write, or releases it after reservationTimeout.
func (q *writeQueues) reserveLock(write event.StateWrite, queue *writeQueue) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	timer := time.AfterFunc(reservationTimeout, func() { q.releaseLock(write.Key, queue) })
	queue.reservation = &reservation{value: bytes.Clone(write.Value), condition: write.Condition, timer: timer}
}

// takeReservation returns the queue whose lock was reserved for write, which the caller then holds, or nil.
func (q *writeQueues) takeReservation(write event.StateWrite) *writeQueue {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.byKey[write.Key]
	if queue == nil {
		return nil
	}
	// Stop fails for a reservation that has expired or was taken.
	if reserved := queue.reservation; reserved == nil || !bytes.Equal(reserved.value, write.Value) || reserved.condition != write.Condition || !reserved.timer.Stop() {
		return nil
	}
	return queue
}
