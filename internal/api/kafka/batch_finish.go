package kafkaapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkaproducer "github.com/quorlog/quorlog/internal/api/kafka/producer"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

// unknownBaseOffset answers a batch whose records are not at consecutive offsets. Kafka's -1 would
// not do: librdkafka and sarama add each record's index to it, and would report the offsets of other events.
const unknownBaseOffset = -event.MaxKafkaAppendEvents

var errSequenceReused = fmt.Errorf("other records are stored under the batch's sequence; continue with a new epoch or a new producer: %w", kerr.OutOfOrderSequenceNumber)

// conflictError lists the records of a batch whose request IDs are stored with other content.
type conflictError struct {
	firstRequestID string
	records        []kmsg.ProduceResponseTopicPartitionErrorRecord
}

func (e *conflictError) Error() string {
	return fmt.Sprintf("request ID %q is stored with another topic, key, value or headers; give each event its own ID. The batch has %d such records, and all its others are stored",
		e.firstRequestID, len(e.records))
}

func (*conflictError) Unwrap() error { return kerr.InvalidRecord }

// awaitBatches fills in each batch's err, or else its receipts and resends. The responder calls it in the order of the
// requests. The resends of all partitions are compared together, because their originals are interleaved in the log.
func (s *server) awaitBatches(ctx context.Context, batches []*pendingBatch) {
	var resends []*resend
	for _, pending := range batches {
		if pending.err == nil {
			pending.err = s.awaitBatch(ctx, pending)
		}
		resends = append(resends, pending.resends...)
	}
	err := s.compareResends(ctx, resends)
	for _, pending := range batches {
		if pending.resends != nil {
			pending.err = err
		}
	}
}

func (s *server) awaitBatch(ctx context.Context, pending *pendingBatch) error {
	if err := applyStep(pending.run, (*kafkaproducer.Run).CheckChain); err != nil {
		return err
	}
	refusal := s.awaitOutcome(pending)
	if refusal == nil {
		pending.result.SettledCount = len(pending.appends)
		for i, receipt := range pending.receipts {
			if receipt.Count == 0 {
				pending.resends = append(pending.resends, &resend{request: pending.appends[i]})
			}
		}
	}
	if refusal == nil || errors.Is(refusal, problem.OutcomeUnknown) {
		return refusal
	}
	pending.result.IsChainBroken = true
	return s.resolveRefusal(ctx, pending, refusal)
}

// isStoredWhole reports whether finishBatches would return a success at once.
func (p *pendingBatch) isStoredWhole() bool {
	return p.err == nil && !p.plan.IsSplit && p.answeredCount.Load() == 1
}

// finishBatches runs on the responder.
func (c *connection) finishBatches(ctx context.Context, batches []*pendingBatch) []batchResult {
	c.memory.pin()
	defer c.memory.unpin()
	c.awaitBatches(ctx, batches)
	return mapSlice(batches, func(pending *pendingBatch) batchResult {
		baseOffset, err := pending.getBaseOffset()
		if pending.run != nil {
			err = c.answerBatch(pending, err)
		}
		if err == nil {
			c.metrics.CountProducedRecords(pending.topic, pending.recordCount)
			pending.run.acknowledgedEnd.Store(uint64(max(baseOffset+int64(pending.recordCount), 0)))
		}
		return batchResult{runKey{pending.topic, pending.partition}, baseOffset, err}
	})
}

// answerBatch turns the batch's own result into its answer.
func (s *server) answerBatch(pending *pendingBatch, err error) error {
	pending.result.Outcome = classifyError(err)
	if pending.result.IsChainBroken && errors.Is(err, errSequenceReused) {
		pending.result.Outcome = kafkaproducer.OutcomeReused
	}
	answer := applyStep(pending.run, func(run *kafkaproducer.Run) kafkaproducer.Answer {
		return run.AnswerBatch(pending.started, pending.result)
	})
	if pending.plan.IsSplit && answer.StoredEnd > 0 {
		s.storedEnds.Add(pending.run.IDPrefix, answer.StoredEnd)
	}
	return cmp.Or(answer.Refusal, err)
}

