package httpapi

import (
	"context"

	"github.com/quorlog/quorlog/internal/budget"
	"github.com/quorlog/quorlog/internal/service"
)

// recordOverheadBytes approximates an event's JSON without its data.
const recordOverheadBytes = 128

// newMemoryReservation returns a reservation whose eviction closes the connection of a request.
func newMemoryReservation(requestCtx context.Context) budget.Reservation {
	return budget.ClientMemory.NewReservation(func() { closeRequestConn(requestCtx) })
}

// estimateResponseBytes covers page, and a chunkWriter's buffer with one chunk and one more event.
func estimateResponseBytes(page service.Page) int {
	pageBytes, eventCount := page.CountBytes(), int(page.NextOffset-page.From)
	encodedBytes := pageBytes*4/3 + eventCount*recordOverheadBytes
	return pageBytes + min(encodedBytes, chunkBytes+encodedBytes/max(eventCount, 1))
}
