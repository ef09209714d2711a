package service

import (
	"iter"

	"github.com/quorlog/quorlog/internal/event"
)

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
	return event.IterateRecords(p.Batches, p.From, p.NextOffset)
}
