package archive

import (
	"context"
	"io"
	"time"

	"github.com/quorlog/quorlog/internal/base/background"
)

func (x *objectIndex) computeRequiredRate() float64 {
	first, last := x.blocks[0], x.getLastBlock()
	duration := max(time.Duration(last.end.Timestamp-first.end.Timestamp), time.Millisecond)
	return rateFactor * float64(last.getEndPosition()-first.length) / duration.Seconds()
}

// pacing selects the rate of a transfer. The zero value is no limit.
type pacing struct {
	scheduler *background.Scheduler
	class     background.Class
}

// transfer paces the bytes of one object.
type transfer struct {
	ctx          context.Context
	cancel       context.CancelCauseFunc
	source       io.Reader
	pacing       pacing
	requiredRate float64
}

func startTransfer(ctx context.Context, requiredRate float64, pacing pacing) *transfer {
	t := &transfer{pacing: pacing, requiredRate: requiredRate}
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	return t
}

func (t *transfer) wrapReader(source io.Reader) io.Reader {
	t.source = source
	return t
}

func (t *transfer) finish() {
	t.cancel(nil)
}

func (t *transfer) Read(buffer []byte) (int, error) {
	if t.ctx.Err() != nil {
		return 0, context.Cause(t.ctx)
	}
	length, err := t.source.Read(buffer[:min(len(buffer), transferStepBytes)])
	if scheduler := t.pacing.scheduler; scheduler != nil {
		// If the wait fails, the context ends a later Read.
		_ = scheduler.WaitForBudget(t.ctx, background.Step{Class: t.pacing.class, ByteCount: length, RequiredRate: t.requiredRate})
	}
	return length, err
}
