package feed

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/quorlog/quorlog/internal/base/event"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// pageReader assembles the pages of reads from memory and cold batches.
type pageReader struct {
	log *Log
	// slots bounds the pages that are being assembled from cold batches. No slot waits for a reader.
	slots      *semaphore.Weighted
	prefetcher prefetcher
	// storedEventBytes is the mean of the latest page. It sizes the next page's first query.
	storedEventBytes atomic.Int64
}

// offsetSpan is the events with offsets in [from, end).
type offsetSpan struct{ from, end event.Offset }

// readPage returns the batches of up to limit events, and the offset after those events.
// from is below logPosition.EndOffset.
func (r *pageReader) readPage(ctx context.Context, from event.Offset, limit int, logPosition event.LogPosition) ([]event.Batch, event.Offset, error) {
	span := offsetSpan{from, min(from+event.Offset(limit), logPosition.EndOffset)}
	batches, err := r.prefetcher.takeSpan(ctx, span)
	if err != nil {
		return nil, 0, err
	}
	batches = event.LimitUncompressedBytes(batches, uncompressedPageBytes)
	nextOffset := min(span.end, feedplan.GetLastLogPosition(batches).EndOffset)
	next := offsetSpan{nextOffset, nextOffset + event.Offset(limit)}
	if limit > 1 && next.end <= logPosition.EndOffset && feedplan.CountBytes(batches) >= minPrefetchBytes && r.log.IsCold(next.from) {
		r.prefetcher.startSpan(ctx, next)
	}
	return batches, nextOffset, nil
}

// pageSlot is one reader's share of pageReader.slots. The methods of a nil pageSlot do nothing.
type pageSlot struct {
	slots  *semaphore.Weighted
	isHeld bool
}

func (s *pageSlot) acquire(ctx context.Context) (err error) {
	if s != nil {
		err = s.slots.Acquire(ctx, 1)
		s.isHeld = err == nil
	}
	return err
}

func (s *pageSlot) release() {
	if s != nil && s.isHeld {
		s.slots.Release(1)
		s.isHeld = false
	}
}

// readSpan returns the batches that cover a committed span, or its first pageBytes, or its readable prefix.
func (r *pageReader) readSpan(ctx context.Context, span offsetSpan) ([]event.Batch, error) {
	var slot *pageSlot
	if r.log.IsCold(span.from) {
		slot = &pageSlot{slots: r.slots}
		if err := slot.acquire(ctx); err != nil {
			return nil, err
		}
		defer slot.release()
	}
	var batches []event.Batch
	query := feedplan.NewQuery(feedplan.AtOffset(span.from), 0)
	query.EndOffset = span.end
	eventBytes := cmp.Or(int(r.storedEventBytes.Load())*9/8, assumedEventBytes)
	for next, byteCount := span.from, 0; next < span.end && byteCount < fullPageBytes; {
		query.MaxBytes = min(max(int(span.end-next)*eventBytes, byteCount/4), pageBytes-byteCount)
		retryTimeout := feedplan.IsolationTimeout
		if batches != nil {
			retryTimeout = 0 // The reader gets the prefix without a delay.
		}
		part, err := r.log.readForReader(ctx, fetchRequest{Query: query, readerOffset: span.from, slot: slot}, retryTimeout)
		if err != nil && batches != nil && !errors.Is(err, feedplan.ErrHistoryMismatch) {
			break // The next page starts at the unreadable batch, and reports the error.
		}
		if err == nil && batches != nil {
			err = feedplan.CheckContinuity(feedplan.GetLastLogPosition(batches), part[0])
		}
		if err != nil {
			return nil, err
		}
		last := feedplan.GetLastLogPosition(part)
		batches, byteCount = append(batches, part...), byteCount+feedplan.CountBytes(part)
		query.Start, next = feedplan.AtIndex(last.Index+1), last.EndOffset
		meanEventBytes := byteCount / int(next-batches[0].FirstOffset())
		r.storedEventBytes.Store(int64(meanEventBytes))
		eventBytes = 2 * meanEventBytes
	}
	return batches, nil
}
