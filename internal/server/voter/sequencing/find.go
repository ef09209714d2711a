package sequencing

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/server/voter/node"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// FindRequest searches the log through Log.LogPosition() at the call. The caller confirms leadership
// with a quorum first. It fails with problem.NotLeader when the voter does not lead.
// A result of event.FormatKafkaBatchStart finds the batch of dedup.Index.FindKafkaBatchBeforeGap,
// and one of event.FormatKafkaRange the first stored batch of its range.
func (p *Pipeline) FindRequest(ctx context.Context, requestID string) (event.Receipt, error) {
	candidates := event.ExpandKafkaRange(requestID)
	receipts, errs := make([]event.Receipt, len(candidates)), make([]error, len(candidates))
	// The lookups share the deadline of ctx, and each may wait for the disk.
	var lookups sync.WaitGroup
	for i, candidate := range candidates {
		lookups.Go(func() { receipts[i], errs[i] = p.findRequest(ctx, candidate, nil) })
	}
	lookups.Wait()
	first := max(0, slices.IndexFunc(errs, func(err error) bool { return !errors.Is(err, problem.NotFound) }))
	return receipts[first], errs[first]
}

// FindRequestAt implements service.OffsetFinder, on the conditions of FindRequest.
func (p *Pipeline) FindRequestAt(ctx context.Context, requestID string, expectedOffset event.Offset) (event.Receipt, error) {
	return p.findRequest(ctx, requestID, &expectedOffset)
}

func (p *Pipeline) findRequest(ctx context.Context, requestID string, expectedOffset *event.Offset) (event.Receipt, error) {
	if !p.inbox.isLeader() {
		return event.Receipt{}, sequencer.ErrNotLeader
	}
	for endOffset := p.config.Log.LogPosition().EndOffset; ; {
		if err := p.waitUntilIndexed(ctx, endOffset); err != nil {
			return event.Receipt{}, err
		}
		if next, isEpoch := event.ParseKafkaEpoch(requestID); isEpoch && event.IsKafkaBatchStart(requestID) {
			if last, exists := p.index.FindKafkaBatchBeforeGap(next); exists {
				return last, nil
			}
		}
		switch result, err := p.runLookup(ctx, requestID, expectedOffset); {
		case err != nil:
			return event.Receipt{}, err
		case result.IsFound:
			return event.Receipt{Offset: result.Original.Offset, Count: result.Original.EventCount}, nil
		case result.AbsentBefore >= endOffset:
			return event.Receipt{}, problem.Errorf(problem.NotFound, "request ID %q has not committed", requestID)
		}
	}
}

func (p *Pipeline) waitUntilIndexed(ctx context.Context, endOffset event.Offset) error {
	for {
		progress := p.indexer.progress.Subscribe()
		if p.index.GetIndexedOffset() >= endOffset {
			return nil
		}
		if err := p.receiveFrom(ctx, progress); err != nil {
			return err
		}
	}
}

// runLookup uses a worker, so that ctx ends the wait even when a read hangs.
func (p *Pipeline) runLookup(ctx context.Context, requestID string, expectedOffset *event.Offset) (dedup.Result, error) {
	if err := p.findSlots.Acquire(ctx, 1); err != nil {
		return dedup.Result{}, newLookupError(err)
	}
	var lookup node.Lookup
	releaseSlot := sync.OnceFunc(func() { p.findSlots.Release(1) })
	done := make(chan struct{})
	complete := func(result dedup.Result, err error) {
		lookup.Result, lookup.Err = result, err
		releaseSlot()
		close(done)
	}
	if err := p.lookups.addJob(lookupJob{requestID: requestID, reportDeferral: releaseSlot, complete: complete, expectedOffset: expectedOffset}); err != nil {
		complete(dedup.Result{}, err)
	}
	if err := p.receiveFrom(ctx, done); err != nil {
		return dedup.Result{}, err
	}
	if lookup.Err != nil {
		return dedup.Result{}, newLookupError(lookup.Err)
	}
	return lookup.Result, nil
}

// receiveFrom waits for channel, and fails when ctx ends or the Pipeline stops.
func (p *Pipeline) receiveFrom(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-p.stopped:
		return sequencer.ErrNotLeader
	case <-ctx.Done():
		return newLookupError(ctx.Err())
	}
}

// newLookupError hides cause's own code: a problem.NotFound from the log must not read as
// "this request ID has not committed".
func newLookupError(cause error) error {
	return problem.Errorf(problem.Lagging, "the leader's request ID index did not answer: %v; retry later", cause)
}
