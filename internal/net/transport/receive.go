package transport

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/memory/recycle"
)

type receiver struct {
	// pending holds received bytes that Receive has not returned. Its spare capacity is unshared.
	pending      []byte
	payloadLimit int
	deadline     time.Time
	// allocatedBytes is the size of the allocation that pending keeps in memory.
	allocatedBytes int
	// memory covers allocatedBytes while a frame is incomplete.
	memory budget.Reservation
	// remainingCopiedBytes is positive while frames get allocations of their own.
	remainingCopiedBytes atomic.Int64

	// recycled is nil, or holds the last frame and pending. See RecycleReads.
	recycled      *recycle.Buffer
	recyclesReads bool
	// scratch, unless nil, holds them instead, so that a frame which is refused at once causes no garbage.
	scratch *scratchBuffer

	scratchReader scratchReader
	// readSlots is nil unless SetReadSlots was called.
	readSlots   chan struct{}
	hasReadSlot bool
}

// SetReceiveDeadline makes Receive fail after deadline; the zero time disables that.
// Only the receiving goroutine may call it.
func (c *Conn) SetReceiveDeadline(deadline time.Time) {
	c.receiver.deadline = deadline
	_ = c.socket.SetReadDeadline(deadline) // Fails only on a closed socket, which Receive reports.
}

// SetReceiveBudget charges incomplete frames to memory. Receive fails if it has no capacity, and an
// eviction aborts the connection. Only the receiving goroutine may call it.
func (c *Conn) SetReceiveBudget(memory *budget.Budget) {
	c.receiver.memory = memory.NewReservation(c.Abort)
}

// SetReceiveLimit makes Receive fail at the header of a frame with more than payloadBytes. Only the
// receiving goroutine may call it.
func (c *Conn) SetReceiveLimit(payloadBytes int) { c.receiver.payloadLimit = payloadBytes }

// CopyNextFrames gives each of the next frames its own allocation. Frames otherwise share that of their
// read, so a request that waits would keep up to 256 KiB of refused ones in memory, which no queue counts.
// A server calls it, from any goroutine, whenever it refuses a request. After RecycleReads, only RetainFrame copies.
func (c *Conn) CopyNextFrames() { c.receiver.remainingCopiedBytes.Store(copiedFrameBytes) }

// RecycleReads makes each later frame valid only until the next Receive, unless RetainFrame is called for it.
// Only the receiving goroutine may call the two.
func (c *Conn) RecycleReads() { c.receiver.recyclesReads = true }

// RetainFrame keeps last, the result of Receive, valid until memory is released. It may move the payload, and memory may be nil.
func (c *Conn) RetainFrame(last *Frame) (memory *recycle.Buffer) {
	r := &c.receiver
	switch isShared := r.allocatedBytes > frameHeaderBytes+len(last.Payload); {
	case r.scratch == nil && (!isShared || r.remainingCopiedBytes.Load() <= 0):
		return r.recycled.Retain()
	case len(last.Payload) > recycle.MaxBytes:
		last.Payload = slices.Clone(last.Payload)
	default:
		memory = recycle.GetBuffer(len(last.Payload))
		last.Payload = slices.Clip(append(memory.Bytes[:0], last.Payload...))
	}
	return memory
}

// HasBufferedFrame reports whether Receive would return without reading the socket.
// Receivers use it to flush once for all frames of one read.
func (c *Conn) HasBufferedFrame() bool {
	return len(c.receiver.pending) >= getFrameLength(c.receiver.pending)
}

// Receive blocks until the next frame has arrived. It returns io.EOF if the peer closed the
// connection between frames. After any error the caller must Close.
func (c *Conn) Receive() (Frame, error) {
	if c.stripes != nil {
		return c.stripes.receiveFrame()
	}
	return c.receiveFrame()
}

func (c *Conn) receiveFrame() (Frame, error) {
	r := &c.receiver
	defer r.memory.Release()
	hasFrameDeadline := false
	for {
		length := getFrameLength(r.pending)
		if payloadLength := length - frameHeaderBytes; payloadLength > r.payloadLimit {
			return Frame{}, r.newLimitError(payloadLength)
		}
		if len(r.pending) >= length {
			if hasFrameDeadline {
				c.SetReceiveDeadline(r.deadline)
			}
			return parseFrame(r.takePending(length))
		}
		if r.returnScratch(); len(r.pending) == 0 {
			r.replaceRecycled(nil)
		} else if !r.reserveMemory(length) {
			return Frame{}, budget.ErrMemoryExhausted
		}
		if len(r.pending) > 0 && !hasFrameDeadline {
			if deadline := time.Now().Add(frameTimeout); r.deadline.IsZero() || deadline.Before(r.deadline) {
				hasFrameDeadline = true
				_ = c.socket.SetReadDeadline(deadline) // A closed socket fails the read below.
			}
		}
		c.ReleaseReadSlot()
		if err := c.readSocket(); err != nil {
			return Frame{}, err
		}
	}
}

