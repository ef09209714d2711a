package feed

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/memory/ballast"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// offsetSpan is the events with offsets in [from, end).
type offsetSpan struct{ from, end event.Offset }

// readPage returns the batches of up to limit events, and the offset after those events.
// from is below log position.EndOffset.
func (l *Log) readPage(ctx context.Context, from event.Offset, limit int, logPosition event.LogPosition) ([]event.Batch, event.Offset, error) {
	span := offsetSpan{from, min(from+event.Offset(limit), logPosition.EndOffset)}
	batches, err := l.prefetcher.takeSpan(ctx, span)
	if err != nil {
		return nil, 0, err
	}
	batches = event.LimitUncompressedBytes(batches, uncompressedPageBytes)
	nextOffset := min(span.end, feedplan.GetLastLogPosition(batches).EndOffset)
	next := offsetSpan{nextOffset, nextOffset + event.Offset(limit)}
	if limit > 1 && next.end <= logPosition.EndOffset && feedplan.CountBytes(batches) >= minPrefetchBytes && l.IsCold(next.from) {
		l.prefetcher.startSpan(ctx, next)
	}
	return batches, nextOffset, nil
}

// IsCold reports whether offset precedes the batches in memory.
func (l *Log) IsCold(offset event.Offset) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return offset < l.view.Base().EndOffset
}

// pageSlot is one reader's share of Log.pageSlots. The methods of a nil pageSlot do nothing.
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
func (l *Log) readSpan(ctx context.Context, span offsetSpan) ([]event.Batch, error) {
	var slot *pageSlot
	if l.IsCold(span.from) {
		slot = &pageSlot{slots: l.pageSlots}
		if err := slot.acquire(ctx); err != nil {
			return nil, err
		}
		defer slot.release()
	}
	var batches []event.Batch
	query := feedplan.NewQuery(feedplan.AtOffset(span.from), 0)
	query.EndOffset = span.end
	eventBytes := cmp.Or(int(l.storedEventBytes.Load())*9/8, assumedEventBytes)
	for next, byteCount := span.from, 0; next < span.end && byteCount < fullPageBytes; {
		query.MaxBytes = min(max(int(span.end-next)*eventBytes, byteCount/4), pageBytes-byteCount)
		retryTimeout := feedplan.IsolationTimeout
		if batches != nil {
			retryTimeout = 0 // The reader gets the prefix without a delay.
		}
		part, err := l.readForReader(ctx, fetchRequest{Query: query, readerOffset: span.from, slot: slot}, retryTimeout)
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
		l.storedEventBytes.Store(int64(meanEventBytes))
		eventBytes = 2 * meanEventBytes
	}
	return batches, nil
}

// readForReader is a paced readQuery. With feedplan.IsolationTimeout it fails once the member counts as partitioned.
func (l *Log) readForReader(ctx context.Context, request fetchRequest, retryTimeout time.Duration) ([]event.Batch, error) {
	batches, err := l.readQuery(ctx, request, retryTimeout)
	if l.config.Role == service.RoleFollower {
		ballast.ObserveBytes(feedplan.CountBytes(batches))
	}
	return batches, err
}
