package budget

import (
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/problem"
)

// MaxQueueDelay bounds how long requests keep waiting for a member's CPU. They wait in socket buffers,
// where no deadline runs, so the member would otherwise serve only requests whose clients have left.
const MaxQueueDelay = 100 * time.Millisecond

// ErrCPUExhausted refuses an append while requests wait for longer than MaxQueueDelay.
var ErrCPUExhausted = &problem.Error{Code: problem.Overloaded, Detail: "this member's CPU is saturated; retry later or through another member"}

// CPURefusalCount counts the appends that were refused with ErrCPUExhausted.
var CPURefusalCount atomic.Uint64

// recoveryInterval without a late marker ends an overload. One prompt marker does not, because
// refusals and TCP's retransmission timeouts both empty the queue for a moment.
const recoveryInterval = time.Second

// QueueDelay times one marker after another through a queue. It is safe for concurrent use.
type QueueDelay struct {
	// deadline is the clock.Instant after which the marker is late, or 0 if there is no marker.
	deadline atomic.Int64
	// lateCount counts the late markers of the current overload, and lastLateTime is when the last one finished.
	lateCount, lastLateTime atomic.Int64
}

// StartMarker returns false if a marker is in the queue already. The marker is late after
// MaxQueueDelay, or after overloadDelay once refusals have begun.
func (q *QueueDelay) StartMarker(now clock.Instant, overloadDelay time.Duration) bool {
	if q.deadline.Load() != 0 {
		return false
	}
	delay := MaxQueueDelay
	if now.Sub(clock.Instant(q.lastLateTime.Load())) > recoveryInterval {
		q.lateCount.Store(0)
	} else if q.lateCount.Load() > 1 {
		delay = overloadDelay
	}
	return q.deadline.CompareAndSwap(0, int64(now.Add(delay)))
}

// FinishMarker records that the marker has left the queue.
func (q *QueueDelay) FinishMarker(now clock.Instant) {
	if q.isLate(now) {
		q.lateCount.Add(1)
		q.lastLateTime.Store(int64(now))
	}
	q.deadline.Store(0)
}

// IsExcessive reports whether the current marker and a recent one are both late. One late
// marker may only be a burst or a pause, which the queue is there to absorb.
func (q *QueueDelay) IsExcessive(now clock.Instant) bool {
	return q.lateCount.Load() > 0 && q.isLate(now)
}

func (q *QueueDelay) isLate(now clock.Instant) bool {
	deadline := clock.Instant(q.deadline.Load())
	return deadline != 0 && now > deadline
}

// pollDelay covers the queue of readable sockets. Its marker is a byte in a pipe, which waits
// behind them for the Go runtime's poller and scheduler.
var pollDelay QueueDelay

var openMarkerPipe = sync.OnceValues(func() (*os.File, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	go func() {
		marker := make([]byte, 1)
		for _, err := reader.Read(marker); err == nil; _, err = reader.Read(marker) {
			pollDelay.FinishMarker(clock.Now())
		}
	}()
	return writer, nil
})

// IsCPUExhausted reports whether readable sockets wait for longer than MaxQueueDelay. Call it for
// each append: one call in 256 starts a measurement, so an idle member makes none.
func IsCPUExhausted(now clock.Instant) bool {
	if rand.N(256) == 0 {
		if pipe, err := openMarkerPipe(); err == nil && pollDelay.StartMarker(now, MaxQueueDelay) {
			_, _ = pipe.Write([]byte{0}) // The pipe is empty, and stays open.
		}
	}
	return pollDelay.IsExcessive(now)
}
