package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/base/memory/capacity"
)

// ErrQueueFull reports that a frame was not queued, because the peer reads too slowly.
var ErrQueueFull = errors.New("send queue is full")

type sender struct {
	// isYielding is true while a goroutine of FlushAfterYield has yet to flush.
	isYielding atomic.Bool

	mutex sync.Mutex
	// The queue is chunks followed by buffer, which collects headers and small parts.
	chunks [][]byte
	buffer []byte
	// blocks holds the memory of buffer last, and before it that of the copied chunks.
	blocks       []sendBlock
	writtenBytes int64
	// queuedBytes includes what the flushing goroutine has taken and not yet written.
	queuedBytes int
	queueLimit  int
	// progress, unless nil, is closed when queuedBytes next falls.
	progress chan struct{}

	// isFlushing gives one goroutine ownership of the fields below.
	isFlushing   bool
	writing      [][]byte
	writingIndex int
}

// SetQueueLimit replaces the default bound of 32 MiB on queued bytes.
func (c *Conn) SetQueueLimit(byteCount int) {
	c.sender.mutex.Lock()
	defer c.sender.mutex.Unlock()
	c.sender.queueLimit = byteCount
}

// QueuedBytes returns the byte count that the kernel has not yet accepted.
func (c *Conn) QueuedBytes() int {
	c.sender.mutex.Lock()
	defer c.sender.mutex.Unlock()
	return c.sender.queuedBytes
}

// Send is Queue followed by Flush. It never blocks.
func (c *Conn) Send(kind Kind, parts ...[]byte) error {
	err := c.Queue(kind, parts...)
	c.Flush()
	return err
}

// Queue adds a frame whose payload is the concatenation of parts, without a system call.
// Parts of 8 KiB or more are referenced and must not be modified afterwards; see IsCopied.
// After an error, no byte of the frame is ever sent.
func (c *Conn) Queue(kind Kind, parts ...[]byte) error {
	payloadLength := 0
	for _, part := range parts {
		payloadLength += len(part)
	}
	if limit := c.peer.Channel.getMaxPayloadBytes(); payloadLength > limit {
		return fmt.Errorf("frame payload has %d bytes and the limit is %d", payloadLength, limit)
	}
	if c.stripes != nil {
		return c.stripes.queueFrame(kind, payloadLength, parts)
	}
	return c.queueFrame(kind, payloadLength, parts)
}

func (c *Conn) queueFrame(kind Kind, payloadLength int, parts [][]byte) error {
	if c.ctx.Err() != nil {
		return net.ErrClosed
	}
	s := &c.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queuedBytes > 0 && s.queuedBytes+payloadLength > s.queueLimit {
		return ErrQueueFull
	}
	s.queuedBytes += frameHeaderBytes + payloadLength
	if cap(s.buffer)-len(s.buffer) < frameHeaderBytes {
		s.addBlock()
	}
	s.buffer = appendFrameHeader(s.buffer, kind, payloadLength, parts)
	for _, part := range parts {
		if IsCopied(part) {
			s.copyPart(part)
			continue
		}
		s.endChunk()
		s.chunks = append(s.chunks, part)
	}
	return nil
}

// QueueCopy is Queue that copies a payload of any length.
func (c *Conn) QueueCopy(kind Kind, payload []byte) error {
	if IsCopied(payload) {
		return c.Queue(kind, payload)
	}
	return c.Queue(kind, slices.Collect(slices.Chunk(payload, copyThresholdBytes-1))...)
}

// IsCopied reports whether Queue copies part, so that the caller may reuse its memory.
func IsCopied(part []byte) bool { return len(part) < copyThresholdBytes }

// Flush writes the queue on the calling goroutine as far as the kernel accepts it at once,
// and leaves the rest to a background goroutine. A write error closes the connection.
func (c *Conn) Flush() {
	for _, stripe := range c.stripes.listStripes() {
		stripe.Flush()
	}
	if c.tls != nil && c.QueuedBytes() > inlineEncryptionBytes {
		c.FlushAsync()
		return
	}
	if !c.sender.beginFlush() {
		return
	}
	if !c.writeOnce(false) {
		go c.writeUntilEmpty()
	}
}

