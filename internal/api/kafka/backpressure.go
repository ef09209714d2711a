package kafkaapi

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// A retriable error idles franz-go for up to 5 s, and a producer with acks=0 never sends a batch again. Every append therefore
// has event.Append.WaitsForCapacity. In return, a connection reads nothing while its windows are full, or while it waits for memory.

const (
	// maxPartBytes bounds the batches of a Produce with acks=0 that start together. A larger batch starts alone.
	maxPartBytes = 64 << 10
	// headroomDivisor leaves kafkarecord.MaxBatchBytes of the smallest memory for clients. See produce_parts.go.
	headroomDivisor = 8
	// overloadTimeout bounds each wait for memory, and each append of a producer with acks=0.
	overloadTimeout = time.Minute
	// memoryRetryInterval separates the attempts to reserve memory.
	memoryRetryInterval = 10 * time.Millisecond
	// minThrottleTime is the shortest wait for a quota that a client is told of. It exceeds a round trip to the leader.
	minThrottleTime = 100 * time.Millisecond
	// maxThrottleTime is far below the request timeouts of clients, which count their pause.
	maxThrottleTime = time.Second
	// bulkWindowDivisor gives server.bulkWindow from the memory for clients. That is at most half of what the append path holds.
	bulkWindowDivisor = 4
	// minBulkBytes is what a connection may have unanswered without waiting for server.bulkWindow.
	minBulkBytes = 64 << 10
	// minLinkBytesPerSecond is the slowest link to the leader on which a connection's appends meet their deadlines.
	minLinkBytesPerSecond = 100_000
	// maxAppendTimeout bounds how long a paused gateway can hold a batch that its producer has given up.
	maxAppendTimeout = 4 * service.DefaultTimeout
)

// window bounds the bytes of unanswered appends.
type window struct {
	slots    *semaphore.Weighted
	maxBytes int
}

func newWindow(maxBytes int) window { return window{semaphore.NewWeighted(int64(maxBytes)), maxBytes} }

// acquireBytes lets a larger append have the window alone. It returns the argument of releaseBytes, which is 0 after an error.
func (w window) acquireBytes(ctx context.Context, byteCount int) (weight int64, err error) {
	weight = int64(min(byteCount, w.maxBytes))
	if err := w.slots.Acquire(ctx, weight); err != nil {
		return 0, err
	}
	return weight, nil
}

func (w window) releaseBytes(weight int64) {
	if weight > 0 {
		w.slots.Release(weight)
	}
}

// appendCharge is what one unanswered append holds.
type appendCharge struct{ byteCount, splitWeight, bulkWeight int64 }

// chargeAppend blocks while a window is full. The caller must call releaseAppend, also after an error.
func (c *connection) chargeAppend(ctx context.Context, byteCount int, usesSplitWindow bool) (charge appendCharge, err error) {
	if usesSplitWindow {
		charge.splitWeight, err = c.splitWindow.acquireBytes(ctx, byteCount)
	}
	charge.byteCount = int64(byteCount)
	if c.unansweredBytes.Add(charge.byteCount) > minBulkBytes && err == nil {
		charge.bulkWeight, err = c.bulkWindow.acquireBytes(ctx, byteCount)
	}
	return charge, err
}

func (c *connection) releaseAppend(charge appendCharge) {
	c.unansweredBytes.Add(-charge.byteCount)
	c.splitWindow.releaseBytes(charge.splitWeight)
	c.bulkWindow.releaseBytes(charge.bulkWeight)
}

// getAppendTimeout gives a backlog the time to pass a slow link, but ends before the Produce's own timeout.
// With a constant timeout, the producer's resends would wait behind their expired originals, and expire too.
func getAppendTimeout(unansweredBytes int64, produceTimeout time.Duration) time.Duration {
	transferTime := time.Duration(unansweredBytes) * time.Second / minLinkBytesPerSecond
	return max(min(transferTime, produceTimeout/10*9, maxAppendTimeout), service.DefaultTimeout)
}

// getMemoryTimeout leaves half of a Produce's own timeout for its appends.
func getMemoryTimeout(acks int16, produceTimeout time.Duration) time.Duration {
	if acks == 0 {
		return overloadTimeout
	}
	return min(produceTimeout/2, overloadTimeout)
}

// throttle holds the longest pause that the append path has asked a connection for since its last response.
type throttle struct{ delay atomic.Int64 }

func (t *throttle) recordResult(err error) { t.recordDelay(problem.GetRetryDelay(err)) }

func (t *throttle) recordDelay(delay time.Duration) {
	if delay := int64(min(delay, maxThrottleTime)); delay > t.delay.Load() {
		t.delay.Store(delay)
	}
}

func (t *throttle) takeMillis() int32 {
	return int32(time.Duration(t.delay.Swap(0)).Milliseconds())
}

// receiveParts reads the batches of a Produce with acks=0. It starts all but the last part as requests
// of their own, which take over the reserved memory, and leaves the last in received.
func (c *connection) receiveParts(ctx context.Context, received *request) error {
	decoder := received.produce.unreadBatches
	decoder.recordProgress, decoder.partBytes = c.memory.renewReservation, maxPartBytes
	decoder.restartTimeout = func() error { return c.setReadTimeout(ctx, transferTimeout) }
	decoder.submitPart = func(body produceRequest) error {
		part := *received
		part.produce, received.reservedBytes = &body, 0
		return c.submitRequest(ctx, &part)
	}
	decoder.decodeBatches()
	return decoder.err
}

// callLeader runs a producer's query once it has a slot. The leader would refuse it instead, and
// kafkajs stores records twice if only some batches of a request fail.
func (s *server) callLeader(ctx context.Context, call func() error) error {
	if err := s.producerCalls.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.producerCalls.Release(1)
	return call()
}