// newLimitError keeps its arguments out of the stack frame of Receive, in which idle connections wait.
//
//go:noinline
func (r *receiver) newLimitError(payloadLength int) error {
	return fmt.Errorf("%w: payload has %d bytes and the limit is %d", ErrMalformedFrame, payloadLength, r.payloadLimit)
}

func (r *receiver) takePending(length int) (encoded []byte) {
	encoded = r.pending[:length]
	if r.pending = r.pending[length:]; len(r.pending) == 0 {
		r.pending = nil
	}
	if r.remainingCopiedBytes.Load() > 0 {
		if r.remainingCopiedBytes.Add(-int64(length)); r.allocatedBytes > length && !r.recyclesReads {
			encoded = slices.Clone(encoded)
		}
	}
	return encoded
}

// reserveMemory covers the incomplete frame of frameLength bytes. A small one is first copied out
// of the large read that it ended, so that pipelined small requests never need the budget.
func (r *receiver) reserveMemory(frameLength int) bool {
	if frameLength < budget.UnreservedBytes && r.allocatedBytes >= budget.UnreservedBytes {
		r.pending, r.allocatedBytes = slices.Clip(slices.Clone(r.pending)), len(r.pending)
	}
	return r.memory.Resize(r.allocatedBytes)
}

// extendPending calls read once. read returns a positive count or an error.
func (r *receiver) extendPending(read func([]byte) (int, error)) (err error) {
	var count int
	if target := r.pending[len(r.pending):cap(r.pending)]; len(target) == 0 {
		err = r.reallocatePending(read)
	} else if count, err = read(target); err == nil {
		r.pending = r.pending[:len(r.pending)+count]
	}
	if len(r.pending) > 0 && errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// reallocatePending is extendPending without spare capacity. It allocates only once read has succeeded.
func (r *receiver) reallocatePending(read func([]byte) (int, error)) error {
	data, scratch, err := r.scratchReader.readIntoScratch(read)
	if err != nil {
		return err
	}
	length := len(r.pending) + len(data)
	// The start of a large frame would be copied again with each read.
	if r.recyclesReads && r.remainingCopiedBytes.Load() > 0 && length <= len(scratch.bytes) && getFrameLength(r.pending) <= recycle.MaxBytes {
		copy(scratch.bytes[len(r.pending):], data)
		copy(scratch.bytes, r.pending)
		r.pending, r.scratch = scratch.bytes[:length:length], scratch
		r.replaceRecycled(nil)
		return nil
	}
	defer scratch.returnToPool()
	r.allocatedBytes = max(length, min(getFrameLength(r.pending), growthFactor*length))
	if len(r.pending) == 0 {
		r.allocatedBytes += getSpareBytes(data)
	}
	var recycled *recycle.Buffer
	var memory []byte
	if r.recyclesReads && r.allocatedBytes <= recycle.MaxBytes {
		recycled = recycle.GetBuffer(r.allocatedBytes)
		memory = recycled.Bytes[:0:r.allocatedBytes]
	} else {
		memory = make([]byte, 0, r.allocatedBytes)
	}
	r.pending = append(append(memory, r.pending...), data...)
	r.replaceRecycled(recycled)
	return nil
}

// returnScratch first copies the incomplete frame, if there is one.
func (r *receiver) returnScratch() {
	if r.scratch != nil {
		r.pending, r.allocatedBytes = slices.Clip(slices.Clone(r.pending)), len(r.pending)
		r.scratch.returnToPool()
		r.scratch = nil
	}
}

func (r *receiver) replaceRecycled(next *recycle.Buffer) {
	r.recycled.Release()
	r.recycled = next
}

// getSpareBytes returns the capacity for the rest of the last frame of data, which starts with a frame. A large frame
// is then read into its final allocation. It is 0 for a small frame, which is cheaper to copy than to read by itself.
func getSpareBytes(data []byte) int {
	for len(data) > getFrameLength(data) {
		data = data[getFrameLength(data):]
	}
	if length := getFrameLength(data); length >= minUncopiedFrameBytes && length <= growthFactor*len(data) {
		return length - len(data)
	}
	return 0
}
