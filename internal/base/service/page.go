package service

import (
	"iter"
	"math"

	"github.com/quorlog/quorlog/internal/base/event"
)

// decodeBytes bounds what Page.Records decompresses at once. One batch may exceed it.
const decodeBytes = 2 << 20

// Page holds the committed events with offsets in [From, NextOffset).
type Page struct {
	// Batches are consecutive and cover the page. They may hold other events too. Below a filter
	// by key, those without that key may be omitted.
	Batches []event.Batch
	// KeyEvents, unless nil, has all events of the page with that key, so that Batches need no decoding.
	KeyEvents *event.Selection
	// Selection replaces Batches in a filtered page, and is otherwise nil.
	Selection  *event.Selection
	From       event.Offset
	NextOffset event.Offset
	// EndOffset is the exclusive end of the committed log as the member knows it.
	EndOffset event.Offset
	// EndTimestamp is at most the timestamp of any event at or after EndOffset. It is not sent to clients.
	EndTimestamp event.Timestamp
	// IsUntilReached is true if no event at or after NextOffset is, or will be, before the request's Until.
	IsUntilReached bool
	// IsLeaderRead is true when the read had ConsistencyLeader.
	IsLeaderRead bool
	// Decodings may name batches whose decoding is shared with other readers.
	Decodings map[event.Index]*event.SharedDecoding
}

// CountBytes returns the total size of the page's batches, or of its selection.
func (p Page) CountBytes() (byteCount int) {
	if p.Selection != nil {
		return len(p.Selection.Encoded)
	}
	for _, batch := range p.Batches {
		byteCount += len(batch)
	}
	return byteCount
}

// CountUncompressedBytes is CountBytes for the batches after decompression.
func (p Page) CountUncompressedBytes() (byteCount int) {
	if p.Selection != nil {
		return len(p.Selection.Encoded)
	}
	for _, batch := range p.Batches {
		byteCount += batch.UncompressedLength()
	}
	return byteCount
}

// Split returns the part of the page that is in its first batchCount batches, and the remainder,
// which has no batches if there are no more.
func (p Page) Split(batchCount int) (prefix, remainder Page) {
	prefix, remainder = p, p
	if remainder.Batches, remainder.From = nil, p.NextOffset; batchCount < len(p.Batches) {
		boundary := min(max(p.Batches[batchCount].FirstOffset(), p.From), p.NextOffset)
		prefix.Batches, prefix.NextOffset = p.Batches[:batchCount], boundary
		prefix.IsUntilReached = p.IsUntilReached && boundary == p.NextOffset
		remainder.Batches, remainder.From = p.Batches[batchCount:], boundary
	}
	return prefix, remainder
}

// Records iterates over the page's events. An error ends the iteration.
func (p Page) Records() iter.Seq2[event.Record, error] { return event.DecodeRecords(p.IterateViews()) }

// IterateViews is Records that yields the same view with new content each time. Members use it,
// because decoded headers take up to 24 times their stored size.
func (p Page) IterateViews() iter.Seq2[*event.RecordView, error] {
	if p.Selection != nil {
		return p.Selection.IterateViews(p.From, p.NextOffset)
	}
	return p.IterateMatches(event.Filter{})
}

// IterateMatches is IterateViews for the events that match filter. The page must not have a Selection.
func (p Page) IterateMatches(filter event.Filter) iter.Seq2[*event.RecordView, error] {
	if p.KeyEvents != nil {
		return p.iterateKeyEvents(filter)
	}
	return func(yield func(*event.RecordView, error) bool) {
		for remaining := p.Batches; len(remaining) > 0; {
			group := event.LimitUncompressedBytes(remaining, decodeBytes)
			remaining = remaining[len(group):]
			for view, err := range (event.Scan{Batches: group, From: p.From, End: p.NextOffset, Filter: filter, Decodings: p.Decodings}).IterateViews() {
				if !yield(view, err) || err != nil {
					return
				}
			}
		}
	}
}

func (p Page) iterateKeyEvents(filter event.Filter) iter.Seq2[*event.RecordView, error] {
	return func(yield func(*event.RecordView, error) bool) {
		for view, err := range p.KeyEvents.IterateViews(0, math.MaxUint64) {
			isSkipped := err == nil && (view.Offset < p.From || view.Offset >= p.NextOffset || !filter.Matches(view))
			if !isSkipped && !yield(view, err) || err != nil {
				return
			}
		}
	}
}