// getBaseOffset returns the answer to a batch that awaitBatches has filled in.
func (p *pendingBatch) getBaseOffset() (baseOffset int64, err error) {
	if p.err != nil {
		return 0, p.err
	}
	var conflicts conflictError
	recordIndex, resends := 0, p.resends
	for i, receipt := range p.receipts {
		isEqual := true
		if receipt.Count == 0 {
			receipt, isEqual, resends = resends[0].stored, resends[0].isEqual, resends[1:]
		}
		if !isEqual {
			conflicts.firstRequestID = cmp.Or(conflicts.firstRequestID, p.appends[i].RequestID)
			conflicts.records = append(conflicts.records, kmsg.ProduceResponseTopicPartitionErrorRecord{RelativeOffset: int32(recordIndex)})
		}
		if i == 0 {
			baseOffset = int64(receipt.Offset)
		} else if int64(receipt.Offset) != baseOffset+int64(recordIndex) {
			baseOffset = unknownBaseOffset
		}
		recordIndex += p.appends[i].EventCount
	}
	if conflicts.records != nil {
		return 0, new(conflicts)
	}
	return baseOffset, nil
}

// refuseReusedSequence also refuses the successor, which would find the other records' request ID, and may arrive at any gateway.
func (s *server) refuseReusedSequence(ctx context.Context, pending *pendingBatch) error {
	if err := s.Store.RecordReuse(ctx, pending.run.Key, pending.run.Epoch, pending.started.EndSequence); err != nil {
		return newEntryError(err)
	}
	return errSequenceReused
}

// resolveRefusal returns nil for a refused batch that is in fact stored, or else its error for the producer.
func (s *server) resolveRefusal(ctx context.Context, pending *pendingBatch, refusal error) error {
	switch first := pending.appends[0]; {
	case errors.Is(refusal, problem.RequestIDConflict):
		// Equal records with other timestamps are new ones, as after franz-go has restarted its sequences, unless the client stamps its retries anew.
		retried := &resend{request: first}
		if err := s.compareResends(ctx, []*resend{retried}); errors.Is(err, problem.NotFound) {
			// The leader has found an overlap with a batch that ends at another sequence.
			return errSequenceReused
		} else if err != nil {
			return err
		}
		if retried.isEqual && pending.quirks.has(quirkRestampsRetries) {
			pending.receipts[0] = retried.stored
			return nil
		}
		return s.refuseReusedSequence(ctx, pending)
	case errors.Is(refusal, problem.PredecessorMissing) && pending.plan.IsFirst && first.After != "":
		if problem.IsUnreadablePredecessor(refusal) {
			pending.acceptRetryWithoutPredecessor()
			return refusal
		}
		// A deposed leader may lack the predecessor, so only a confirmed absence is final.
		if _, err := s.findRequest(ctx, first.After); errors.Is(err, problem.NotFound) {
			return s.refuseMissingPredecessor(ctx, pending)
		}
	}
	return refusal
}

// refuseMissingPredecessor cannot tell a trimmed predecessor from one that another gateway still holds.
// A final error would make the client send the batch in a new epoch, although another gateway may yet store an earlier attempt.
func (s *server) refuseMissingPredecessor(ctx context.Context, pending *pendingBatch) error {
	if s.Backend.GetStartOffset() == 0 {
		return kafkaproducer.ErrPredecessorRejected
	}
	// checkFirstBatch accepts the retry of any other client, unless the predecessor was never stored.
	if !pending.acceptRetryWithoutPredecessor() {
		if _, err := s.findBatchBeforeGap(ctx, pending.run.Identity, pending.plan.Sequences.First); err == nil {
			return kafkaproducer.ErrPredecessorRejected
		}
	}
	return kafkaproducer.ErrPredecessorTrimmed
}

// acceptRetryWithoutPredecessor relies on the client to retry a batch only once all earlier ones are answered. It returns false for a client that may not.
func (p *pendingBatch) acceptRetryWithoutPredecessor() bool {
	if p.quirks.has(quirkRebuildsRetries) {
		return false
	}
	p.run.update(func(run *kafkaproducer.Run) { run.RecordUnknownPredecessor(p.plan.Sequences.First) })
	return true
}

func (s *server) findRequest(ctx context.Context, requestID string) (receipt event.Receipt, err error) {
	err = s.callLeader(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
		defer cancel()
		receipt, err = s.Backend.FindRequest(ctx, requestID)
		return err
	})
	return receipt, err
}
