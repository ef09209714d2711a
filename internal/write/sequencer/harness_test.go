package sequencer

import (
	"errors"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

const testTimeout = 5 * time.Second

// failureReporter is the part of testing.TB that rapid.T has too.
type failureReporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// call is one submitted copy and its reply.
type call struct {
	request    Request
	isAnswered bool
	receipt    event.Receipt
	err        error
}

// callbackReceiver is the Receiver of one request.
type callbackReceiver struct {
	callback      func(event.Receipt, error)
	deferralCount int
}

func newAddress(callback func(event.Receipt, error)) Address {
	return Address{Receiver: &callbackReceiver{callback: callback}, Cost: 1}
}

func (r *callbackReceiver) ReceiveReplies(_ clock.Instant, replies Replies, _ *DeliveryBuffers) {
	for _, reply := range replies {
		if reply.IsDeferred {
			r.deferralCount++
		} else {
			r.callback(reply.Receipt, reply.Err)
		}
	}
}

func (r *callbackReceiver) FlushReplies() {}

// harness is a leader's log and a naive index around a Sequencer.
type harness struct {
	*Sequencer
	t             failureReporter
	now           clock.Instant
	batches       []event.Batch
	committed     event.LogPosition
	indexedOffset event.Offset
	// openLookups have been taken from the Sequencer and not completed.
	openLookups []string
}

func newAppend(requestID, after, data string) event.Append {
	request, err := event.NewAppend(requestID, after, event.Event{Data: []byte(data)})
	if err != nil {
		panic(err)
	}
	return request
}

// newHarness starts with an indexed log that has request ID "old" at offset 0.
func newHarness(t failureReporter, limits Limits) *harness {
	first := event.BuildBatch(event.LogPosition{}, 1, 0, 0, []event.Append{newAppend("old", "", "old")})
	h := &harness{t: t, batches: []event.Batch{first}, indexedOffset: 1}
	h.startTerm(limits)
	return h
}

func (h *harness) getLogLogPosition() event.LogPosition {
	return h.batches[len(h.batches)-1].LogPosition()
}

func (h *harness) startTerm(limits Limits) {
	h.batches = append(h.batches, event.BuildBatch(h.getLogLogPosition(), h.getLogLogPosition().Term+1, 0, 0, nil))
	h.committed, h.openLookups = h.getLogLogPosition(), nil
	h.Sequencer = New(limits, h.committed)
}

// searchLog looks for requestID before endOffset.
func (h *harness) searchLog(requestID string, endOffset event.Offset) dedup.Result {
	for _, batch := range h.batches {
		var result dedup.Result
		if err := dedup.VisitPayloads(batch, func(stored event.DirectoryEntry, payload []byte) {
			if !result.IsFound && string(stored.RequestID) == requestID && stored.Offset < endOffset {
				result = dedup.Result{IsFound: true, Original: dedup.NewOriginal(stored, payload)}
			}
		}); err != nil {
			panic(err)
		}
		if result.IsFound {
			return result
		}
	}
	return dedup.Result{AbsentBefore: endOffset}
}

// prepareCall probes the index now, for a Submit at any later time.
func (h *harness) prepareCall(request event.Append, timeout time.Duration) *call {
	prepared := &call{request: Request{Append: request, Deadline: h.now.Add(timeout), AbsentBefore: h.searchLog(request.RequestID, h.indexedOffset).AbsentBefore}}
	prepared.request.Address = newAddress(func(receipt event.Receipt, err error) {
		if prepared.isAnswered {
			h.t.Fatalf("%s got a second reply", request.RequestID)
		}
		prepared.isAnswered, prepared.receipt, prepared.err = true, receipt, err
	})
	return prepared
}

func (h *harness) submitCall(prepared *call) *call {
	prepared.request.ContentDigest = dedup.ComputeDigest(prepared.request.Append.Payload)
	h.Submit(h.now, []Request{prepared.request})
	h.drainOutputs()
	return prepared
}

// submitAppend uses requestID as the event's data.
func (h *harness) submitAppend(requestID, after string) *call {
	return h.submitCall(h.prepareCall(newAppend(requestID, after, requestID), testTimeout))
}

func (h *harness) drainOutputs() {
	h.SetIndexedOffset(h.indexedOffset)
	for draft := h.NextBatch(h.now, 0); draft != nil; draft = h.NextBatch(h.now, 0) {
		batch := draft.Encode(event.CodecNone).AttachTo(h.getLogLogPosition())
		if batch.Index() != h.lastIndex || batch.EndOffset() != h.endOffset || batch.Term() != h.committed.Term || batch.CommitIndex() != h.committed.Index {
			h.t.Fatalf("batch %+v does not extend %+v with commit index %d", batch.LogPosition(), h.getLogLogPosition(), h.committed.Index)
		}
		h.batches = append(h.batches, batch)
	}
	for requestID, _, exists := h.NextLookup(); exists; requestID, _, exists = h.NextLookup() {
		h.openLookups = append(h.openLookups, requestID)
	}
	h.TakeReplies().Deliver(h.now)
}

func (h *harness) finishLookup(requestID string, result dedup.Result, err error) {
	h.t.Helper()
	position := slices.Index(h.openLookups, requestID)
	if position < 0 {
		h.t.Fatalf("open lookups are %v, expected %s", h.openLookups, requestID)
	}
	h.openLookups = slices.Delete(h.openLookups, position, position+1)
	h.CompleteLookup(requestID, result, err)
	h.drainOutputs()
}

func (h *harness) finishLookups() {
	for len(h.openLookups) > 0 {
		h.finishLookup(h.openLookups[0], h.searchLog(h.openLookups[0], h.indexedOffset), nil)
	}
}

func (h *harness) commitThrough(logPosition event.LogPosition) {
	h.committed = logPosition
	h.Commit(h.now, logPosition)
	h.drainOutputs()
}

func (h *harness) commitAll() {
	for h.committed != h.getLogLogPosition() {
		h.commitThrough(h.getLogLogPosition())
	}
}

func (h *harness) indexCommitted() {
	h.indexedOffset = h.committed.EndOffset
	h.drainOutputs()
}

// advanceTime wakes the Sequencer only when it asks.
func (h *harness) advanceTime(duration time.Duration) {
	end := h.now.Add(duration)
	for h.GetNextExpiry() <= end {
		h.now = h.GetNextExpiry()
		h.drainOutputs()
	}
	h.now = end
}

func (h *harness) changeAdmission(admission Admission) {
	h.SetAdmission(admission)
	h.drainOutputs()
}

// requireLog compares the request IDs after "old", committed or not.
func (h *harness) requireLog(expected ...string) {
	h.t.Helper()
	var actual []string
	for _, batch := range h.batches[1:] {
		for stored := range batch.Directory() {
			actual = append(actual, string(stored.RequestID))
		}
	}
	if !slices.Equal(actual, expected) {
		h.t.Fatalf("the log has %v, expected %v", actual, expected)
	}
}

func (h *harness) requireUnanswered(calls ...*call) {
	h.t.Helper()
	for _, current := range calls {
		if current.isAnswered {
			h.t.Fatalf("%s got %+v, %v, expected no reply yet", current.request.Append.RequestID, current.receipt, current.err)
		}
	}
}

func (h *harness) requireReceipt(current *call, offset event.Offset, isDuplicate bool) {
	h.t.Helper()
	if expected := (event.Receipt{Offset: offset, Count: 1, Duplicate: isDuplicate}); current.err != nil || current.receipt != expected {
		h.t.Fatalf("%s got %+v, %v, expected %+v", current.request.Append.RequestID, current.receipt, current.err, expected)
	}
}

func (h *harness) requireError(expected error, calls ...*call) {
	h.t.Helper()
	for _, current := range calls {
		if !errors.Is(current.err, expected) {
			h.t.Fatalf("%s got %+v, %v, expected %v", current.request.Append.RequestID, current.receipt, current.err, expected)
		}
	}
}
