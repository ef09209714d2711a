// Package readbudget charges the pages that an API holds for its clients to a budget.Budget: the
// stored batches, their decompressed payloads, a filter's selection and the API's buffers.
//
// A reader whose page does not fit discards it, waits in a queue, and reads it again. It thus holds
// nothing while it waits. See journal/decisions/client-budgets.md.
package readbudget

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/read/readfilter"
)

// Client is what the reads of one connection have in common. It is safe for concurrent use.
type Client struct {
	Budget *budget.Budget
	// Support may be nil.
	Support *service.ReadSupport
	// Evict closes the connection without blocking.
	Evict     func()
	sentBytes atomic.Int64
	// hasReachedEnd is true once a page has ended with the log, so that the client is not replaying.
	hasReachedEnd atomic.Bool
}

// Format describes what an API does with a page.
type Format struct {
	// DecodesEvents is false if the API sends batches as they are stored.
	DecodesEvents bool
	// AuthorizesTopics is true if the API itself checks the topic of each event that it sends.
	AuthorizesTopics bool
	// GetBufferBytes returns the size of the API's buffers for page, whose events have at most eventBytes.
	GetBufferBytes func(page service.Page, eventBytes int) int
}

// Reader holds one page at a time. One goroutine at a time may use it.
type Reader struct {
	client  *Client
	log     service.Reader
	format  Format
	support *service.ReadSupport
	memory  budget.Reservation
}

// NewReader returns a Reader that holds nothing.
func (c *Client) NewReader(log service.Reader, format Format) *Reader {
	support := c.Support
	if support == nil {
		support = new(service.ReadSupport)
	}
	return &Reader{client: c, log: log, format: format, support: support, memory: c.Budget.NewReservation(c.Evict)}
}

// Read is readfilter.Read. The page is charged until Release or the next call. Read returns
// budget.ErrMemoryExhausted if ctx ends while it waits for memory.
func (r *Reader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	if err := r.authorizeFilter(ctx, request.Filter); err != nil {
		return service.Page{}, err
	}
	if request.IsLast {
		return r.readLastEvent(ctx, request)
	}
	return r.readPage(ctx, request)
}

func (r *Reader) readPage(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	startTime := time.Now()
	page, err := readfilter.Read(ctx, r.newPageSource(request), request)
	if r.support.ObserveRead != nil && !errors.Is(ctx.Err(), context.Canceled) {
		r.support.ObserveRead(request, time.Since(startTime), err)
	}
	if err != nil {
		r.Release()
	} else if page.Selection != nil {
		// The scanned batches are garbage now. A failure leaves the previous charge, which included the selection.
		r.replaceCharge(charge{privateBytes: cap(page.Selection.Encoded) + r.format.GetBufferBytes(page, page.CountBytes())})
	}
	return page, err
}

// Tail is readfilter.Tail. A page is charged until deliver returns.
func (r *Reader) Tail(ctx context.Context, request service.ReadRequest, deliver func(service.Page) error) error {
	if err := r.authorizeFilter(ctx, request.Filter); err != nil {
		return err
	}
	defer r.Release()
	r.support.TailCount.Add(1)
	defer r.support.TailCount.Add(-1)
	source := r.newPageSource(request)
	return readfilter.Tail(ctx, source, request, func(page service.Page) error {
		source.refundSelection(page)
		return deliver(page)
	})
}

func (r *Reader) newPageSource(request service.ReadRequest) *pageSource {
	return &pageSource{Reader: readfilter.NewSource(r.log, r.support, r.client.Budget, request), owner: r, isFiltered: !request.Filter.IsZero()}
}

// ReserveBytes replaces the charge for a page with byteCount, for an API that has copied the page.
func (r *Reader) ReserveBytes(ctx context.Context, byteCount int) error {
	for !r.replaceCharge(charge{privateBytes: byteCount}) {
		if err := r.awaitMemory(ctx, byteCount); err != nil {
			return err
		}
	}
	return nil
}

// RecordProgress states that the connection has accepted byteCount more bytes, which postpones its eviction.
func (r *Reader) RecordProgress(byteCount int) {
	r.client.sentBytes.Add(int64(byteCount))
	r.support.SentBytes.Add(int64(byteCount))
	// A replay whose socket has room never blocks. Live tails would wait for a time slice of each one.
	// With idle threads, a yield would only wake them.
	if r.memory.Renew(); byteCount >= minYieldBytes && r.client.Budget.CountHolders() > budget.GetThreadLimit() {
		runtime.Gosched()
	}
}

// Release ends the charge. The Reader stays usable.
func (r *Reader) Release() { r.memory.Release() }

func (r *Reader) isProvenToRead() bool { return r.client.sentBytes.Load() >= prioritySentBytes }

// selectClass keeps a burst of new replays, which may never be read, from delaying all other readers.
func (r *Reader) selectClass(byteCount int) budget.Class {
	if byteCount <= maxPriorityBytes || r.isProvenToRead() || r.client.hasReachedEnd.Load() {
		return budget.ClassPriorityRead
	}
	return budget.ClassRead
}

// replaceCharge caps a charge that could never be granted, so that its holder is alone in its class.
func (r *Reader) replaceCharge(next charge) bool {
	if limit := r.client.Budget.GetReadLimit(); next.countBytes() > limit {
		next = charge{privateBytes: limit}
	}
	return r.memory.Replace(r.selectClass(next.countBytes()), next.privateBytes, next.blocks)
}

func (r *Reader) enqueueReservation(byteCount int) (granted <-chan struct{}) {
	r.support.MemoryWaitCount.Add(1)
	byteCount = min(byteCount, r.client.Budget.GetReadLimit())
	return r.memory.Enqueue(r.selectClass(byteCount), byteCount)
}

func (r *Reader) awaitMemory(ctx context.Context, byteCount int) error {
	if !notify.Wait(ctx, r.enqueueReservation(byteCount)) {
		r.Release()
		return budget.ErrMemoryExhausted
	}
	return nil
}
