package sequencer

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// A Kafka batch's request ID has only its last sequence, so a batch that reuses the sequences of
// a stored one with another length is no duplicate. Only the leader sees both in the log's order.
// The same holds for a batch of an old epoch that a gateway has delayed after its own check of the epoch.

var (
	errEpochFenced         = problem.Errorf(problem.PredecessorMissing, "this Kafka producer has continued with a later epoch")
	errOverlapsCommitted   = problem.Errorf(problem.RequestIDConflict, "a stored batch of this Kafka producer has some of this batch's sequences")
	errOverlapsUncommitted = problem.Errorf(problem.PredecessorMissing, "an uncommitted batch of this Kafka producer has some of this batch's sequences; retry later")
)

// orderedSequences describes the last batch of a Kafka producer that this term has ordered.
type orderedSequences struct {
	end   int64
	index event.Index
}

func isKafkaEpoch(after string) bool {
	_, isEpoch := event.ParseKafkaEpoch(after)
	return isEpoch
}

// claimKafkaSequences returns the refusal of an append that is about to be ordered, or else records its sequences.
// The index has all batches of earlier terms by then; see IsWaitingForIndex.
func (s *Sequencer) claimKafkaSequences(request *event.Append) error {
	sequences, isBatch := event.ParseKafkaSequences(request.RequestID, request.EventCount)
	if !isBatch {
		var isEpoch bool
		if sequences, isEpoch = event.ParseKafkaEpoch(request.After); !isEpoch {
			return nil
		}
	}
	ordered := s.kafkaSequences.Get(sequences.ProducerKey)
	lastEnd := ordered.end
	if s.GetIndexedSequenceEnd != nil {
		lastEnd = max(lastEnd, s.GetIndexedSequenceEnd(sequences.ProducerKey))
	}
	switch {
	case sequences.IsFencedBy(lastEnd):
		return errEpochFenced
	case !isBatch:
		// A record with its own request ID states only its epoch.
		if sequences.End <= lastEnd {
			return nil
		}
	case request.After == "" && !sequences.IsFirstOfEpoch():
		// The batch follows one whose records have their own request IDs, and their sequences may be reused.
		return nil
	case sequences.First < ordered.end && ordered.index > s.commitIndex:
		return errOverlapsUncommitted
	case sequences.First < lastEnd:
		return errOverlapsCommitted
	}
	s.kafkaSequences.Set(sequences.ProducerKey, orderedSequences{end: sequences.End, index: s.lastIndex + 1})
	return nil
}
