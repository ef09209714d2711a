package service

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
)

const (
	// maxStatusBytes keeps a status within the frame of 8 MiB that every release accepts.
	maxStatusBytes = 7 << 20
	// statusSlotTimeout bounds how long the requests of other clients can delay a status.
	statusSlotTimeout = 500 * time.Millisecond
)

// OmittedCursorsWarning marks a Status that lacks its Cursors.
const OmittedCursorsWarning = "this status omits the cursors and the warnings about their quotas, because other requests use the memory for them or they exceed 7 MiB; `quorlog cursors` lists them"

// CursorReporter is implemented by an Inspector that has its own copy of the cursors. GetStatus
// omits them, because their cost depends on what clients have stored.
type CursorReporter interface {
	// AddCursorStatus sets status.Cursors, and adds the warnings about their quotas.
	AddCursorStatus(status *Status)
}

// GetStatusWithCursors is inspector.GetStatus with Status.Cursors. The caller must bound the concurrent calls.
func GetStatusWithCursors(inspector Inspector) Status {
	status := inspector.GetStatus()
	if reporter, hasCursors := inspector.(CursorReporter); hasCursors {
		reporter.AddCursorStatus(&status)
	}
	return status
}

// encodeJSON ends the document with a newline. Without HTML escaping, valid names at most double in length.
func encodeJSON(value any) ([]byte, error) {
	var document bytes.Buffer
	encoder := json.NewEncoder(&document)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return document.Bytes(), err
}

// EncodeDocument returns value as JSON, and charges it to memory, a reservation of Resources.ClientMemory.
func (b *Backend) EncodeDocument(memory *budget.Reservation, value any) ([]byte, error) {
	document, err := encodeJSON(value)
	if err != nil {
		return nil, err
	}
	return b.chargeDocument(memory, document)
}

func (b *Backend) chargeDocument(memory *budget.Reservation, document []byte) ([]byte, error) {
	// The upper bound lets a document of any size be sent while no other client uses the budget.
	if !memory.Resize(min(len(document), b.Resources.ClientMemory.Limit)) {
		return nil, budget.ErrMemoryExhausted
	}
	return document, nil
}

// EncodeList is EncodeDocument for a value that takes megabytes to build. It calls buildList in one of slots.
func (b *Backend) EncodeList(ctx context.Context, slots budget.DecoderSlots, memory *budget.Reservation, buildList func() (any, error)) ([]byte, error) {
	if !slots.AcquireWithContext(ctx) {
		return nil, errListSlotTimeout
	}
	defer slots.Release()
	list, err := buildList()
	if err != nil {
		return nil, err
	}
	return b.EncodeDocument(memory, list)
}

// EncodeStatus is EncodeDocument for a result of GetStatus, to which it adds the cursors. Operators need
// the rest during any overload, so it omits the cursors instead of failing.
func (b *Backend) EncodeStatus(memory *budget.Reservation, status Status) ([]byte, error) {
	if reporter, hasCursors := b.Inspector.(CursorReporter); hasCursors {
		if document := b.encodeStatusWithCursors(memory, status, reporter); document != nil {
			return document, nil
		}
		status.Warnings = append(slices.Clip(status.Warnings), OmittedCursorsWarning)
	}
	return encodeJSON(status)
}

// encodeStatusWithCursors returns nil if no slot or memory is available, or if the result exceeds maxStatusBytes.
func (b *Backend) encodeStatusWithCursors(memory *budget.Reservation, status Status, reporter CursorReporter) []byte {
	ctx, cancel := context.WithTimeout(context.Background(), statusSlotTimeout)
	defer cancel()
	if !b.Resources.StatusSlots.AcquireWithContext(ctx) {
		return nil
	}
	defer b.Resources.StatusSlots.Release()
	reporter.AddCursorStatus(&status)
	document, err := b.EncodeDocument(memory, status)
	if err != nil || len(document) > maxStatusBytes {
		memory.Release()
		return nil
	}
	return document
}
