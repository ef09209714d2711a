package logstate

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// previousReleaseUplink refuses operationListMedium as an unknown operation.
type previousReleaseUplink struct{ Uplink }

func (u previousReleaseUplink) CallState(ctx context.Context, request []byte) ([]byte, error) {
	if request[0] == operationListMedium {
		return nil, problem.Errorf(problem.InvalidRequest, "unknown state operation")
	}
	return u.Uplink.CallState(ctx, request)
}

func TestOnlyALargeListHoldsALargeSlot(t *testing.T) {
	client, _ := startReplica(t, &testLog{}, t.TempDir(), nil)
	const paddingBytes = 250
	const largeCount = budget.SmallListBytes/paddingBytes + 1
	err := client.PutState(t.Context(), "cursor/small", []byte{1})
	for index := range 8 * largeCount {
		err = errors.Join(err, client.PutState(t.Context(), fmt.Sprintf("cursor/%s-%d", map[bool]string{true: "large", false: "other"}[index < largeCount], index), []byte(strings.Repeat("x", paddingBytes))))
	}
	if err != nil {
		t.Fatal(err)
	}
	backend := service.Backend{Resources: budget.NewResources(budget.Limits{})}
	for _, test := range []struct {
		client                           *Client
		prefix                           string
		expectedCount, expectedSlotCount int
	}{
		{client, "cursor/small", 1, 0},
		{client, "cursor/large", largeCount, 1},
		{client, "cursor/", 8*largeCount + 1, 8},
		{NewClient(previousReleaseUplink{client.uplink}), "cursor/large", largeCount, 8},
	} {
		_, err := backend.RunList(t.Context(), test.prefix, func(ctx context.Context) (any, error) {
			entries, err := test.client.ListState(ctx, test.prefix)
			if err != nil {
				return nil, err
			}
			if slotCount := backend.Resources.ListMemory.CountLists(budget.MediumList); len(entries) != test.expectedCount || slotCount != test.expectedSlotCount {
				t.Errorf("%q has %d entries in %d medium slots, expected %d in %d", test.prefix, len(entries), slotCount, test.expectedCount, test.expectedSlotCount)
			}
			return entries, nil
		})
		if heldCount := backend.Resources.ListMemory.CountLists(budget.MediumList) + backend.Resources.SmallListMemory.CountLists(budget.SmallList); err != nil || heldCount != 0 {
			t.Errorf("the list of %q ended with error %v and %d held slots", test.prefix, err, heldCount)
		}
	}
}
