// Package kafkaproducer decides how a Kafka producer's batches are named, ordered, refused and answered. It does no I/O.
//
// The driver takes each batch through these steps, and takes the batches of a Run in order within each group of steps:
//
//	CheckAdmission, GetEntryQuery, ApplyEntry, PlanBatch, StartBatch, TakePosition   when the batch arrives
//	RecordFailure                                                                    at any time, when one of its appends fails
//	CheckChain, AnswerBatch                                                          when its response is due
//
// StartBatch and AnswerBatch apply to every batch, also to one that an earlier step has refused.
package kafkaproducer

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

// MaxBatchGap is the interval between two batches after which the producer's entry is read again.
// Otherwise a gateway that was paused would store what waited in its sockets, although the
// producer has since abandoned those batches and taken a new epoch.
const MaxBatchGap = 2 * time.Second

// Header is what a batch states about its producer. ProducerID is negative without idempotence.
type Header struct {
	ProducerID    int64
	Epoch         int16
	FirstSequence int32
}

// SequenceRange has the sequences from First up to, and excluding, End.
type SequenceRange struct{ First, End kafkastate.Sequence }

// Run is a series of consecutive batches of one producer, for one partition and on one connection. It is not safe for concurrent use.
//
// It is also a chain, because `after` would accept this:
//  1. The producer abandons batch B, which is stored, and reuses its sequences for batch C.
//  2. C is refused as a conflict, but its successor D finds B's request ID and is stored.
//  3. The producer sends C and D again in a new epoch.
//
// Invariant: answeredBatchCount <= batchCount, and acknowledgedRecordCount <= recordCount.
type Run struct {
	identity Identity
	// isRetry means that the connection's previous run included this one's first batch, and no failed batch before it.
	// It is false if no split batch has reached PlanBatch, so that each meets CheckOrder once.
	isRetry bool
	// hasSplitBatch means that a batch's predecessor need not be stored under its sequence. A retry inherits it.
	hasSplitBatch bool
	// checkedRange is that of the last RecordOverlapCheck. A retry inherits it.
	checkedRange SequenceRange
	// unknownEnd is the sequence after the predecessor of the last RecordUnknownPredecessor. A retry inherits it.
	unknownEnd kafkastate.Sequence

	// These fields are from the producer's entry, which was last confirmed for a batch that arrived at lastBatchTime.
	storedFloor    kafkastate.Sequence
	maxRecordCount int
	lastBatchTime  time.Time

	// These fields count the started batches, with those that have failed.
	nextSequence            kafkastate.Sequence
	batchCount, recordCount int64
	position                chain.Position

	answeredBatchCount int64
	// acknowledgedRecordCount counts the records before the first batch that is pending or has failed.
	acknowledgedRecordCount int64
	settledCount            uint64
	// hasConflict means that the producer may reuse the sequences of an answered batch, and those of its successors.
	hasConflict bool
	failure     failure
}

// NewRun takes the connection's previous run for the partition, or nil. chainID is random.
func NewRun(identity Identity, header Header, chainID uint64, previous *Run) Run {
	run := Run{identity: identity, position: chain.Position{ChainID: chainID}}
	if !identity.IsIdempotent() {
		return run
	}
	run.nextSequence = kafkastate.Sequence(header.FirstSequence)
	if previous == nil || previous.identity != identity {
		return run
	}
	recordIndex := previous.recordCount - int64((previous.nextSequence.Wrap()-header.FirstSequence)&math.MaxInt32)
	run.isRetry = previous.hasSplitBatch && recordIndex >= 0 && recordIndex <= previous.acknowledgedRecordCount
	run.hasSplitBatch, run.checkedRange, run.unknownEnd = previous.hasSplitBatch, previous.checkedRange, previous.unknownEnd
	// The successor of the rejected batch is sent again, and would find the other records' request ID.
	if reuse := previous.failure; reuse.outcome == OutcomeReused && reuse.batch.EndSequence.Wrap() == header.FirstSequence {
		run.failure = failure{outcome: OutcomeReused, batch: Batch{number: -1, EndSequence: reuse.batch.EndSequence}}
	}
	return run
}

// IsContinuedBy is false for a retry, which starts a new run.
func (r *Run) IsContinuedBy(header Header) bool {
	if header.ProducerID != r.identity.Key.ID {
		return false
	}
	if !r.identity.IsIdempotent() {
		return !r.failure.exists()
	}
	return header.Epoch == r.identity.Epoch && header.FirstSequence == r.nextSequence.Wrap()
}

// IsDisposable is false while the run has a pending or failed batch whose successors must not be acknowledged.
func (r *Run) IsDisposable() bool {
	return !r.identity.IsIdempotent() || r.acknowledgedRecordCount == r.recordCount
}

// GetEntryQuery reports whether the next batch needs ApplyEntry. declaredCount is its length if later overlap checks need that, or else 0.
func (r *Run) GetEntryQuery(now time.Time, declaredCount int) (query kafkastate.BatchHeader, isNeeded bool) {
	if r.hasSplitBatch {
		declaredCount = 0
	}
	// A run keeps its unwrapped sequence, because the producer may have advanced by any distance while this batch waited.
	query = kafkastate.BatchHeader{Epoch: r.identity.Epoch, First: r.nextSequence, IsUnwrapped: r.recordCount > 0, RecordCount: declaredCount}
	// The leader would store an abandoned predecessor behind the retry that names none: after its restart, or at any time if the batches are split.
	query.ClosesEarlierSequences = r.batchCount == 0 && r.unknownEnd > 0 && r.nextSequence.Wrap() == r.unknownEnd.Wrap()
	isStale := now.Sub(r.lastBatchTime) > MaxBatchGap || r.nextSequence.GetFloor() > r.storedFloor || declaredCount > r.maxRecordCount
	return query, r.identity.IsIdempotent() && isStale
}

