package readfilter

import (
	"context"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// keyedReader returns pages with only the batches in which the index expects key.
type keyedReader struct {
	log   service.Reader
	index service.KeyIndex
	key   []byte
	// slowKeys outlives the request, so that its retry does not repeat parallel reads that timed out.
	slowKeys *service.SlowKeySet
	// memory covers the parts of a page while they are read.
	memory *budget.Budget
	// candidates is the result of the last search, and is valid from the offset searchedFrom.
	candidates   service.Candidates
	searchedFrom event.Offset
	// isIndexed is false while candidates is a range to scan.
	isIndexed bool
	// mergedGapEvents and parallelSpanCount follow the size of the last page's batches, so that a
	// large batch is read once, and few reads exceed maxKeyedPageBytes.
	mergedGapEvents   event.Offset
	parallelSpanCount int
}

func (r *keyedReader) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	// The batch at From is usually old, and may be only in the archive.
	probe := request
	probe.Limit, probe.OmitsEvents = 1, true
	page, err := r.log.Read(ctx, probe)
	if err != nil || page.From >= page.EndOffset {
		return page, err
	}
	r.updateCandidates(ctx, service.OffsetSpan{From: page.From, End: page.EndOffset}, request.Limit)
	startTime := time.Now()
	if r.slowKeys.ContainsKey(r.key, startTime) {
		r.parallelSpanCount = 1
	}
	var spans []service.OffsetSpan
	spans, page.NextOffset = r.selectSpans(service.OffsetSpan{From: page.From, End: min(r.candidates.End, page.EndOffset)}, request.Limit)
	err = r.readSpans(ctx, &page, spans)
	if err != nil && len(spans) > 1 && time.Since(startTime) >= minSlowReadDuration {
		// The page needs its first span, from which the others may have taken the bandwidth.
		r.slowKeys.AddKey(r.key, time.Now().Add(slowKeyLifetime))
	}
	return page, err
}

func (r *keyedReader) OpenTail(ctx context.Context, from event.Offset) service.Tail {
	return &keyedTail{ctx: ctx, reader: r, next: from}
}

// keyedTail uses the index until it is near the end of the log.
type keyedTail struct {
	ctx       context.Context
	reader    *keyedReader
	next      event.Offset
	isNearEnd bool
	// live is nil until the call after the last page from the index.
	live service.Tail
}

func (t *keyedTail) NextPage() (service.Page, error) {
	for !t.isNearEnd {
		ctx, cancel := context.WithTimeout(t.ctx, service.DefaultTimeout)
		page, err := t.reader.Read(ctx, service.ReadRequest{From: t.next, Limit: service.MaxPageEvents, Consistency: service.ConsistencyFollower})
		if cancel(); err != nil {
			return service.Page{}, err
		}
		t.next, t.isNearEnd = page.NextOffset, page.NextOffset >= page.EndOffset || page.EndOffset-page.NextOffset < minIndexedEvents
		if page.From < page.NextOffset {
			return page, nil
		}
	}
	if t.live == nil {
		t.live = t.reader.log.OpenTail(t.ctx, t.next)
	}
	return t.live.NextPage()
}

func (t *keyedTail) Close() {
	if t.live != nil {
		t.live.Close()
	}
}

// updateCandidates makes r.candidates cover the start of remaining, and drops the spans before it.
func (r *keyedReader) updateCandidates(ctx context.Context, remaining service.OffsetSpan, limit int) {
	if remaining.From < r.searchedFrom || remaining.From >= r.candidates.End {
		scanEnd := min(remaining.From+event.Offset(max(limit, minIndexedEvents)), remaining.End)
		r.candidates = service.Candidates{Spans: []service.OffsetSpan{{From: remaining.From, End: scanEnd}}, End: scanEnd}
		if r.isIndexed = false; remaining.End-remaining.From >= minIndexedEvents {
			if found, err := r.index.FindCandidates(ctx, r.key, remaining.From, min(limit, maxCandidateSpans)); err == nil && found.End > remaining.From {
				r.candidates, r.isIndexed = found, true
			}
		}
	}
	r.searchedFrom = remaining.From
	for len(r.candidates.Spans) > 0 && r.candidates.Spans[0].End <= remaining.From {
		r.candidates.Spans = r.candidates.Spans[1:]
	}
}

// selectSpans returns the reads of one page, which have every candidate from searched.From to nextOffset.
func (r *keyedReader) selectSpans(searched service.OffsetSpan, limit int) (spans []service.OffsetSpan, nextOffset event.Offset) {
	longSpanEvents := longSpanGapCount * r.mergedGapEvents
	for _, span := range r.candidates.Spans {
		if span.From >= searched.End {
			break
		}
		span = service.OffsetSpan{From: max(span.From, searched.From), End: min(span.End, searched.End)}
		if len(spans) == 0 || span.From > spans[len(spans)-1].End+r.mergedGapEvents {
			if len(spans) >= min(r.parallelSpanCount, limit) {
				return spans, span.From
			}
			spans = append(spans, span)
		}
		last := &spans[len(spans)-1]
		if last.End = span.End; last.End-last.From > longSpanEvents {
			last.End = min(last.End, last.From+max(longSpanEvents, event.Offset(limit)))
			return spans, last.End
		}
	}
	return spans, searched.End
}

// readSpans sets page.Batches, and lowers page.NextOffset to the first candidate that they lack.
func (r *keyedReader) readSpans(ctx context.Context, page *service.Page, spans []service.OffsetSpan) error {
	isSparse := r.isIndexed && !slices.ContainsFunc(spans, func(span service.OffsetSpan) bool { return span.End-span.From > 2*r.mergedGapEvents })
	parts, failures := r.readParts(ctx, spans, isSparse)
	isSparse = isSparse && (len(parts) == 0 || parts[0].KeyEvents != nil)
	if page.Batches = nil; isSparse {
		page.KeyEvents = new(event.Selection)
	}
	byteCount := 0
	for i, part := range parts {
		if i == 0 && failures[i] != nil {
			return failures[i]
		}
		if failures[i] != nil || i > 0 && byteCount+part.CountUncompressedBytes() > maxKeyedPageBytes {
			page.NextOffset = spans[i].From
			break
		}
		for _, batch := range part.Batches {
			if len(page.Batches) == 0 || batch.Index() > page.Batches[len(page.Batches)-1].Index() {
				page.Batches, byteCount = append(page.Batches, batch), byteCount+batch.UncompressedLength()
				r.mergedGapEvents = event.Offset(max(batch.EventCount(), minMergedGapEvents))
			}
		}
		if isSparse {
			page.KeyEvents.Encoded = append(page.KeyEvents.Encoded, part.KeyEvents.Encoded...)
		}
		r.parallelSpanCount = min(max(maxKeyedPageBytes*(i+1)/max(byteCount, 1), 1), maxParallelSpans)
		if part.NextOffset < spans[i].End {
			page.NextOffset = part.NextOffset
			break
		}
	}
	return nil
}
