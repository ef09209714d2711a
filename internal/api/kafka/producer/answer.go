package kafkaproducer

import (
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
)

// The refusals that follow from the other batches of a Run.
var (
	ErrPredecessorFailed   = fmt.Errorf("an earlier batch was not acknowledged; send that one again first: %w", kerr.NotEnoughReplicas)
	ErrPredecessorRejected = fmt.Errorf("the preceding batch is not in the log: %w", kerr.OutOfOrderSequenceNumber)
	ErrOrderUnconfirmed    = fmt.Errorf("this gateway has not seen the preceding batch; send this one again once that is acknowledged: %w",
		kerr.NotEnoughReplicas)
	ErrPredecessorTrimmed = fmt.Errorf("the preceding batch is not in the log, which is trimmed; send this one again once that is acknowledged: %w", kerr.NotEnoughReplicas)
	ErrSuccessWithheld    = fmt.Errorf("the batch is stored, but an earlier one was not acknowledged; send that one again first: %w",
		kerr.RequestTimedOut)
)

// Outcome is what a batch's own result means for its producer.
type Outcome uint8

const (
	// OutcomeStored means that all records are in the log.
	OutcomeStored Outcome = iota
	// OutcomeConflict means that some request IDs are stored with other content, and all other records are stored. No producer retries that.
	OutcomeConflict
	// OutcomeRetriable means that the producer sends the batch again with the same sequences.
	OutcomeRetriable
	// OutcomeFinal means that the producer gives the batch up.
	OutcomeFinal
	// OutcomeReused is OutcomeFinal for a batch whose request ID is stored with other records.
	OutcomeReused
)

// failure is the earliest failed batch of a Run, in the order of the batches and not of time. It decides the answers of all later ones.
// A later batch that is invalid thus cannot make an earlier unknown outcome final, after which librdkafka would store that batch twice.
type failure struct {
	// outcome is OutcomeStored while no batch has failed.
	outcome Outcome
	batch   Batch
	// isChainBroken means that an answered batch had a refused append, so no later append can be stored.
	isChainBroken bool
}

func (f failure) exists() bool { return f.outcome != OutcomeStored }

// getSuccessorError returns Kafka's sequence error after a final failure, which makes an
// idempotent producer renumber the successors. Any other producer would report them as failed.
func (r *Run) getSuccessorError() error {
	if r.identity.IsIdempotent() && r.failure.outcome != OutcomeRetriable {
		return ErrPredecessorRejected
	}
	return ErrPredecessorFailed
}

// CheckAdmission refuses the next batch after a failure.
func (r *Run) CheckAdmission() error {
	if r.failure.exists() {
		return r.getSuccessorError()
	}
	return nil
}

// RecordFailure takes OutcomeRetriable or OutcomeFinal, and stops the successors before AnswerBatch has the batch's whole result.
func (r *Run) RecordFailure(batch Batch, outcome Outcome) {
	if batch.number >= r.answeredBatchCount && (!r.failure.exists() || batch.number < r.failure.batch.number) {
		r.failure.outcome, r.failure.batch = outcome, batch
	}
}

// CheckChain refuses the next unanswered batch if none of its appends can be stored. The driver then does not wait for them:
// the leader may hold them until their deadlines, and producers retry only once all their batches are answered.
func (r *Run) CheckChain() error {
	if r.failure.isChainBroken {
		return r.getSuccessorError()
	}
	return nil
}

// Result is what the driver has found out about a batch.
type Result struct {
	Outcome Outcome
	// SettledCount is the number of the batch's appends if the leader has answered all of them, and otherwise 0.
	SettledCount int
	// IsChainBroken means that the leader has refused an append. The batch may still be stored, by an earlier attempt.
	IsChainBroken bool
}

// Answer is the verdict on a batch.
type Answer struct {
	// Refusal, unless nil, replaces the batch's success.
	Refusal error
	// StoredEnd, unless 0, is a sequence before which all records are stored, and none will be sent with other content.
	StoredEnd kafkastate.Sequence
}

// AnswerBatch lets no success follow a failure, because librdkafka then reports all earlier batches that await their retry as delivered.
func (r *Run) AnswerBatch(batch Batch, result Result) (answer Answer) {
	r.answeredBatchCount, r.settledCount = batch.number+1, r.settledCount+uint64(result.SettledCount)
	followsFailure := r.failure.exists() && r.failure.batch.number < batch.number
	switch {
	case result.Outcome == OutcomeReused && followsFailure:
		r.failure.outcome, r.failure.batch.EndSequence = OutcomeReused, batch.EndSequence
	case followsFailure:
	case result.Outcome >= OutcomeRetriable:
		r.failure.outcome, r.failure.batch = result.Outcome, batch
	case result.IsChainBroken:
		r.failure.outcome, r.failure.batch = OutcomeRetriable, batch
	}
	r.failure.isChainBroken = r.failure.isChainBroken || result.IsChainBroken
	switch {
	case !r.identity.IsIdempotent() || result.Outcome >= OutcomeRetriable:
	case followsFailure && result.Outcome == OutcomeStored:
		answer.Refusal = ErrSuccessWithheld
	case !followsFailure:
		r.acknowledgedRecordCount += int64(batch.recordCount)
		r.hasConflict = r.hasConflict || result.Outcome == OutcomeConflict
		if !r.hasConflict {
			answer.StoredEnd = batch.EndSequence
		}
	}
	return answer
}
