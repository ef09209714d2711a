package kafkaapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

var errSequenceReused = fmt.Errorf("other records are stored under the batch's sequence: %w", kerr.OutOfOrderSequenceNumber)

// finishBatch returns the batch's offset. The responder calls it in the order of the batches.
func (s *server) finishBatch(ctx context.Context, pending *pendingBatch) (event.Offset, error) {
	if pending.done == nil {
		return 0, pending.err
	}
	// The leader may hold this batch until its deadline, and producers retry only once all their batches are answered.
	if pending.run.chainError != nil {
		return 0, pending.run.chainError
	}
	if <-pending.done; pending.err == nil {
		pending.run.settledCount.Add(1)
		return pending.receipt.Offset, nil
	}
	if errors.Is(pending.err, problem.OutcomeUnknown) {
		return 0, pending.err
	}
	offset, err := s.resolveRefusal(ctx, pending)
	// successorError may come from a later batch, which the receiver rejected before this one failed.
	pending.run.chainError = pending.run.selectSuccessorError(cmp.Or(err, pending.err))
	if errors.Is(err, errSequenceReused) {
		pending.run.recordSequenceReuse(pending.endSequence)
	}
	return offset, err
}

// resolveRefusal returns the offset of a refused batch that is in fact stored, or else its error for the producer.
func (s *server) resolveRefusal(ctx context.Context, pending *pendingBatch) (event.Offset, error) {
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	switch {
	case errors.Is(pending.err, problem.RequestIDConflict):
		return s.resolveConflict(ctx, pending.request)
	case errors.Is(pending.err, problem.PredecessorMissing) && pending.isFirstOfRun:
		// A deposed leader may lack the predecessor, so only a confirmed absence is final.
		if _, err := s.Backend.FindRequest(ctx, pending.request.After); errors.Is(err, problem.NotFound) {
			return 0, errPredecessorRejected
		}
	}
	return 0, pending.err
}

// resolveConflict accepts a retry that differs from the stored batch only in its producer times.
// kafkajs stamps records each time that it encodes a request.
func (s *server) resolveConflict(ctx context.Context, retried event.Append) (event.Offset, error) {
	stored, err := s.Backend.FindRequest(ctx, retried.RequestID)
	if err != nil {
		return 0, err
	}
	// The comparison makes three copies of the payload, two of them by append.
	ctx, read, stop := s.startScan(ctx, 4*len(retried.Payload))
	defer stop()
	var storedContent []byte
	for next, end := stored.Offset, stored.Offset+event.Offset(stored.Count); next < end; {
		page, err := readFromLeader(ctx, read, service.ReadRequest{From: next, Limit: int(end - next)})
		if err == nil {
			storedContent, err = appendWithoutTimes(storedContent, page)
		}
		if err != nil {
			return 0, err
		}
		next = page.NextOffset
	}
	batch := event.BuildBatch(event.Tip{}, 1, 0, 0, []event.Append{retried})
	content, err := appendWithoutTimes(nil, service.Page{Batches: []event.Batch{batch}, NextOffset: batch.EndOffset()})
	if err == nil && !bytes.Equal(content, storedContent) {
		err = errSequenceReused
	}
	return stored.Offset, err
}

func appendWithoutTimes(payload []byte, page service.Page) ([]byte, error) {
	for record, err := range page.Records() {
		if err != nil {
			return nil, err
		}
		record.ProducerTime = event.ProducerTime{}
		payload = event.AppendPayload(payload, []event.Event{record.Event})
	}
	return payload, nil
}
