package service

import (
	"iter"

	"github.com/quorlog/quorlog/internal/event"
)

// decodeBytes bounds what Page.Records decompresses at once. One batch may exceed it.
const decodeBytes = 2 << 20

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

// Records iterates over the page's events. An error ends the iteration.
func (p Page) Records() iter.Seq2[event.Record, error] {
	if p.Selection != nil {
		return p.Selection.Records(p.From, p.NextOffset)
	}
	return func(yield func(event.Record, error) bool) {
		for remaining := p.Batches; len(remaining) > 0; {
			group := event.LimitUncompressedBytes(remaining, decodeBytes)
			remaining = remaining[len(group):]
			for record, err := range event.IterateRecords(group, p.From, p.NextOffset) {
				if !yield(record, err) || err != nil {
					return
				}
			}
		}
	}
}
