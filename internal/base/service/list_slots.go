package service

import (
	"context"
	"errors"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/problem"
)

var errListSlotTimeout = problem.Errorf(problem.Overloaded, "this member built lists for other requests until the timeout; retry later or through another member")

type listSlotsKey struct{}

// ListSlots is what one call of RunList holds. It is not safe for concurrent use.
type ListSlots struct {
	resources    *budget.Resources
	hasLargeSlot bool
	waitDuration time.Duration
}

// GetListSlots returns nil unless ctx comes from RunList.
func GetListSlots(ctx context.Context) *ListSlots {
	slots, _ := ctx.Value(listSlotsKey{}).(*ListSlots)
	return slots
}

// IsSmall reports whether AcquireLarge must precede a list of over budget.SmallListBytes. s may be nil.
func (s *ListSlots) IsSmall() bool { return s != nil && !s.hasLargeSlot }

// AcquireLarge waits for one of Resources.ListSlots, which RunList releases. It requires IsSmall.
func (s *ListSlots) AcquireLarge(ctx context.Context) error {
	err := s.acquireSlot(ctx, s.resources.ListSlots)
	s.hasLargeSlot = err == nil
	return err
}

func (s *ListSlots) acquireSlot(ctx context.Context, slots budget.DecoderSlots) error {
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout-s.waitDuration)
	defer cancel()
	startTime := time.Now()
	if !slots.AcquireWithContext(ctx) {
		return errListSlotTimeout
	}
	s.waitDuration += time.Since(startTime)
	return nil
}

// RunList calls buildList, which lists the leader's state, in one of Resources.SmallListSlots.
func (b *Backend) RunList(ctx context.Context, buildList func(context.Context) error) error {
	slots := &ListSlots{resources: b.Resources}
	if err := slots.acquireSlot(ctx, b.Resources.SmallListSlots); err != nil {
		return err
	}
	defer func() {
		if b.Resources.SmallListSlots.Release(); slots.hasLargeSlot {
			b.Resources.ListSlots.Release()
		}
	}()
	err := buildList(context.WithValue(ctx, listSlotsKey{}, slots))
	if errors.Is(err, problem.NoQuorum) && slots.waitDuration > DefaultTimeout/2 {
		return errListSlotTimeout // The wait used most of the request's time.
	}
	return err
}

// EncodeStateList is EncodeDocument for the result of buildList, within RunList.
func (b *Backend) EncodeStateList(ctx context.Context, memory *budget.Reservation, buildList func(context.Context) (any, error)) (document []byte, err error) {
	err = b.RunList(ctx, func(ctx context.Context) error {
		list, err := buildList(ctx)
		if err == nil {
			document, err = b.EncodeDocument(memory, list)
		}
		return err
	})
	return document, err
}
