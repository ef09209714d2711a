package kafkaapi

import (
	"context"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// A producer with acks=0 takes a batch for delivered once it is in its socket, and may exit while a Metadata response is outstanding.
// Its kernel answers that response with a reset, and discards the batches that it has not sent. The response therefore waits until all have arrived.
// A response for a new topic does not wait, because the producer holds records that it cannot send without it.

const (
	// maxMetadataDelay is half of the request timeout of most clients.
	maxMetadataDelay = 15 * time.Second
	// maxDelayedBytes bounds the delayed responses of a connection.
	maxDelayedBytes = 1 << 20
	// backlogPollInterval separates the checks of whether the delayed responses may be sent.
	backlogPollInterval = 5 * time.Millisecond
)

// metadataDelay holds the Metadata responses of a connection that has a backlog of batches with acks=0.
type metadataDelay struct {
	// limit is a time.Duration. It is positive while the connection's last Produce has acks=0.
	limit atomic.Int64
	// isBetweenRequests is true while the receiver waits for the start of a request.
	isBetweenRequests atomic.Bool

	// These fields belong to the responder. The connection's memory covers frames.
	frames   []byte
	deadline time.Time
	// knownTopics has the topics that the connection has produced to, or got metadata for.
	knownTopics map[topicResult]bool
}

type topicResult struct {
	id        topicID
	errorCode int16
}

// recordTopic reports whether the client knew the topic already.
func (d *metadataDelay) recordTopic(name string) (wasKnown bool) { return d.recordResult(name, 0) }

// recordResult reports whether the client has had errorCode for the topic already. librdkafka names a failed topic in every later request.
func (d *metadataDelay) recordResult(name string, errorCode int16) (wasKnown bool) {
	id := topicResult{getTopicID(name), errorCode}
	if wasKnown = d.knownTopics[id]; !wasKnown && len(d.knownTopics) < maxPartitionsPerConnection {
		if d.knownTopics == nil {
			d.knownTopics = map[topicResult]bool{}
		}
		d.knownTopics[id] = true
	}
	return wasKnown
}

// recordProduce derives the limit from the request's timeout, which most clients also apply to Metadata.
func (d *metadataDelay) recordProduce(acks int16, timeout time.Duration) {
	if acks != 0 {
		timeout = 0
	}
	d.limit.Store(int64(min(timeout/2, maxMetadataDelay)))
}

// hasBacklog reports whether the client's kernel may have unsent batches with acks=0. Those would not end at a request's boundary.
func (c *connection) hasBacklog() bool {
	return c.metadataDelay.limit.Load() > 0 && (!c.metadataDelay.isBetweenRequests.Load() || c.hasUnreadBytes())
}

func (c *connection) hasUnreadBytes() bool {
	byteCount := 0
	if c.closeMode.socket != nil {
		if raw, err := c.closeMode.socket.SyscallConn(); err == nil {
			// The socket does not block. Any error means that it has nothing to read.
			_ = raw.Control(func(descriptor uintptr) {
				byteCount, _, _ = syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
			})
		}
	}
	return byteCount > 0
}

// sendFrame sends frame after the delayed responses, or adds it to them.
func (c *connection) sendFrame(ctx context.Context, received *request, frame []byte) error {
	delay := &c.metadataDelay
	if received.key == kmsg.Metadata && !received.namesNewTopic && c.hasBacklog() && len(delay.frames)+len(frame) <= maxDelayedBytes && c.memory.resizeReservation(len(frame)) == nil {
		if len(delay.frames) == 0 {
			delay.deadline = received.arrivalTime.Add(time.Duration(delay.limit.Load()))
		}
		delay.frames = append(delay.frames, frame...)
		return nil
	}
	if err := c.sendDelayedFrames(ctx); err != nil {
		return err
	}
	// The batches of a connection often commit together, and a write costs more than all else in a small Produce.
	if received.key == kmsg.Produce && len(c.coalescedFrames)+len(frame) <= maxCoalescedBytes && c.isNextResponseReady() {
		c.coalescedFrames = append(c.coalescedFrames, frame...)
		return nil
	}
	if len(c.coalescedFrames) > 0 {
		frame = append(c.coalescedFrames, frame...)
		c.coalescedFrames = c.coalescedFrames[:0]
	}
	return c.writeFrames(ctx, frame)
}

// pollDelayedFrames sends the delayed responses once they are due. It returns earlier if the responder has other work.
func (c *connection) pollDelayedFrames(ctx context.Context) error {
	for len(c.metadataDelay.frames) > 0 && ctx.Err() == nil && c.hasBacklog() && time.Now().Before(c.metadataDelay.deadline) {
		if len(c.queue) > 0 {
			return nil
		}
		time.Sleep(backlogPollInterval)
	}
	return c.sendDelayedFrames(ctx)
}

func (c *connection) sendDelayedFrames(ctx context.Context) error {
	frames := c.metadataDelay.frames
	if len(frames) == 0 {
		return nil
	}
	c.metadataDelay.frames = nil
	defer c.memory.release(len(frames))
	return c.writeFrames(ctx, frames)
}

// writeFrames ignores the reset of a producer with acks=0, because the receiver can still read the batches that preceded it.
func (c *connection) writeFrames(ctx context.Context, frames []byte) error {
	if ctx.Err() == nil {
		_ = c.socket.SetWriteDeadline(time.Now().Add(transferTimeout)) // Write reports a closed socket.
	}
	_, err := c.socket.Write(frames)
	if c.memory.waitsForCapacity.Load() && isReset(err) {
		c.hasSeenReset = true
		return nil
	}
	return err
}
