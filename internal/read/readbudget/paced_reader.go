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

var errPacingTimeout = problem.Errorf(problem.Overloaded, "this voter limits reads of old events while it commits appends; read from a follower, or retry later")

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

// OpenTail implements service.Reader. The tail waits after each paced page, and meanwhile returns empty ones.
func (r *PacedReader) OpenTail(ctx context.Context, from event.Offset) service.Tail {
	return &pacedTail{suspendableTail: suspendableTail{ctx: ctx, log: r.log, next: from}, reader: r}
}

type pacedTail struct {
	suspendableTail
	reader *PacedReader
	// isChargeDue is true if the last page, which had pageBytes, is paced and has no reservation yet.
	isChargeDue bool
	pageBytes   int
	// isWaiting is true while reservation has not begun.
	isWaiting   bool
	reservation background.Reservation
}

func (t *pacedTail) NextPage() (service.Page, error) {
	if t.isChargeDue {
		t.reservation = t.reader.scheduler.ReserveStep(background.Step{Class: background.ClassScan, ByteCount: t.pageBytes})
		t.isChargeDue, t.isWaiting = false, true
	}
	if t.isWaiting {
		delay := t.reservation.GetDelay()
		if delay > maxHoldingDelay {
			t.suspend()
		}
		if notify.Sleep(t.ctx, min(delay, keepAliveInterval)); t.ctx.Err() != nil {
			return service.Page{}, t.ctx.Err()
		}
		if t.isWaiting = t.source == nil && t.reservation.GetDelay() > maxHoldingDelay; t.isWaiting {
			return t.buildIdlePage(), nil
		}
	}
	page, err := t.pullPage()
	if t.next = page.NextOffset; err == nil && t.reader.isPaced(page.NextOffset) {
		t.isChargeDue, t.pageBytes = true, page.CountUncompressedBytes()
	}
	return page, err
}
