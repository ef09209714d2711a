package readfilter

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// untilReader ends pages before the first event whose timestamp is not before until.
//
// Only a committed batch with such a timestamp proves that no earlier event can follow. The member's
// own clock merely decides when to ask for one.
type untilReader struct {
	// source supplies the pages, and log is the Reader below it that omits no batch.
	source, log service.Reader
	until       time.Time
	// advanceLogTime and getLogStart may be nil.
	advanceLogTime func(context.Context) error
	getLogStart    func() event.LogPosition
}

func (r untilReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	waitEnd := time.Now().Add(request.Wait)
	// The log ends a wait only for an event, so the wait is divided at until.
	for minWait := time.Duration(0); ; minWait = untilCheckInterval {
		remaining := max(time.Until(waitEnd), 0)
		request.Wait = min(remaining, max(time.Until(r.until), minWait))
		page, err := r.source.Read(ctx, request)
		if err == nil {
			if page, err = r.limitPage(ctx, page); err != nil && page.From < page.NextOffset {
				return page, nil
			}
		}
		if err != nil {
			return service.Page{}, err
		}
		if page.IsUntilReached || page.From < page.NextOffset || request.Wait == remaining {
			return page, nil
		}
	}
}

// OpenTail returns a tail that ends with a page without events that has IsUntilReached.
func (r untilReader) OpenTail(ctx context.Context, from event.Offset) service.Tail {
	return &untilTail{Tail: r.source.OpenTail(ctx, from), ctx: ctx, reader: r}
}

type untilTail struct {
	service.Tail
	ctx    context.Context
	reader untilReader
	// finalPage and finalError, once either is set, are the next result.
	finalPage  service.Page
	finalError error
}

func (t *untilTail) NextPage() (service.Page, error) {
	for !t.finalPage.IsUntilReached && t.finalError == nil {
		page, err := t.Tail.NextPage()
		if err != nil {
			return page, err
		}
		// After an error the source would continue behind the whole page, so the tail ends with the limited part.
		limited, err := t.reader.limitPage(t.ctx, page)
		if t.finalError = err; err == nil {
			if !limited.IsUntilReached {
				return page, nil
			}
			t.finalPage = service.Page{From: limited.NextOffset, NextOffset: limited.NextOffset, EndOffset: limited.EndOffset, IsUntilReached: true}
		}
		if page.NextOffset = limited.NextOffset; page.From < page.NextOffset {
			return page, nil
		}
	}
	return t.finalPage, t.finalError
}

// limitPage fails if it cannot locate until, as when source has used up the deadline. It then returns the part of page
// that ends with its last batch before until, so that a reader still progresses. That part may be empty.
func (r untilReader) limitPage(ctx context.Context, page service.Page) (service.Page, error) {
	limited, err := r.truncateOmittedRange(ctx, r.truncatePage(page))
	if err != nil {
		page.NextOffset = r.findProvenEnd(page)
		return page, err
	}
	if !limited.IsUntilReached && limited.NextOffset >= limited.EndOffset && !time.Now().Before(r.until) {
		limited.IsUntilReached = r.confirmEnd(ctx, limited.NextOffset)
	}
	return limited, nil
}

// findProvenEnd returns the end of page's last batch before until, within the offsets that page covers.
func (r untilReader) findProvenEnd(page service.Page) event.Offset {
	end := page.From
	for _, batch := range page.Batches {
		if batch.Timestamp() < event.Timestamp(r.until.UnixNano()) {
			end = max(end, batch.EndOffset())
		}
	}
	return min(page.NextOffset, end)
}

