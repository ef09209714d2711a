package kafkaapi

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/zeebo/xxh3"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

// requestIDPrefix starts the request IDs of producerRun, which the leader parses with event.ParseKafkaSequences.
const requestIDPrefix = event.KafkaBatchIDPrefix

var (
	errPredecessorFailed   = fmt.Errorf("an earlier batch was not acknowledged; send that one again first: %w", kerr.NotEnoughReplicas)
	errPredecessorRejected = fmt.Errorf("the preceding batch is not in the log: %w", kerr.OutOfOrderSequenceNumber)
	errOrderUnconfirmed    = fmt.Errorf("this gateway has not seen the preceding batch; send this one again once that is acknowledged: %w", kerr.NotEnoughReplicas)
	errSuccessWithheld     = fmt.Errorf("the batch is stored, but an earlier one was not acknowledged; send that one again first: %w", kerr.RequestTimedOut)
)

// runKey names a partition, which need not exist.
type runKey struct {
	topic string
	index int32
}

// producerRun is a series of consecutive batches of one producer, for one partition and on one connection. The request IDs are
//
//	~kafka/v1/PRODUCER_ID/EPOCH/LAST_SEQUENCE                       with idempotence, for the topic events
//	~kafka/v1/PRODUCER_ID/EPOCH/TOPIC_HASH-PARTITION/LAST_SEQUENCE  with idempotence, for any other
//	~kafka/v1/RANDOM/LAST_SEQUENCE                                  without
//
// With the last sequence in the ID, any gateway can name a batch's predecessor from the batch alone.
// The run is also a chain, because `after` would accept this:
//  1. The producer abandons batch B, which is stored, and reuses its sequences for batch C.
//  2. C is refused as a conflict, but its successor D finds B's request ID and is stored.
//  3. The producer sends C and D again in a new epoch.
type producerRun struct {
	// producerID is negative without idempotence.
	producerID int64
	epoch      int16
	idPrefix   string
	// partitionKey is "/TOPIC_HASH-PARTITION", or empty for the topic events.
	partitionKey string

	// These fields belong to the receiver. The producer's entry has reached storedFloor.
	position                  chain.Position
	nextSequence, storedFloor kafkastate.Sequence
	lastBatchTime             time.Time
	// maxRecordCount bounds the length of the stored batches that checkOverlap looks for.
	maxRecordCount int
	// checkedRange is that of the last batch that passed checkOverlap late. A retry inherits it.
	checkedRange sequenceRange
	// recordCount includes the records of failed batches.
	recordCount int64
	// isRetry means that the connection's previous run included this one's first batch, and no failed batch before it.
	isRetry bool
	// hasSplitBatch means that a batch's predecessor need not be stored under its sequence. A retry inherits it.
	hasSplitBatch bool

	retries      retryQueue
	settledCount atomic.Uint64
	// answeredRecordCount counts the records before the first batch that is pending or has failed.
	answeredRecordCount atomic.Int64
	// hasFailedAnswer belongs to the responder. See recordAnswer.
	hasFailedAnswer bool
	// hasConflictAnswer belongs to the responder. The producer may reuse the sequences of that batch and of its successors.
	hasConflictAnswer bool
	// successorError, once a batch has failed, refuses the batches that are not started yet.
	successorError atomic.Pointer[error]
	// chainError belongs to the responder. It is set once an append is refused, and answers the later
	// batches that are already started, none of which can be stored.
	chainError error
	// reusedEnd, unless nil, is the sequence after a batch whose request ID is stored with other records.
	reusedEnd atomic.Pointer[int32]
}

// newProducerRun takes the connection's previous run for the partition, or nil.
func newProducerRun(selected runKey, header *kmsg.RecordBatch, previous *producerRun) *producerRun {
	run := &producerRun{producerID: header.ProducerID, epoch: header.ProducerEpoch, position: chain.Position{ChainID: chain.NewID()}}
	if !run.isIdempotent() {
		run.idPrefix = requestIDPrefix + rand.Text() + "/"
		return run
	}
	if selected.topic != event.WholeLogTopic {
		// A topic's name can be as long as a request ID.
		run.partitionKey = fmt.Sprintf("/%x-%d", xxh3.HashString(selected.topic), selected.index)
	}
	run.idPrefix = fmt.Sprintf("%s%d/%d%s/", requestIDPrefix, run.producerID, run.epoch, run.partitionKey)
	run.nextSequence = kafkastate.Sequence(header.FirstSequence)
	if previous != nil && previous.producerID == run.producerID && previous.epoch == run.epoch {
		recordIndex := previous.recordCount - int64((previous.nextSequence.Wrap()-header.FirstSequence)&math.MaxInt32)
		run.isRetry, run.hasSplitBatch = recordIndex >= 0 && recordIndex <= previous.answeredRecordCount.Load(), previous.hasSplitBatch
		run.checkedRange = previous.checkedRange
		// The successor of the rejected batch is sent again, and would find the other records' request ID.
		if reusedEnd := previous.reusedEnd.Load(); reusedEnd != nil && *reusedEnd == header.FirstSequence {
			run.recordSequenceReuse(*reusedEnd)
		}
	}
	return run
}

