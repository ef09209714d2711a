package sequencer

import (
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// A Kafka batch's request ID has only its last sequence, so a batch that reuses the sequences of
// a stored one with another length is no duplicate. Only the leader sees both in the log's order.
// The same holds for a batch of an old epoch that a gateway has delayed after its own check of the epoch.
// Gateways commit each epoch to the replicated state before its first append, so that has the epochs of earlier terms.
// They do the same with the sequence at which a producer continues without its earlier batches.

var (
	errEpochFenced         = problem.Errorf(problem.PredecessorMissing, "this Kafka producer has continued with a later epoch")
	errEpochsUnknown       = problem.Errorf(problem.Overloaded, "the new leader has not yet loaded the epochs of Kafka producers; retry later")
	errOverlapsCommitted   = problem.Errorf(problem.RequestIDConflict, "a stored batch of this Kafka producer has some of this batch's sequences")
	errOverlapsUncommitted = problem.Errorf(problem.PredecessorMissing, "an uncommitted batch of this Kafka producer has some of this batch's sequences; retry later")
)

// isKafkaBatchWithUnreadPredecessor reports whether a Kafka batch waits for a read of the log or the archive to confirm its predecessor.
func (a *attempt) isKafkaBatchWithUnreadPredecessor() bool {
	if !a.isWaitingForPredecessor() || !a.predecessor.isLookupDeferred || a.predecessor.hasHadAttempt {
		return false
	}
	_, isBatch := event.ParseKafkaSequences(a.Append.RequestID, a.Append.EventCount)
	return isBatch
}

// orderedSequences describes the last batch of a Kafka producer that this term has ordered.
type orderedSequences struct {
	end   int64
	index event.Index
	// checkedIndex is the applied index of the last Sequencer.FindKafkaSequenceStart, whose start end includes.
	checkedIndex event.Index
}

// recordKafkaEntries takes the records of the last built batch. A fence thus holds once its write has returned.
func (s *Sequencer) recordKafkaEntries(records []event.ControlRecord) {
	if slices.ContainsFunc(records, func(record event.ControlRecord) bool {
		return strings.HasPrefix(record.Key, logstate.KafkaProducerPrefix)
	}) {
		s.kafkaEntryIndex = s.lastIndex
	}
}

func isKafkaEpoch(after string) bool {
	_, isEpoch := event.ParseKafkaEpoch(after)
	return isEpoch
}

// claimKafkaSequences returns the refusal of an append that is about to be ordered, or else records its sequences.
// The index has all batches of earlier terms by then; see IsWaitingForIndex.
func (s *Sequencer) claimKafkaSequences(request *event.Append) error {
	source := request.RequestID
	sequences, isBatch := event.ParseKafkaSequences(source, request.EventCount)
	if !isBatch {
		var isEpoch bool
		source = request.After
		if sequences, isEpoch = event.ParseKafkaEpoch(source); !isEpoch {
			return nil
		}
	}
	ordered := s.kafkaSequences.Get(sequences.ProducerKey)
	if ordered.checkedIndex < s.kafkaEntryIndex && s.FindKafkaSequenceStart != nil {
		start, appliedIndex := s.FindKafkaSequenceStart(event.GetKafkaProducerName(source))
		if appliedIndex < s.termStartIndex {
			return errEpochsUnknown
		}
		ordered.end, ordered.checkedIndex = max(ordered.end, start), appliedIndex
	}
	lastEnd := ordered.end
	if s.GetIndexedSequenceEnd != nil {
		lastEnd = max(lastEnd, s.GetIndexedSequenceEnd(sequences.ProducerKey))
	}
	switch {
	case sequences.IsFencedBy(lastEnd):
		return errEpochFenced
	case !isBatch && event.IsKafkaBatchStart(source) && sequences.First < ordered.end:
		return problem.ErrAbandonedBatch
	case !isBatch, request.After == "" && !sequences.IsFirstOfEpoch():
		// Records with their own request IDs, and the batch that follows them, claim only their epoch. Their sequences may be reused.
		ordered.end = max(ordered.end, sequences.GetEpochStart())
	case sequences.First < ordered.end && ordered.index > s.commitIndex:
		return errOverlapsUncommitted
	case sequences.First < lastEnd:
		return errOverlapsCommitted
	default:
		ordered.end, ordered.index = sequences.End, s.lastIndex+1
	}
	s.kafkaSequences.Set(sequences.ProducerKey, ordered)
	return nil
}
