package sequencer

import (
	"errors"
	"fmt"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service/chain"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// submitKafkaBatch submits the sequences from first up to, and excluding, end. producer is the middle of the request ID.
func (h *harness) submitKafkaBatch(producer string, first, end int) *call {
	return h.submitKafkaBatchAt(chain.Position{}, producer, first, end)
}

func (h *harness) submitKafkaBatchAt(position chain.Position, producer string, first, end int) *call {
	formatID := func(end int) string { return fmt.Sprint(event.KafkaBatchIDPrefix, producer, "/", end-1) }
	after := ""
	if first > 0 {
		after = formatID(first)
	}
	request, err := event.NewReservedAppend(formatID(end), after, make([]event.Event, end-first)...)
	if err != nil {
		h.t.Fatalf("%v", err)
	}
	prepared := h.prepareCall(request, testTimeout)
	prepared.request.ChainPosition = position
	h.submitCall(prepared)
	h.finishLookups()
	return prepared
}

// The predecessor is not in the log, as after a trim.
func TestKafkaBatchAfterAnAcknowledgedOneNeedsNoLookupAndClaimsItsSequences(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	position := chain.Position{ChainID: 1, Sequence: 1, SettledCount: 1}
	stored := h.submitKafkaBatchAt(position, "7/0", 1, 11)
	h.commitAll()
	if stored.err != nil || stored.receipt.Count != 10 {
		t.Fatalf("the batch got %+v and %v, expected a receipt for 10 events", stored.receipt, stored.err)
	}
	position.ChainID++
	h.requireError(problem.RequestIDConflict, h.submitKafkaBatchAt(position, "7/0", 1, 2))
}

func TestKafkaBatchThatOverlapsAnotherOfTheTermIsRefused(t *testing.T) {
	for _, producer := range []string{"7/0", "7/0/5ca1-3"} {
		h := newHarness(t, GetDefaultLimits())
		h.submitKafkaBatch(producer, 0, 1)
		h.commitAll()
		stored := h.submitKafkaBatch(producer, 1, 2001)
		h.requireError(problem.PredecessorMissing, h.submitKafkaBatch(producer, 1, 2))
		h.commitAll()
		h.requireError(problem.RequestIDConflict, h.submitKafkaBatch(producer, 1, 2), h.submitKafkaBatch(producer, 1, 3000), h.submitKafkaBatch(producer, 0, 5))
		if retry := h.submitKafkaBatch(producer, 1, 2001); stored.receipt.Count != 2000 || retry.receipt != (event.Receipt{Offset: 2, Count: 2000, Duplicate: true}) {
			t.Fatalf("the batch got %+v and its retry %+v, expected 2000 events at offset 2", stored.receipt, retry.receipt)
		}
		successor, nextEpoch := h.submitKafkaBatch(producer, 2001, 2002), h.submitKafkaBatch("7/1", 0, 1)
		h.commitAll()
		h.requireReceipt(successor, 2002, false)
		h.requireReceipt(nextEpoch, 2003, false)
	}
}

func TestKafkaBatchOfAnEarlierEpochIsRefused(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	h.submitKafkaBatch("7/0/5ca1-3", 0, 10)
	h.commitAll()
	laterEpoch := h.submitKafkaBatch("7/2/5ca1-3", 0, 1)
	h.requireError(problem.PredecessorMissing, h.submitKafkaBatch("7/0/5ca1-3", 10, 11), h.submitKafkaBatch("7/1/5ca1-3", 0, 1))
	withoutAfter, _ := event.NewReservedAppend(event.KafkaBatchIDPrefix+"7/0/5ca1-3/11", "", event.Event{})
	unordered := h.submitCall(h.prepareCall(withoutAfter, testTimeout))
	h.finishLookups()
	h.requireError(problem.PredecessorMissing, unordered)
	otherPartition, otherProducer := h.submitKafkaBatch("7/0/5ca1-4", 0, 1), h.submitKafkaBatch("8/0/5ca1-3", 0, 1)
	h.commitAll()
	h.requireReceipt(laterEpoch, 11, false)
	h.requireReceipt(otherPartition, 12, false)
	h.requireReceipt(otherProducer, 13, false)
	if retry := h.submitKafkaBatch("7/0/5ca1-3", 0, 10); retry.receipt != (event.Receipt{Offset: 1, Count: 10, Duplicate: true}) {
		t.Fatalf("the retry of a stored batch got %+v, expected 10 events at offset 1", retry.receipt)
	}

	h.startTerm(GetDefaultLimits())
	indexed, _ := event.ParseKafkaSequences(event.KafkaBatchIDPrefix+"7/2/5ca1-3/0", 1)
	h.GetIndexedSequenceEnd = func(uint64) int64 { return indexed.End }
	h.indexCommitted()
	h.requireError(problem.PredecessorMissing, h.submitKafkaBatch("7/0/5ca1-3", 10, 11))
}

// submitKafkaRecord submits a record with its own request ID.
func (h *harness) submitKafkaRecord(requestID string, epoch int) *call {
	request, _ := event.NewAppend(requestID, fmt.Sprint(event.KafkaBatchIDPrefix, "7/", epoch, "/5ca1-3/"), event.Event{})
	submitted := h.submitCall(h.prepareCall(request, testTimeout))
	h.finishLookups()
	return submitted
}

func TestNewLeaderTakesKafkaEpochsFromTheReplicatedState(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	h.submitKafkaRecord("a", 1)
	h.commitAll()
	h.startTerm(GetDefaultLimits())
	h.indexCommitted()
	epochs, appliedIndex := map[string]int16{}, h.lastIndex-1
	h.FindKafkaSequenceStart = func(producerName string) (int64, event.Index) {
		return event.GetKafkaEpochStart(epochs[producerName]), appliedIndex
	}
	h.requireError(problem.Overloaded, h.submitKafkaRecord("b", 0))

	epochs, appliedIndex = map[string]int16{"7/5ca1-3": 1, "8": 2}, h.lastIndex
	h.requireError(problem.PredecessorMissing,
		h.submitKafkaRecord("b", 0), h.submitKafkaBatch("7/0/5ca1-3", 0, 1), h.submitKafkaBatch("8/1", 0, 1))
	stored := []*call{h.submitKafkaRecord("c", 1), h.submitKafkaBatch("8/2", 0, 1), h.submitKafkaBatch("7/0/5ca1-4", 0, 1)}
	h.commitAll()
	for i, current := range stored {
		h.requireReceipt(current, event.Offset(i+2), false)
	}
}

// wrong-2101. The abandoned batch has passed the check of its gateway, and its first record is stored.
func TestKafkaRecordOfAnAbandonedBatchIsRefused(t *testing.T) {
	h, start := newHarness(t, GetDefaultLimits()), int64(0)
	h.FindKafkaSequenceStart = func(string) (int64, event.Index) { return start, h.lastIndex }
	submitRecord := func(requestID string, firstSequence int64) *call {
		request, _ := event.NewAppend(requestID, event.FormatKafkaBatchStart(event.KafkaBatchIDPrefix+"7/0/5ca1-3/", firstSequence), event.Event{})
		submitted := h.submitCall(h.prepareCall(request, testTimeout))
		h.finishLookups()
		return submitted
	}
	// Without a fence, a producer may return to an earlier sequence.
	stored := []*call{submitRecord("a", 5), submitRecord("b", 0)}
	var queue ControlQueue
	_ = queue.Add(event.ControlRecord{StateWrite: event.StateWrite{Key: logstate.KafkaProducerPrefix + "7/5ca1-3", Value: []byte{1}}})
	h.commitAll()
	h.batches = append(h.batches, h.NextControlBatch(&queue, 0).Encode(event.CodecNone).AttachTo(h.getLogLogPosition()))
	start = 2
	h.requireError(problem.PredecessorMissing, submitRecord("rest of b", 0))
	stored = append(stored, submitRecord("d", 2))
	h.requireError(problem.PredecessorMissing, submitRecord("c", 0))
	start = 0 // The producer's entry is evicted.
	h.requireError(problem.PredecessorMissing, submitRecord("c", 0))
	h.commitAll()
	for i, current := range stored {
		h.requireReceipt(current, event.Offset(i+1), false)
	}
	h.startTerm(GetDefaultLimits())
	h.indexCommitted()
	h.FindKafkaSequenceStart = func(string) (int64, event.Index) { return 2, h.lastIndex }
	h.requireError(problem.PredecessorMissing, submitRecord("c", 0))
	h.requireReceipt(submitRecord("b", 0), 2, true)
}

// The epoch's first batch may have only duplicates with their own request IDs, which claim nothing.
func TestKafkaBatchWithoutAfterFencesEarlierEpochs(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	withoutAfter, _ := event.NewReservedAppend(event.KafkaBatchIDPrefix+"7/1/5ca1-3/11", "", event.Event{})
	h.submitCall(h.prepareCall(withoutAfter, testTimeout))
	h.finishLookups()
	h.requireError(problem.PredecessorMissing, h.submitKafkaRecord("a", 0))
}

func TestKafkaRecordWithItsOwnRequestIDStatesItsEpoch(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	stored := []*call{h.submitKafkaRecord("a", 0), h.submitKafkaRecord("b", 1), h.submitKafkaRecord("c", 1)}
	h.requireError(problem.PredecessorMissing, h.submitKafkaRecord("e", 0), h.submitKafkaBatch("7/0/5ca1-3", 0, 1))
	stored = append(stored, h.submitKafkaBatch("7/1/5ca1-3", 0, 1), h.submitKafkaRecord("d", 1))
	h.commitAll()
	for i, current := range stored {
		h.requireReceipt(current, event.Offset(i+1), false)
	}
	h.requireError(problem.RequestIDConflict, h.submitKafkaBatch("7/1/5ca1-3", 0, 2))
	h.requireReceipt(h.submitKafkaRecord("a", 0), 1, true)
}

func TestKafkaBatchThatOverlapsAnIndexedOneIsRefused(t *testing.T) {
	h := newHarness(t, GetDefaultLimits())
	h.submitKafkaBatch("7/0", 0, 10)
	h.commitAll()
	h.startTerm(GetDefaultLimits())
	h.GetIndexedSequenceEnd = func(uint64) int64 { return 10 }
	h.indexCommitted()
	h.requireError(problem.RequestIDConflict, h.submitKafkaBatch("7/0", 0, 1))
	successor := h.submitKafkaBatch("7/0", 10, 11)
	h.commitAll()
	h.requireReceipt(successor, 11, false)
}

func TestKafkaBatchIsRefusedIfItsPredecessorCannotBeRead(t *testing.T) {
	const predecessor = event.KafkaBatchIDPrefix + "7/0/9"
	for name, endWait := range map[string]func(*harness){
		"failure": func(h *harness) { h.CompleteLookup(predecessor, dedup.Result{}, errors.New("the archive is down")) },
		"timeout": func(h *harness) { h.advanceTime(testTimeout) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, GetDefaultLimits())
			request, _ := event.NewReservedAppend(event.KafkaBatchIDPrefix+"7/0/10", predecessor, event.Event{})
			batch, other := h.submitCall(h.prepareCall(request, testTimeout)), h.submitAppend("other", predecessor)
			h.DeferLookup(predecessor)
			endWait(h)
			h.drainOutputs()
			if h.requireError(problem.PredecessorMissing, batch); !problem.IsUnreadablePredecessor(batch.err) {
				t.Errorf("the batch got %v, expected the variant of an archive failure", batch.err)
			}
			h.requireError(problem.Overloaded, other)
			h.requireLog()
		})
	}
}
