package nativeapi

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// fixedCursors is a service.CursorStore that only lists, and a voter's service.Inspector.
type fixedCursors struct {
	service.CursorStore
	service.Inspector
	cursors []service.CursorStatus
}

func (f fixedCursors) ListCursors(context.Context, string) ([]service.CursorStatus, error) {
	return f.cursors, nil
}

func (f fixedCursors) AddCursorStatus(status *service.Status) { status.Cursors = f.cursors }

func newCursorBackend(name string, count int) service.Backend {
	backend := servicetest.NewLog().NewBackend()
	store := fixedCursors{Inspector: backend.Inspector, cursors: slices.Repeat([]service.CursorStatus{{Cursor: service.Cursor{Name: name}}}, count)}
	backend.CursorStore, backend.Inspector = store, store
	return backend
}

func TestStatusFitsInTheFrameOfEveryRelease(t *testing.T) {
	for _, test := range []struct {
		description, name         string
		isMemoryFull, isSlotInUse bool
		count, expectedCount      int
	}{
		{description: "HTML characters", name: strings.Repeat("<", 255), count: 6000, expectedCount: 6000},
		{description: "above the limit", name: strings.Repeat(`"`, 500), count: 10_000},
		{description: "full memory", name: "reader", count: 10_000, isMemoryFull: true},
		{description: "no slot", name: "reader", count: 1, isSlotInUse: true},
	} {
		t.Run(test.description, func(t *testing.T) {
			backend := newCursorBackend(test.name, test.count)
			if test.isMemoryFull {
				memory := backend.Resources.ClientMemory.NewReservation(nil)
				memory.IsPinned = func() bool { return true }
				memory.Resize(backend.Resources.ClientMemory.Limit)
			}
			for slots := backend.Resources.StatusSlots; test.isSlotInUse && len(slots) < cap(slots); {
				slots.Acquire()
			}
			_, address := startServer(t, backend)
			conn := dialServer(t, address)
			conn.SetReceiveLimit(transport.MaxPayloadBytes)
			conn.sendRequest(clientproto.Request{Kind: clientproto.KindStatus, ID: 1})
			var status service.Status
			if err := json.Unmarshal(conn.expectReply(1, nil).Document, &status); err != nil {
				t.Fatal(err)
			}
			if !status.IsReady || len(status.Cursors) != test.expectedCount || slices.Contains(status.Warnings, service.OmittedCursorsWarning) != (test.expectedCount == 0) {
				t.Errorf("got ready %t, %d cursors and the warnings %q; expected %d cursors", status.IsReady, len(status.Cursors), status.Warnings, test.expectedCount)
			}
		})
	}
}

func TestCursorListMayExceedARequestFrameAndTheBudget(t *testing.T) {
	const count = 16_000
	backend := newCursorBackend(strings.Repeat(`"`, 250), count)
	backend.Resources.ClientMemory.Limit = 1 << 20
	_, address := startServer(t, backend)
	conn := dialServer(t, address)
	conn.sendRequest(clientproto.Request{Kind: clientproto.KindListCursors, ID: 1, Timeout: time.Minute, Cursor: new(service.CursorWrite)})
	document := conn.expectReply(1, nil).Document
	var cursors []service.CursorStatus
	if err := json.Unmarshal(document, &cursors); err != nil || len(cursors) != count || len(document) <= transport.MaxPayloadBytes {
		t.Errorf("got %d cursors in %d bytes with error %v; expected %d in over 8 MiB", len(cursors), len(document), err, count)
	}
}