// FlushAsync is Flush with no system call on the calling goroutine. Frames that are queued
// before the background goroutine runs share one write.
func (c *Conn) FlushAsync() {
	for _, stripe := range c.stripes.listStripes() {
		stripe.FlushAsync()
	}
	if c.sender.beginFlush() {
		go func() {
			if !c.writeOnce(false) {
				c.writeUntilEmpty()
			}
		}()
	}
}

// FlushAfterYield is FlushAsync that lets the runnable goroutines add their frames first. A new
// goroutine runs ahead of them, so on one thread each would otherwise make its own write.
func (c *Conn) FlushAfterYield() {
	// In an overloaded process a yield can last for a second, which must not delay a long queue.
	const maxHeldBytes = 16 << 10
	if c.QueuedBytes() >= maxHeldBytes {
		c.FlushAsync()
	} else if !c.sender.isYielding.Swap(true) {
		go func() {
			runtime.Gosched()
			c.sender.isYielding.Store(false)
			c.Flush()
		}()
	}
}

// WaitForQueue blocks until at most byteCount flushed bytes remain queued on each stream. Bulk senders call
// it between frames; WaitForQueue(ctx, 0) before Close delivers a last frame.
func (c *Conn) WaitForQueue(ctx context.Context, byteCount int) error {
	for _, stripe := range c.stripes.listStripes() {
		if err := stripe.WaitForQueue(ctx, byteCount); err != nil {
			return err
		}
	}
	s := &c.sender
	for {
		s.mutex.Lock()
		if s.queuedBytes <= byteCount {
			s.mutex.Unlock()
			return nil
		}
		if s.progress == nil {
			s.progress = make(chan struct{})
		}
		progress := s.progress
		s.mutex.Unlock()
		select {
		case <-progress:
		case <-c.ctx.Done():
			return net.ErrClosed
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *sender) beginFlush() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFlushing || s.queuedBytes == 0 {
		return false
	}
	s.isFlushing = true
	return true
}

func (c *Conn) writeUntilEmpty() {
	for isDone := false; !isDone; {
		isDone = c.writeOnce(true)
	}
}

// writeOnce performs one write and reports whether the flush has ended.
func (c *Conn) writeOnce(mayBlock bool) (isDone bool) {
	s := &c.sender
	if s.writingIndex == len(s.writing) {
		s.takeQueue()
	}
	count, err := c.writeChunks(s.writing[s.writingIndex:], mayBlock)
	if err != nil {
		c.Close()
		return true
	}
	return s.finishWrite(count)
}

func (s *sender) takeQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endChunk()
	s.writing, s.chunks, s.writingIndex = s.chunks, s.writing[:0], 0
}

// finishWrite consumes writtenBytes, and ends the flush if nothing remains.
func (s *sender) finishWrite(writtenBytes int) (isDone bool) {
	for remaining := writtenBytes; remaining > 0; s.writingIndex++ {
		chunk := s.writing[s.writingIndex]
		if remaining < len(chunk) {
			s.writing[s.writingIndex] = chunk[remaining:]
			break
		}
		remaining -= len(chunk)
		s.writing[s.writingIndex] = nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queuedBytes -= writtenBytes
	s.writtenBytes += int64(writtenBytes)
	s.releaseWrittenBlocks()
	if s.progress != nil {
		close(s.progress)
		s.progress = nil
	}
	if s.queuedBytes > 0 {
		return false
	}
	s.blocks = capacity.Trim(s.blocks)
	s.writing, s.chunks, s.writingIndex = capacity.Trim(s.writing[:0]), capacity.Trim(s.chunks), 0
	s.isFlushing = false
	return true
}
