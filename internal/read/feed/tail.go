package feed

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// tailReader implements service.Tail.
type tailReader struct {
	waiter
	ctx context.Context
	// isReady is true once the member may answer.
	isReady bool
	next    event.Offset
	// last is the log position of the last batch read. Its Index is 0 before the first.
	last event.LogPosition
	// replay is nil except during a pass over cold batches, which holds readAheadBytes of the log's budget.
	replay         *batchStream
	readAheadBytes int64
}

// OpenTail implements service.Reader.
func (l *Log) OpenTail(ctx context.Context, from event.Offset) service.Tail {
	l.addWaiter()
	return &tailReader{waiter: waiter{log: l, startTime: time.Now()}, ctx: ctx, next: from}
}

func (r *tailReader) Close() {
	r.endReplay()
	r.log.removeWaiter()
}

func (r *tailReader) NextPage() (service.Page, error) {
	idleTime := time.Now().Add(idlePageInterval)
	err := r.awaitReadiness()
	for err == nil && r.ctx.Err() == nil {
		var batches []event.Batch
		var changed <-chan struct{}
		switch batches, changed, err = r.readBatches(); {
		case batches != nil:
			return r.buildPage(batches, r.last.EndOffset), nil
		case changed == nil:
		case !time.Now().Before(idleTime):
			return r.buildPage(nil, r.next), nil
		default:
			err = r.awaitChange(r.ctx, changed, time.Until(idleTime))
		}
	}
	return service.Page{}, cmp.Or(r.ctx.Err(), err)
}

func (r *tailReader) awaitReadiness() error {
	if r.isReady {
		return nil
	}
	// Every log reaches index 0, so this read only waits until the member may answer.
	readiness := pendingRead{waiter: r.waiter, Read: feedplan.Read{Start: feedplan.AtIndex(0), MayWait: true}}
	_, err := readiness.awaitAnswer(r.ctx)
	r.waiter, r.isReady = readiness.waiter, true
	return err
}

// readBatches returns the batches with the next events, or, at the end of the log, the signal of its next change.
// With neither and no error, it has made other progress.
func (r *tailReader) readBatches() (batches []event.Batch, changed <-chan struct{}, err error) {
	if r.replay == nil {
		query, err := r.buildQuery()
		if err != nil {
			return nil, nil, err
		}
		memory, err := r.log.readMemory(query)
		switch {
		case err != nil:
			return nil, nil, err
		case memory.batches != nil:
			return r.acceptBatches(memory.batches, nil)
		case memory.changed != nil:
			return nil, memory.changed, nil
		case r.last.Index == 0:
			return r.acceptBatches(r.newQueryReader()(r.ctx, query))
		}
		r.startReplay(memory.logPosition.Index)
	}
	if batches, err = r.replay.takeBatches(); batches == nil && err == nil {
		r.endReplay()
		return nil, nil, nil
	}
	return r.acceptBatches(batches, err)
}

func (r *tailReader) buildQuery() (feedplan.Query, error) {
	query := feedplan.NewQuery(feedplan.AtOffset(r.next), feedplan.ChunkBytes)
	if err := r.log.checkReadStart(r.ctx, r.next); err != nil {
		return query, err
	}
	// A trim may have removed only batches without events after r.last.
	if start := r.log.GetStart(); r.last.Index < start.Index && r.next == start.EndOffset {
		r.last = start
	}
	if r.last.Index > 0 {
		query.Start = feedplan.AtIndex(r.last.Index + 1)
	}
	return query, nil
}

// newQueryReader gives all queries of a pass one offset. Otherwise sources would prefer the later ones, whose
// results cannot be returned before those of the earlier ones.
func (r *tailReader) newQueryReader() queryReader {
	l, startOffset := r.log, r.next
	return func(ctx context.Context, query feedplan.Query) ([]event.Batch, error) {
		return l.readForReader(ctx, fetchRequest{Query: query, readerOffset: startOffset}, feedplan.IsolationTimeout)
	}
}

// startReplay begins a pass over the batches after r.last, through index through at most.
func (r *tailReader) startReplay(through event.Index) {
	r.readAheadBytes = maxReadAheadBytes
	for !r.log.readAheadBudget.TryAcquire(r.readAheadBytes) {
		r.readAheadBytes /= 2
	}
	reassembler := feedplan.NewReassembler(r.last, min(through, r.last.Index+replayPassBatches), int(r.readAheadBytes))
	r.replay = openBatchStream(r.ctx, reassembler, r.newQueryReader())
}

func (r *tailReader) endReplay() {
	if r.replay != nil {
		r.replay.close()
		r.replay = nil
		r.log.readAheadBudget.Release(r.readAheadBytes)
	}
}

// acceptBatches advances r.last over the result of a read, and returns the results of readBatches.
func (r *tailReader) acceptBatches(batches []event.Batch, err error) ([]event.Batch, <-chan struct{}, error) {
	if err == nil {
		err = r.log.checkRetained(feedplan.AtOffset(r.next))
	}
	if err == nil && r.last.Index > 0 {
		err = feedplan.CheckContinuity(r.last, batches[0])
	}
	if errors.Is(err, problem.Trimmed) {
		r.endReplay()
		return nil, nil, nil // The next query decides whether the trim concerns this reader.
	} else if err != nil {
		return nil, nil, r.log.convertReadError(err)
	}
	if r.last = feedplan.GetLastLogPosition(batches); r.last.EndOffset == r.next {
		return nil, nil, nil
	}
	return batches, nil, nil
}

// buildPage advances r.next to nextOffset.
func (r *tailReader) buildPage(batches []event.Batch, nextOffset event.Offset) service.Page {
	logPosition := r.log.LogPosition()
	page := service.Page{Batches: batches, From: r.next, NextOffset: nextOffset, EndOffset: logPosition.EndOffset, EndTimestamp: logPosition.Timestamp}
	r.next = nextOffset
	return page
}
