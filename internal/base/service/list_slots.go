package service

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/problem"
)

var errListSlotTimeout = problem.Errorf(problem.Overloaded, "this member built lists for other requests until the timeout; retry later or through another member")

// ErrLargeList makes RunList repeat its call with one of Resources.ListSlots.
var ErrLargeList = errors.New("the list may exceed budget.SmallListBytes")

type smallListKey struct{}

// IsSmallList reports whether a list of over budget.SmallListBytes must fail with ErrLargeList.
func IsSmallList(ctx context.Context) bool { return ctx.Value(smallListKey{}) != nil }

// RunList calls buildList, which lists the leader's state, in one of Resources.SmallListSlots, and after ErrLargeList in one
// of Resources.ListSlots. Callers with the same key and cursor prefix in their tokens may share that second call and its
// result, which none may change. That call may outlast RunList.
func (b *Backend) RunList(ctx context.Context, key string, buildList func(context.Context) (any, error)) (any, error) {
	list, err := runInListSlot(context.WithValue(ctx, smallListKey{}, true), b.Resources.SmallListSlots, buildList)
	if !errors.Is(err, ErrLargeList) {
		return list, err
	}
	waitingLists := &b.Resources.WaitingLists
	key = fmt.Sprintf("%q %s", auth.GetGrant(ctx).GetCursorPrefix(), key)
	results := waitingLists.DoChan(key, func() (any, error) {
		return runInListSlot(context.WithoutCancel(ctx), b.Resources.ListSlots, func(ctx context.Context) (any, error) {
			// A later caller needs a list that was read after it began.
			waitingLists.Forget(key)
			ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
			defer cancel()
			return buildList(ctx)
		})
	})
	select {
	case result := <-results:
		return result.Val, result.Err
	case <-ctx.Done():
		return nil, errListSlotTimeout
	}
}

func runInListSlot(ctx context.Context, slots budget.DecoderSlots, buildList func(context.Context) (any, error)) (any, error) {
	waitCtx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	startTime := time.Now()
	if !slots.AcquireWithContext(waitCtx) {
		return nil, errListSlotTimeout
	}
	defer slots.Release()
	waitDuration := time.Since(startTime)
	list, err := buildList(ctx)
	if errors.Is(err, problem.NoQuorum) && waitDuration > DefaultTimeout/2 {
		return nil, errListSlotTimeout // The wait used most of the request's time.
	}
	return list, err
}

// EncodeStateList is EncodeDocument for the result of buildList, within RunList.
func (b *Backend) EncodeStateList(ctx context.Context, key string, memory *budget.Reservation, buildList func(context.Context) (any, error)) ([]byte, error) {
	document, err := b.RunList(ctx, key, func(ctx context.Context) (any, error) {
		list, err := buildList(ctx)
		if err != nil {
			return nil, err
		}
		return encodeJSON(list)
	})
	if err != nil {
		return nil, err
	}
	return b.chargeDocument(memory, slices.Clip(document.([]byte)))
}