// ApplyEntry takes the result of the query, and may refuse the next batch.
func (r *Run) ApplyEntry(located kafkastate.Location) error {
	r.nextSequence, r.storedFloor, r.maxRecordCount = located.First, located.First.GetFloor(), located.MaxRecordCount
	if located.FollowsReuse {
		return ErrPredecessorRejected
	}
	return nil
}

// Plan is what the driver must check before the next batch starts.
type Plan struct {
	Sequences SequenceRange
	// IsSplit means that some records have their own request IDs. Otherwise there is one append.
	IsSplit bool
	// IsFirst means that this run has not appended the predecessor.
	IsFirst bool
	// FollowsUnknownBatch means that the append names no predecessor, because of RecordUnknownPredecessor.
	FollowsUnknownBatch bool
	// IsUnordered means that neither `after` nor the chain orders this attempt. See CheckOrder.
	IsUnordered bool
	// MaxOverlapCount, unless 0, bounds the length of a stored batch that may start at the same sequence and end at another.
	MaxOverlapCount int
}

// NamesPredecessor is false if the next batch gets no `after`, whatever its records are.
func (r *Run) NamesPredecessor() bool {
	return !r.hasSplitBatch && (r.unknownEnd == 0 || r.nextSequence.Wrap() != r.unknownEnd.Wrap())
}

// PlanBatch names those appends of the next batch that have no request ID of their own. It may be repeated for one batch.
func (r *Run) PlanBatch(appends []event.Append) Plan {
	plan, suffix := Plan{Sequences: SequenceRange{r.nextSequence, r.nextSequence}, IsFirst: r.position.Sequence == 0}, ""
	if index := slices.IndexFunc(appends, func(current event.Append) bool { return current.RequestID != "" }); index >= 0 {
		// A split batch can fail although parts of it are stored, and its producer then reuses the sequences.
		suffix, plan.IsSplit, r.hasSplitBatch = fmt.Sprintf("/%x", xxh3.HashString(appends[index].RequestID)), true, true
	}
	for i := range appends {
		plan.Sequences.End += kafkastate.Sequence(appends[i].EventCount)
		if appends[i].RequestID == "" {
			appends[i].RequestID = r.identity.FormatRequestID(plan.Sequences.End) + suffix
		}
	}
	plan.FollowsUnknownBatch = !r.hasSplitBatch && r.unknownEnd > 0 && r.nextSequence == r.unknownEnd
	if !r.hasSplitBatch && !plan.FollowsUnknownBatch {
		appends[0].After = r.identity.FormatRequestID(r.nextSequence)
	}
	plan.IsUnordered = r.hasSplitBatch && plan.IsFirst && r.nextSequence > 0 && !r.isRetry
	if r.identity.IsIdempotent() && plan.IsFirst && !plan.IsSplit && plan.Sequences != r.checkedRange {
		plan.MaxOverlapCount = max(r.maxRecordCount, int(plan.Sequences.End-plan.Sequences.First))
	}
	return plan
}

// CheckOrder takes the highest Answer.StoredEnd of the run's Identity on any connection of this gateway. It prevents this:
//  1. Batch B, whose records have their own request IDs, is in flight to a slow gateway.
//  2. New metadata moves the producer, which sends its next batch, C, to this gateway.
//  3. C is stored before B.
//
// Clients send a failed batch again only after all earlier ones are answered.
func (p Plan) CheckOrder(storedEnd kafkastate.Sequence) error {
	if p.IsUnordered && p.Sequences.First > storedEnd {
		return ErrOrderUnconfirmed
	}
	return nil
}

// RecordOverlapCheck spares a retry with these sequences the search for an overlap.
func (r *Run) RecordOverlapCheck(checked SequenceRange) { r.checkedRange = checked }

// RecordUnknownPredecessor lets the batch that starts at first name no predecessor, because that may be trimmed, in an unreadable archive, or split.
// The entry query of a retry closes the earlier sequences. Without a retry, the driver must have closed them.
func (r *Run) RecordUnknownPredecessor(first kafkastate.Sequence) { r.unknownEnd = first }

// RecordArrival takes the arrival time of a batch whose epoch is current.
func (r *Run) RecordArrival(arrivalTime time.Time) { r.lastBatchTime = arrivalTime }

// Batch identifies a started batch within its Run.
type Batch struct {
	number      int64
	recordCount int
	// EndSequence is the first sequence of the next batch.
	EndSequence kafkastate.Sequence
}

// StartBatch takes the sequences of the next batch. Its appends follow, unless the driver calls RecordFailure instead.
func (r *Run) StartBatch(recordCount int) Batch {
	r.nextSequence += kafkastate.Sequence(recordCount)
	r.recordCount += int64(recordCount)
	r.batchCount++
	return Batch{number: r.batchCount - 1, recordCount: recordCount, EndSequence: r.nextSequence}
}

// TakePosition numbers the next append, or refuses it if the run has failed meanwhile.
func (r *Run) TakePosition() (chain.Position, error) {
	if r.failure.exists() {
		return chain.Position{}, r.getSuccessorError()
	}
	r.position.RaiseSettledCount(r.settledCount)
	taken := r.position
	r.position.Sequence++
	return taken, nil
}