// truncateOmittedRange lowers the NextOffset of a result of truncatePage if until is among the batches that
// source has omitted. They have no match, but the reader of the next period may have another filter.
func (r untilReader) truncateOmittedRange(ctx context.Context, page service.Page) (service.Page, error) {
	if r.isBeforeUntil(page) {
		return page, nil
	}
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	// A search by time that finds no event would need a leader, so the page's last event is read first.
	request := service.ReadRequest{From: page.NextOffset - 1, Limit: 1, Consistency: service.ConsistencyFollower, MinEndOffset: page.NextOffset}
	last, err := r.log.Read(ctx, request)
	if startOffset, isTrimmed := service.GetStartOffset(err); isTrimmed {
		// Another page below the start is not the period's last, because its reader may have lost events.
		if (page.IsUntilReached || page.NextOffset == startOffset) && r.mayHaveTrimmedUntil(startOffset) {
			page.NextOffset, page.IsUntilReached = r.findProvenEnd(page), true
		}
		return page, nil
	} else if err != nil || r.isBeforeUntil(last) {
		return page, err
	}
	request.From, request.Since, request.OmitsEvents = 0, r.until, true
	first, err := r.log.Read(ctx, request)
	if err != nil {
		return page, err
	}
	// The search returns the start of the log if a trim has removed until. The period must then not end at that start,
	// from which the reader of the next one would skip the removed events without an error.
	provenEnd := r.findProvenEnd(page)
	if first.From > provenEnd {
		request.From, request.Since = first.From-1, time.Time{}
		if _, err = r.log.Read(ctx, request); errors.Is(err, problem.Trimmed) {
			if err = nil; r.mayHaveTrimmedUntil(first.From) {
				first.From = provenEnd
			}
		}
	}
	page.NextOffset, page.IsUntilReached = min(max(first.From, page.From), page.NextOffset), true
	return page, err
}

// mayHaveTrimmedUntil is false if the last trimmed batch proves that all events below startOffset are before until.
func (r untilReader) mayHaveTrimmedUntil(startOffset event.Offset) bool {
	if r.getLogStart == nil {
		return true
	}
	start := r.getLogStart()
	return start.EndOffset < startOffset || start.Timestamp >= event.Timestamp(r.until.UnixNano())
}

// isBeforeUntil reports whether page itself proves that all offsets that it covers are before until.
func (r untilReader) isBeforeUntil(page service.Page) bool {
	until := event.Timestamp(r.until.UnixNano())
	return page.From == page.NextOffset || page.NextOffset <= page.EndOffset && page.EndTimestamp > 0 && page.EndTimestamp < until ||
		slices.ContainsFunc(page.Batches, func(batch event.Batch) bool { return batch.EndOffset() >= page.NextOffset && batch.Timestamp() < until })
}

// truncatePage keeps all batches, because they stay in memory and must be charged.
func (r untilReader) truncatePage(page service.Page) service.Page {
	until := event.Timestamp(r.until.UnixNano())
	if index := slices.IndexFunc(page.Batches, func(batch event.Batch) bool { return batch.Timestamp() >= until }); index >= 0 {
		end := max(page.Batches[index].FirstOffset(), page.From)
		page.NextOffset, page.IsUntilReached = min(page.NextOffset, end), page.NextOffset >= end
	} else {
		page.IsUntilReached = page.NextOffset >= page.EndOffset && page.EndTimestamp >= until
	}
	return page
}

// confirmEnd reports whether the leader proves that no event from nextOffset on is before until.
// After a failure the reader just asks again, as it does before until.
func (r untilReader) confirmEnd(ctx context.Context, nextOffset event.Offset) bool {
	ctx, cancel := context.WithTimeout(ctx, untilCheckInterval)
	defer cancel()
	request := service.ReadRequest{From: nextOffset, Limit: 1, Consistency: service.ConsistencyLeader}
	page, err := r.log.Read(ctx, request)
	if isIdle := err == nil && page.From == page.NextOffset; isIdle && !r.truncatePage(page).IsUntilReached && r.advanceLogTime != nil {
		if err = r.advanceLogTime(ctx); err == nil {
			page, err = r.log.Read(ctx, request)
		}
	}
	page = r.truncatePage(page)
	return err == nil && page.IsUntilReached && page.NextOffset == nextOffset
}
