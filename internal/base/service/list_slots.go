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

// ErrLargeList makes RunList repeat its call with the next budget.ListClass.
var ErrLargeList = errors.New("the list may exceed the limit of its class")

type listLimitKey struct{}

// GetListLimit returns the size of the keys and values above which a list must fail with ErrLargeList, or 0.
func GetListLimit(ctx context.Context) int {
	limit, _ := ctx.Value(listLimitKey{}).(int)
	return limit
}

// RunList calls buildList, which lists the leader's state, with the memory of each budget.ListClass in turn, until it does not
// return ErrLargeList. Callers with the same key and cursor prefix in their tokens may share each call after the first and its
// result, which none may change. Such a call may outlast RunList.
func (b *Backend) RunList(ctx context.Context, key string, buildList func(context.Context) (any, error)) (any, error) {
	list, err := runInListClass(ctx, b.Resources.SmallListMemory, budget.SmallList, buildList)
	for _, class := range [...]budget.ListClass{budget.MediumList, budget.LargeList} {
		if errors.Is(err, ErrLargeList) {
			list, err = b.runSharedList(ctx, key, class, buildList)
		}
	}
	return list, err
}

func (b *Backend) runSharedList(ctx context.Context, key string, class budget.ListClass, buildList func(context.Context) (any, error)) (any, error) {
	waitingLists := &b.Resources.WaitingLists
	key = fmt.Sprintf("%d %q %s", class.MaxListBytes, auth.GetGrant(ctx).GetCursorPrefix(), key)
	results := waitingLists.DoChan(key, func() (any, error) {
		return runInListClass(context.WithoutCancel(ctx), b.Resources.ListMemory, class, func(ctx context.Context) (any, error) {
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

func runInListClass(ctx context.Context, memory *budget.ListMemory, class budget.ListClass, buildList func(context.Context) (any, error)) (any, error) {
	waitCtx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	startTime := time.Now()
	if !memory.Acquire(waitCtx, class) {
		return nil, errListSlotTimeout
	}
	defer memory.Release(class)
	waitDuration := time.Since(startTime)
	list, err := buildList(context.WithValue(ctx, listLimitKey{}, class.MaxListBytes))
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
