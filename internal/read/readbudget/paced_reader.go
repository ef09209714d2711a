package readbudget

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

var (
	errTailSuspended = errors.New("the tail waits for its turn")
	errPacingTimeout = problem.Errorf(problem.Overloaded, "this voter limits reads of old events while it commits appends; read from a follower, or retry later")
)

// PacedLog is a log with a known end.
type PacedLog interface {
	service.Reader
	LogPosition() event.LogPosition
}

// PacedReader puts a voter's commits before its scans and replays. Those share
// the rate of background.ClassScan in the order of their requests. Go has no thread priorities, so a few unpaced scans
// would add a time slice to every step of a commit. See journal/decisions/background-scheduler.md.
type PacedReader struct {
	log       PacedLog
	scheduler *background.Scheduler
}

// NewPacedReader returns a PacedReader of log.
func NewPacedReader(log PacedLog, scheduler *background.Scheduler) *PacedReader {
	return &PacedReader{log: log, scheduler: scheduler}
}

// isPaced reports whether a reader at from must be charged.
func (r *PacedReader) isPaced(from event.Offset) bool {
	endOffset := r.log.LogPosition().EndOffset
	return endOffset > maxLiveLagEvents && from < endOffset-maxLiveLagEvents
}

func (r *PacedReader) getStepEvents() int {
	if r.scheduler.IsIdle() {
		return fullPageEvents
	}
	return maxStepEvents
}

// Read implements service.Reader. It fails with problem.Overloaded if its turn is after the deadline of ctx.
func (r *PacedReader) Read(ctx context.Context, request service.ReadRequest) (page service.Page, err error) {
	// A read by time has no offset yet. Its continuations have one.
	if request.Limit <= maxUnpacedEvents || !request.Since.IsZero() || !r.isPaced(request.From) {
		return r.log.Read(ctx, request)
	}
	step := background.Step{Class: background.ClassScan, ByteCount: min(request.Limit, r.getStepEvents()) * estimatedEventBytes}
	if err := r.scheduler.WaitForBudget(ctx, step); errors.Is(err, background.ErrPastDeadline) {
		return service.Page{}, errPacingTimeout
	} else if err != nil {
		return service.Page{}, err
	}
	defer func() { r.scheduler.CorrectCharge(step, page.CountUncompressedBytes()) }()
	if !r.scheduler.IsIdle() {
		request.Limit = min(request.Limit, maxStepEvents)
	}
	return r.log.Read(ctx, request)
}

// Tail implements service.Reader. It waits after each paced page, and meanwhile delivers empty ones.
func (r *PacedReader) Tail(ctx context.Context, from event.Offset, deliver func(service.Page) error) error {
	var endOffset event.Offset
	var turn background.Reservation
	deliverAndWait := func(page service.Page) error {
		if err := deliver(page); err != nil || !r.isPaced(page.NextOffset) {
			return err
		}
		from, endOffset = page.NextOffset, page.EndOffset
		turn = r.scheduler.ReserveStep(background.Step{Class: background.ClassScan, ByteCount: page.CountUncompressedBytes()})
		delay := turn.GetDelay()
		if delay > maxHoldingDelay {
			return errTailSuspended
		}
		notify.Sleep(ctx, delay)
		return ctx.Err()
	}
	for {
		if err := r.log.Tail(ctx, from, deliverAndWait); !errors.Is(err, errTailSuspended) {
			return err
		}
		for {
			if notify.Sleep(ctx, min(turn.GetDelay(), keepAliveInterval)); ctx.Err() != nil {
				return ctx.Err()
			}
			if turn.GetDelay() <= maxHoldingDelay {
				break
			}
			if err := deliver(service.Page{From: from, NextOffset: from, EndOffset: endOffset}); err != nil {
				return err
			}
		}
	}
}
