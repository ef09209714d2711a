package readbudget

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/notify"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	// pacedBytesPerThreadSecond, in uncompressed bytes, takes about a tenth of a thread to read and filter.
	pacedBytesPerThreadSecond = 48 << 20
	// pacingTimeout after the last committed event, reads are no longer paced.
	pacingTimeout = time.Second
	// A reader within maxLiveLagEvents of the end is live, and not paced.
	maxLiveLagEvents = 16 << 10
	// A read of at most maxUnpacedEvents is not paced.
	maxUnpacedEvents = 16
	// A read is charged an estimate until its size is known, so that waiting reads do not start together.
	estimatedEventBytes, maxEstimatedBytes = 512, 4 << 20
	// maxHoldingDelay is the longest that a tail waits while it holds its read-ahead.
	maxHoldingDelay = 100 * time.Millisecond
)

var (
	errTailSuspended = errors.New("the tail waits for its turn")
	errPacingTimeout = problem.Errorf(problem.Overloaded, "this voter limits reads of old events while it commits appends; read from a follower, or retry later")
)

// PacedLog is a log with a known end.
type PacedLog interface {
	service.Reader
	Tip() event.Tip
}

// PacedReader puts a voter's commits before its scans and replays. While events commit, those share
// one byte rate in the order of their requests. Go has no thread priorities, so a few unpaced scans
// would add a time slice to every step of a commit. See journal/client-isolation.md.
type PacedReader struct {
	log            PacedLog
	bytesPerSecond float64

	mutex sync.Mutex
	// endOffset is the last observed end of the log, and pacedUntil is pacingTimeout after its observation.
	endOffset  event.Offset
	pacedUntil time.Time
	// nextStartTime is when all charged bytes are paid for.
	nextStartTime time.Time
}

// NewPacedReader returns a PacedReader whose rate is proportional to the process's threads.
func NewPacedReader(log PacedLog) *PacedReader {
	return &PacedReader{log: log, bytesPerSecond: float64(runtime.GOMAXPROCS(0) * pacedBytesPerThreadSecond), endOffset: log.Tip().EndOffset}
}

// isPaced reports whether a reader at from must be charged.
func (r *PacedReader) isPaced(from event.Offset) bool {
	endOffset := r.log.Tip().EndOffset
	if endOffset <= maxLiveLagEvents || from >= endOffset-maxLiveLagEvents {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if endOffset > r.endOffset {
		r.endOffset, r.pacedUntil = endOffset, time.Now().Add(pacingTimeout)
	}
	return time.Now().Before(r.pacedUntil)
}

// chargeBytes returns the time until the earlier charges are paid for. A negative byteCount is a refund.
func (r *PacedReader) chargeBytes(byteCount int) (delay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	delay = max(r.nextStartTime.Sub(now), 0)
	r.nextStartTime = now.Add(delay + time.Duration(float64(byteCount)/r.bytesPerSecond*float64(time.Second)))
	return delay
}

// Read implements service.Reader. It fails with problem.Overloaded if its turn is after the deadline of ctx.
func (r *PacedReader) Read(ctx context.Context, request service.ReadRequest) (page service.Page, err error) {
	// A read by time has no offset yet. Its continuations have one.
	if request.Limit <= maxUnpacedEvents || !request.Since.IsZero() || !r.isPaced(request.From) {
		return r.log.Read(ctx, request)
	}
	estimatedBytes := min(request.Limit*estimatedEventBytes, maxEstimatedBytes)
	delay := r.chargeBytes(estimatedBytes)
	defer func() { r.chargeBytes(page.CountUncompressedBytes() - estimatedBytes) }()
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) < delay {
		return service.Page{}, errPacingTimeout
	}
	if notify.Sleep(ctx, delay); ctx.Err() != nil {
		return service.Page{}, ctx.Err()
	}
	return r.log.Read(ctx, request)
}

// Tail implements service.Reader. It waits after each paced page, and meanwhile delivers empty ones.
func (r *PacedReader) Tail(ctx context.Context, from event.Offset, deliver func(service.Page) error) error {
	var endOffset event.Offset
	var delay time.Duration
	deliverAndWait := func(page service.Page) error {
		if err := deliver(page); err != nil || !r.isPaced(page.NextOffset) {
			return err
		}
		if from, endOffset, delay = page.NextOffset, page.EndOffset, r.chargeBytes(page.CountUncompressedBytes()); delay > maxHoldingDelay {
			return errTailSuspended
		}
		notify.Sleep(ctx, delay)
		return ctx.Err()
	}
	for {
		if err := r.log.Tail(ctx, from, deliverAndWait); !errors.Is(err, errTailSuspended) {
			return err
		}
		for resumeTime := time.Now().Add(delay); ; {
			if notify.Sleep(ctx, min(time.Until(resumeTime), keepAliveInterval)); ctx.Err() != nil {
				return ctx.Err()
			}
			if !time.Now().Before(resumeTime) {
				break
			}
			if err := deliver(service.Page{From: from, NextOffset: from, EndOffset: endOffset}); err != nil {
				return err
			}
		}
	}
}
