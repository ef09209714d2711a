package client

import (
	"iter"
	"sync"

	"github.com/quorlog/quorlog/internal/base/service"
)

// tailPage is a received page. One of a replay is decoded while the consumer processes its predecessors.
type tailPage struct {
	service.Page
	// awaitDecoded is nil unless the page is decoded ahead.
	awaitDecoded func() (Page, error)
}

func newTailPage(received service.Page) tailPage {
	page := tailPage{Page: received}
	// The Record values of millions of tiny events would take 50 times the memory of their page.
	if received.CountBytes() >= minReplayPageBytes && received.NextOffset-received.From <= service.MaxPageEvents {
		page.awaitDecoded = sync.OnceValues(func() (Page, error) { return decodePage(received) })
		go func() { _, _ = page.awaitDecoded() }() // The consumer's call returns the same result.
	}
	return page
}

func (p tailPage) decodeRecords() (Page, error) {
	if p.awaitDecoded == nil {
		return decodePage(p.Page)
	}
	return p.awaitDecoded()
}

func (p tailPage) iterateRecords() iter.Seq2[Record, error] {
	if p.awaitDecoded == nil {
		return func(yield func(Record, error) bool) {
			var record Record
			movingOffsets := listMovingOffsets(p.Page)
			for source, err := range p.Records() {
				if record.assign(&source, movingOffsets); !yield(record, err) {
					return
				}
			}
		}
	}
	return func(yield func(Record, error) bool) {
		decoded, err := p.awaitDecoded()
		if err != nil {
			yield(Record{}, err)
		}
		for _, record := range decoded.Records {
			if !yield(record, nil) {
				return
			}
		}
	}
}
