package readbudget

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/read/readfilter"
)

// pageSource is the service.Reader below the filter of one read or tail. It returns only charged pages.
type pageSource struct {
	service.Reader
	owner      *Reader
	isFiltered bool
	// selectionBytes bounds what the filter of a read has selected from the earlier pages.
	selectionBytes int
	// selectionChargeBytes is the part of the current charge that covers the largest possible selection.
	selectionChargeBytes int
	// chargedEnd is the NextOffset of the charged page.
	chargedEnd event.Offset
	// requiredBytes is the size of the charge that last failed.
	requiredBytes int
}

func (s *pageSource) decodesEvents() bool { return s.isFiltered || s.owner.format.DecodesEvents }

// measurePage returns the charge for page, whose batches are a part of heldBatches.
func (s *pageSource) measurePage(page *service.Page, heldBatches []event.Batch) (required charge) {
	if required.addStoredBatches(heldBatches); s.decodesEvents() {
		required.addDecodings(page)
	}
	eventBytes := page.CountUncompressedBytes()
	if s.isFiltered {
		eventBytes = readfilter.BoundSelectionBytes(s.selectionBytes, *page)
		s.selectionChargeBytes = readfilter.BoundSelectionCapacity(eventBytes)
		required.privateBytes += s.selectionChargeBytes
	}
	required.privateBytes += s.owner.format.GetBufferBytes(*page, eventBytes)
	return required
}

// chargePage covers page. It first shortens a page that exceeds the limit of its class, down to one batch.
func (s *pageSource) chargePage(page *service.Page, heldBatches []event.Batch) bool {
	required := s.measurePage(page, heldBatches)
	for required.countBytes() > s.owner.client.Budget.GetReadLimit() && len(page.Batches) > 1 {
		prefix, _ := page.Split(len(page.Batches) / 2)
		if prefix.NextOffset == prefix.From {
			break // A page without events would look like the end of the log.
		}
		*page = prefix
		required = s.measurePage(page, heldBatches)
	}
	if !s.owner.replaceCharge(required) {
		s.requiredBytes = required.countBytes()
		return false
	}
	if page.NextOffset >= page.EndOffset {
		s.owner.client.hasReachedEnd.Store(true)
	}
	page.Decodings, s.chargedEnd = required.getDecodings(), page.NextOffset
	return true
}

// refundSelection lowers the charge to the real size of a tail's last selection from the charged page.
func (s *pageSource) refundSelection(filtered service.Page) {
	if filtered.Selection != nil && filtered.NextOffset == s.chargedEnd {
		s.owner.memory.Shrink(s.selectionChargeBytes - cap(filtered.Selection.Encoded))
		s.selectionChargeBytes = 0
	}
}

func (s *pageSource) Read(ctx context.Context, request service.ReadRequest) (service.Page, error) {
	// A filter waits for events only until it has selected one.
	hasSelection := s.selectionBytes > 0 && request.Wait == 0
	if !hasSelection {
		s.selectionBytes = 0
		s.owner.Release()
	}
	for {
		page, err := s.Reader.Read(ctx, request)
		if err != nil {
			return page, err
		}
		if s.chargePage(&page, page.Batches) {
			s.selectionBytes = readfilter.BoundSelectionBytes(s.selectionBytes, page)
			return page, nil
		}
		// The filter then answers with its selection, which a wait would leave uncharged.
		if hasSelection {
			return service.Page{}, budget.ErrMemoryExhausted
		}
		if err := s.owner.awaitMemory(ctx, s.requiredBytes); err != nil {
			return service.Page{}, err
		}
	}
}
