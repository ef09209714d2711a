package readbudget

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// suspendableTail is the source of a tail that must hold no read-ahead while it waits.
type suspendableTail struct {
	ctx context.Context
	log service.Reader
	// source is nil while the tail is suspended.
	source service.Tail
	// next is where the tail resumes. The embedding type advances it.
	next, endOffset event.Offset
}

// pullPage resumes a suspended tail.
func (t *suspendableTail) pullPage() (service.Page, error) {
	if t.source == nil {
		t.source = t.log.OpenTail(t.ctx, t.next)
	}
	page, err := t.source.NextPage()
	t.endOffset = page.EndOffset
	return page, err
}

func (t *suspendableTail) suspend() {
	if t.source != nil {
		t.source.Close()
		t.source = nil
	}
}

func (t *suspendableTail) Close() { t.suspend() }

func (t *suspendableTail) buildIdlePage() service.Page {
	return service.Page{From: t.next, NextOffset: t.next, EndOffset: t.endOffset}
}
