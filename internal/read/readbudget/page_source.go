package readbudget

import (
	"context"
	"errors"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/read/readfilter"
)

var errPageDiscarded = errors.New("the page does not fit the budget")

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

func (s *pageSource) Tail(ctx context.Context, from event.Offset, deliver func(service.Page) error) error {
	var endOffset event.Offset
	deliverParts := func(page service.Page) error {
		defer s.owner.Release()
		endOffset = page.EndOffset
		for remainder := page; ; {
			part, _ := s.splitPage(remainder)
			if !s.chargePage(&part, page.Batches) {
				return errPageDiscarded
			}
			_, remainder = remainder.Split(len(part.Batches))
			// A part without events would look like an idle log.
			if part.From < part.NextOffset || page.From == page.NextOffset {
				if err := deliver(part); err != nil {
					return err
				}
			}
			if from = part.NextOffset; remainder.Batches == nil {
				return nil
			}
		}
	}
	for {
		// Ending the underlying tail frees its read-ahead as well as the page.
		if err := s.Reader.Tail(ctx, from, deliverParts); !errors.Is(err, errPageDiscarded) {
			return err
		}
		for granted := s.owner.enqueueReservation(s.requiredBytes); granted != nil; {
			select {
			case <-granted:
				granted = nil
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(keepAliveInterval):
				if err := deliver(service.Page{From: from, NextOffset: from, EndOffset: endOffset}); err != nil {
					return err
				}
			}
		}
	}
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
