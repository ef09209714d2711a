package feed

import (
	"context"
	"errors"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// tailReader is the position of one Tail call.
type tailReader struct {
	waiter
	deliver func(service.Page) error
	next    event.Offset
	// last is the log position of the last batch read. Its Index is 0 before the first.
	last         event.LogPosition
	deliveryTime time.Time
	// deliveryError distinguishes the errors of deliver from those of the log.
	deliveryError error
}

// Tail implements service.Reader.
func (l *Log) Tail(ctx context.Context, from event.Offset, deliver func(service.Page) error) error {
	l.addWaiter()
	defer l.removeWaiter()
	startTime := time.Now()
	// Every log reaches index 0, so this read only waits until the member may answer.
	readiness := pendingRead{waiter: waiter{log: l, startTime: startTime}, Read: feedplan.Read{Start: feedplan.AtIndex(0), MayWait: true}}
	_, err := readiness.awaitAnswer(ctx)
	reader := tailReader{waiter: readiness.waiter, deliver: deliver, next: from, deliveryTime: startTime}
	for err == nil && ctx.Err() == nil {
		err = reader.advancePosition(ctx)
	}
	if reader.deliveryError != nil {
		return reader.deliveryError
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}

// advancePosition delivers what is available, or waits for the next change.
func (r *tailReader) advancePosition(ctx context.Context) error {
	query := feedplan.NewQuery(feedplan.AtOffset(r.next), feedplan.ChunkBytes)
	if err := r.log.checkReadStart(ctx, r.next); err != nil {
		return err
	}
	// A trim may have removed only batches without events after r.last.
	if start := r.log.GetStart(); r.last.Index < start.Index && r.next == start.EndOffset {
		r.last = start
	}
	if r.last.Index > 0 {
		query.Start = feedplan.AtIndex(r.last.Index + 1)
	}
	memory, err := r.log.readMemory(query)
	switch {
	case err != nil:
		return err
	case memory.batches != nil:
		err = r.deliverBatches(memory.batches)
	case memory.changed == nil:
		err = r.replayColdBatches(ctx, query, memory.logPosition.Index)
	case time.Since(r.deliveryTime) >= idlePageInterval:
		return r.deliverPage(nil, r.next)
	default:
		return r.awaitChange(ctx, memory.changed, idlePageInterval-time.Since(r.deliveryTime))
	}
	// The next call decides whether a trim concerns this reader.
	if err != nil && (r.deliveryError != nil || !errors.Is(err, problem.Trimmed)) {
		return r.log.convertReadError(err)
	}
	return nil
}

// replayColdBatches delivers batches from the start of query, through index through at most.
func (r *tailReader) replayColdBatches(ctx context.Context, query feedplan.Query, through event.Index) error {
	// All queries of a pass have one offset. Otherwise sources would prefer the later ones, whose
	// results cannot be delivered before those of the earlier ones.
	l, startOffset := r.log, r.next
	readQuery := func(ctx context.Context, query feedplan.Query) ([]event.Batch, error) {
		return l.readForReader(ctx, fetchRequest{Query: query, readerOffset: startOffset}, feedplan.IsolationTimeout)
	}
	if r.last.Index == 0 {
		batches, err := readQuery(ctx, query)
		if err != nil {
			return err
		}
		return r.deliverBatches(batches)
	}
	readAheadBytes := int64(maxReadAheadBytes)
	for !l.readAheadBudget.TryAcquire(readAheadBytes) {
		readAheadBytes /= 2
	}
	defer l.readAheadBudget.Release(readAheadBytes)
	reassembler := feedplan.NewReassembler(r.last, min(through, r.last.Index+replayPassBatches), int(readAheadBytes))
	return streamBatches(ctx, reassembler, readQuery, r.deliverBatches)
}

func (r *tailReader) deliverBatches(batches []event.Batch) error {
	if err := r.log.checkRetained(feedplan.AtOffset(r.next)); err != nil {
		return err
	}
	if r.last.Index > 0 {
		if err := feedplan.CheckContinuity(r.last, batches[0]); err != nil {
			return err
		}
	}
	if r.last = feedplan.GetLastLogPosition(batches); r.last.EndOffset == r.next {
		return nil
	}
	return r.deliverPage(batches, r.last.EndOffset)
}

func (r *tailReader) deliverPage(batches []event.Batch, nextOffset event.Offset) error {
	logPosition := r.log.LogPosition()
	r.deliveryError = r.deliver(service.Page{Batches: batches, From: r.next, NextOffset: nextOffset, EndOffset: logPosition.EndOffset, EndTimestamp: logPosition.Timestamp})
	r.next, r.deliveryTime = nextOffset, time.Now()
	return r.deliveryError
}
