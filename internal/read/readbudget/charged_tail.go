package readbudget

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// chargedTail returns the pages of a pageSource's Reader in charged parts. A page is charged until the call after its last part.
type chargedTail struct {
	suspendableTail
	charger *pageSource
	// heldBatches are those of the page in progress, and remainder is what follows the last returned part.
	heldBatches []event.Batch
	remainder   service.Page
	isCharged   bool
	// granted is nil unless the tail waits for memory.
	granted <-chan struct{}
}

func (s *pageSource) OpenTail(ctx context.Context, from event.Offset) service.Tail {
	return &chargedTail{suspendableTail: suspendableTail{ctx: ctx, log: s.Reader, next: from}, charger: s}
}

func (t *chargedTail) NextPage() (service.Page, error) {
	for {
		if t.granted != nil {
			select {
			case <-t.granted:
				t.granted = nil
			case <-t.ctx.Done():
				return service.Page{}, t.ctx.Err()
			case <-time.After(keepAliveInterval):
				return t.buildIdlePage(), nil
			}
		}
		isIdle := false
		if t.remainder.Batches == nil {
			if t.isCharged {
				t.releasePage()
			}
			page, err := t.pullPage()
			if err != nil {
				return service.Page{}, err
			}
			t.heldBatches, t.remainder, isIdle = page.Batches, page, page.From == page.NextOffset
		}
		// A part without events would look like an idle log.
		if part, isCharged := t.chargeNextPart(); isCharged && (part.From < part.NextOffset || isIdle) {
			return part, nil
		}
	}
}

// chargeNextPart discards the page and joins the queue for memory if the part does not fit.
func (t *chargedTail) chargeNextPart() (_ service.Page, isCharged bool) {
	part, _ := t.charger.splitPage(t.remainder)
	if !t.charger.chargePage(&part, t.heldBatches) {
		t.releasePage()
		t.suspend()
		t.granted = t.charger.owner.enqueueReservation(t.charger.requiredBytes)
		return service.Page{}, false
	}
	_, t.remainder = t.remainder.Split(len(part.Batches))
	t.next, t.isCharged = part.NextOffset, true
	return part, true
}

func (t *chargedTail) releasePage() {
	t.heldBatches, t.remainder, t.isCharged = nil, service.Page{}, false
	t.charger.owner.Release()
}

// splitPage bounds what is decompressed at once. A tail's page is bounded only in stored bytes.
func (s *pageSource) splitPage(page service.Page) (part, remainder service.Page) {
	if !s.decodesEvents() {
		return page, service.Page{}
	}
	maxBytes := maxPartBytes
	if s.owner.isProvenToRead() {
		maxBytes = maxPriorityPartBytes
	}
	return page.Split(len(event.LimitUncompressedBytes(page.Batches, maxBytes)))
}
