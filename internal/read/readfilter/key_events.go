package readfilter

import (
	"bytes"
	"sync"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

var decoderPool = sync.Pool{New: func() any { return new(event.RecordDecoder) }}

// selectKeyEvents copies the events of page that have key. It suits a few events in batches that no other
// reader needs: it parses only their appends, and neither allocates nor retains the decompressed batches.
func selectKeyEvents(page service.Page, key []byte) (*event.Selection, error) {
	decoder, selection := decoderPool.Get().(*event.RecordDecoder), new(event.Selection)
	defer decoderPool.Put(decoder)
	for _, batch := range page.Batches {
		for view, err := range decoder.IterateViews(batch, page.From, page.NextOffset) {
			if err != nil {
				return nil, err
			}
			if bytes.Equal(view.Key, key) {
				selection.Add(view)
			}
		}
	}
	return selection, nil
}