func (r *producerRun) recordSequenceReuse(endSequence int32) {
	r.reusedEnd.Store(&endSequence)
	r.successorError.Store(&errPredecessorRejected)
}

func (r *producerRun) isIdempotent() bool { return r.producerID >= 0 }

// isContinuedBy is false for a retry, which starts a new run.
func (r *producerRun) isContinuedBy(header *kmsg.RecordBatch) bool {
	if r == nil || header.ProducerID != r.producerID {
		return false
	}
	if !r.isIdempotent() {
		return r.successorError.Load() == nil
	}
	return header.ProducerEpoch == r.epoch && header.FirstSequence == r.nextSequence.Wrap()
}

func (r *producerRun) needsEntry(now time.Time, recordCount int) bool {
	return r.isIdempotent() && (now.Sub(r.lastBatchTime) > maxBatchGap || r.nextSequence.GetFloor() > r.storedFloor || recordCount > r.maxRecordCount)
}

func (r *producerRun) getProducerKey() kafkastate.ProducerKey {
	return kafkastate.ProducerKey{ID: r.producerID, Partition: r.partitionKey}
}

// assignRequestIDs names the appends of the next batch that have no request ID of their own, and reports whether any has one.
func (r *producerRun) assignRequestIDs(appends []event.Append) (isSplit bool) {
	suffix, end := "", r.nextSequence
	if index := slices.IndexFunc(appends, func(current event.Append) bool { return current.RequestID != "" }); index >= 0 {
		// A split batch can fail although parts of it are stored, and its producer then reuses the sequences.
		suffix, r.hasSplitBatch = fmt.Sprintf("/%x", xxh3.HashString(appends[index].RequestID)), true
	}
	for i := range appends {
		if end += kafkastate.Sequence(appends[i].EventCount); appends[i].RequestID == "" {
			appends[i].RequestID = r.formatRequestID(end) + suffix
		}
	}
	if !r.hasSplitBatch {
		appends[0].After = r.formatRequestID(r.nextSequence)
	}
	return suffix != ""
}

// checkOrder refuses the first attempt of a batch that neither `after` nor the chain orders. This prevents:
//  1. Batch B, whose records have their own request IDs, is in flight to a slow gateway.
//  2. New metadata moves the producer, which sends its next batch, C, to this gateway.
//  3. C is stored before B.
//
// Clients send a failed batch again only after all earlier ones are answered.
// A batch that this gateway has acknowledged on another connection is stored, so nothing can overtake it.
func (r *producerRun) checkOrder(acknowledgedEnds *lru.Cache[string, kafkastate.Sequence]) error {
	if r.hasSplitBatch && r.position.Sequence == 0 && r.nextSequence > 0 && !r.isRetry {
		if end, _ := acknowledgedEnds.Peek(r.idPrefix); r.nextSequence > end {
			return errOrderUnconfirmed
		}
	}
	return nil
}

// formatRequestID names the batch that ends before end, and returns "" if there is none.
func (r *producerRun) formatRequestID(end kafkastate.Sequence) string {
	if end == 0 {
		return ""
	}
	return r.idPrefix + strconv.FormatInt(int64(end-1), 10)
}

func (r *producerRun) takePosition() chain.Position {
	r.position.RaiseSettledCount(r.settledCount.Load())
	taken := r.position
	r.position.Sequence++
	return taken
}

// recordFailure keeps the first failure.
func (r *producerRun) recordFailure(err error) {
	r.successorError.CompareAndSwap(nil, new(r.selectSuccessorError(err)))
}

// recordAnswer takes the result of each batch in order, and returns its answer. No success follows a failure, because
// librdkafka then reports all earlier batches that await their retry as delivered. It retries no batch with a conflict.
func (r *producerRun) recordAnswer(recordCount int, result error) error {
	_, isConflict := errors.AsType[*conflictError](result)
	switch {
	case !r.isIdempotent():
	case r.hasFailedAnswer:
		return cmp.Or(result, errSuccessWithheld)
	case result == nil || isConflict:
		r.answeredRecordCount.Add(int64(recordCount))
		r.hasConflictAnswer = r.hasConflictAnswer || isConflict
	default:
		r.hasFailedAnswer = true
		r.recordFailure(result)
	}
	return result
}

// selectSuccessorError returns Kafka's sequence error after a final failure, which makes an
// idempotent producer renumber the successors. Any other producer would report them as failed.
func (r *producerRun) selectSuccessorError(failure error) error {
	if !r.isIdempotent() || kerr.IsRetriable(kerr.ErrorForCode(produceErrors.getCode(failure))) {
		return errPredecessorFailed
	}
	return errPredecessorRejected
}
