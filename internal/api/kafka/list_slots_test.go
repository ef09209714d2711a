package kafkaapi

import (
	"context"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// slotCountingCursors reports how many of slots are in use during each ListCursors.
type slotCountingCursors struct {
	service.CursorStore
	slots      budget.DecoderSlots
	usedCounts chan int
}

func (c slotCountingCursors) ListCursors(context.Context, string) ([]service.CursorStatus, error) {
	c.usedCounts <- len(c.slots)
	return nil, nil
}

func TestListGroupsHoldsAListSlot(t *testing.T) {
	config := newConfig(servicetest.NewLog())
	cursors := slotCountingCursors{slots: config.Backend.Resources.SmallListSlots, usedCounts: make(chan int, 1)}
	config.Backend.CursorStore = cursors
	dialNewServer(t, config).roundTrip(&kmsg.ListGroupsRequest{})
	if usedCount := <-cursors.usedCounts; usedCount != 1 || len(cursors.slots) != 0 {
		t.Errorf("%d slots were in use during the request and %d afterwards, expected 1 and 0", usedCount, len(cursors.slots))
	}
}
