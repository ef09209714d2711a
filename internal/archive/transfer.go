package archive

import (
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/quorlog/quorlog/internal/notify"
)

const (
	// An object is transferred rateFactor times as fast as the log grew while it was written. It is
	// uploaded and then read back, so archiving is twice as fast as the log, and a backlog shrinks.
	rateFactor        = 4
	minBytesPerSecond = 32 << 20
	// transferStepBytes is the largest burst: half a millisecond at 1 Gbit/s.
	transferStepBytes = 64 << 10
	// maxPacingCredit makes up for timers that fire late.
	maxPacingCredit = 2 * time.Millisecond
	stallTimeout    = 15 * time.Second
)

var errStalled = fmt.Errorf("the transfer made no progress for %s", stallTimeout)

func (x *objectIndex) chooseTransferRate() float64 {
	first, last := x.blocks[0], x.getLastBlock()
	duration := max(time.Duration(last.end.Timestamp-first.end.Timestamp), time.Millisecond)
	return max(minBytesPerSecond, rateFactor*float64(last.getEndPosition()-first.length)/duration.Seconds())
}

// transfer paces the bytes of one object, and ends its context when they stop moving.
type transfer struct {
	ctx            context.Context
	cancel         context.CancelCauseFunc
	stallTimer     *time.Timer
	source         io.Reader
	bytesPerSecond float64
	nextReadTime   time.Time
}

func startTransfer(ctx context.Context) *transfer {
	t := &transfer{bytesPerSecond: math.Inf(1)}
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	t.stallTimer = time.AfterFunc(stallTimeout, func() { t.cancel(errStalled) })
	return t
}

func (t *transfer) wrapReader(source io.Reader) io.Reader {
	t.source = source
	return t
}

func (t *transfer) finish() {
	t.stallTimer.Stop()
	t.cancel(nil)
}

func (t *transfer) Read(buffer []byte) (int, error) {
	delay := time.Until(t.nextReadTime)
	if delay > 0 {
		notify.Sleep(t.ctx, delay)
	} else if delay < -maxPacingCredit {
		t.nextReadTime = time.Now().Add(-maxPacingCredit)
	}
	if t.ctx.Err() != nil {
		return 0, context.Cause(t.ctx)
	}
	length, err := t.source.Read(buffer[:min(len(buffer), transferStepBytes)])
	t.stallTimer.Reset(stallTimeout)
	t.nextReadTime = t.nextReadTime.Add(time.Duration(float64(length) / t.bytesPerSecond * float64(time.Second)))
	return length, err
}
