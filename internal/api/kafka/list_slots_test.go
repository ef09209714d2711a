package kafkaapi

import (
	"context"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// largeCursorList needs the slot of a large list, as the state's client does.
type largeCursorList struct {
	service.CursorStore
	listContexts *sync.Map
}

func (l largeCursorList) ListCursors(ctx context.Context, _ string) ([]service.CursorStatus, error) {
	if service.GetListLimit(ctx) > 0 {
		return nil, service.ErrLargeList
	}
	l.listContexts.Store(ctx, true)
	return nil, nil
}

// slotCountingState reports how many small and large slots are in use while the claims are listed, which follows the cursors.
type slotCountingState struct {
	kafkastate.State
	resources    *budget.Resources
	usedCounts   chan [2]int
	listContexts *sync.Map
}

func (s slotCountingState) countUsedSlots() [2]int {
	return [2]int{s.resources.SmallListMemory.CountLists(budget.SmallList), s.resources.ListMemory.CountLists(budget.LargeList)}
}

func (s slotCountingState) ListState(ctx context.Context, prefix string) ([]service.StateEntry, error) {
	// The expiry of claims lists them too, with another context.
	if _, isList := s.listContexts.Load(ctx); isList {
		s.usedCounts <- s.countUsedSlots()
	}
	return s.State.ListState(ctx, prefix)
}

func TestListGroupsHoldsAListSlot(t *testing.T) {
	config := newConfig(servicetest.NewLog())
	state := slotCountingState{config.Store.State, config.Backend.Resources, make(chan [2]int, 1), new(sync.Map)}
	config.Backend.CursorStore, config.Store.State = largeCursorList{listContexts: state.listContexts}, state
	requireCode(t, dialNewServer(t, config).roundTrip(&kmsg.ListGroupsRequest{}).(*kmsg.ListGroupsResponse).ErrorCode, nil)
	if len(state.usedCounts) == 0 {
		t.Fatal("the claims were not listed with the cursors")
	}
	if during, after := <-state.usedCounts, state.countUsedSlots(); during != [2]int{0, 1} || after != [2]int{} {
		t.Errorf("%v small and large slots were in use during the request and %v afterwards, expected [0 1] and [0 0]", during, after)
	}
}
