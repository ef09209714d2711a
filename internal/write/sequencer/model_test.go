package sequencer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// randomSchedule interleaves all inputs, and checks every reply against the log.
type randomSchedule struct {
	*harness
	// delayed have probed the index and have not been submitted.
	delayed, submitted []*call
	// lookupResults were read from the index and have not been completed.
	lookupResults map[string]dedup.Result
}

func drawLimits(t *rapid.T) Limits {
	return Limits{
		MaxPendingBytes:    rapid.SampledFrom([]int{1 << 20, 4000, 1}).Draw(t, "MaxPendingBytes"),
		MaxHeldBytes:       rapid.SampledFrom([]int{1 << 20, 1}).Draw(t, "MaxHeldBytes"),
		BatchBytes:         rapid.IntRange(1, 200).Draw(t, "BatchBytes"),
		PipelineDepth:      rapid.IntRange(1, 4).Draw(t, "PipelineDepth"),
		MaxInflightBatches: rapid.IntRange(1, 5).Draw(t, "MaxInflightBatches"),
		MaxInflightBytes:   rapid.SampledFrom([]int{1 << 20, 1}).Draw(t, "MaxInflightBytes"),
		MaxInflightLookups: rapid.IntRange(1, 4).Draw(t, "MaxInflightLookups"),
		CachedIDs:          rapid.IntRange(0, 2).Draw(t, "CachedIDs"),
		MaxUnindexedIDs:    rapid.IntRange(1, 8).Draw(t, "MaxUnindexedIDs"),
	}
}

func (r *randomSchedule) sendAppend(t *rapid.T) {
	callCount := len(r.delayed) + len(r.submitted)
	number, after, data := callCount/3-rapid.IntRange(0, 3).Draw(t, "age"), "", "shared"
	if distance := rapid.SampledFrom([]int{0, 0, 0, 1, 2, -1}).Draw(t, "afterDistance"); distance != 0 {
		after = fmt.Sprint(number - distance)
	}
	if rapid.Bool().Draw(t, "hasUniqueData") {
		data = fmt.Sprint("unique-", callCount)
	}
	// The data includes after, so that the log shows which predecessor the stored copy named.
	timeout := rapid.SampledFrom([]time.Duration{testTimeout, time.Second, 0}).Draw(t, "timeout")
	if prepared := r.prepareCall(newAppend(fmt.Sprint(number), after, data+"/"+after), timeout); rapid.Bool().Draw(t, "isDelayed") {
		r.delayed = append(r.delayed, prepared)
	} else {
		r.submitted = append(r.submitted, r.submitCall(prepared))
	}
}

func (r *randomSchedule) submitDelayedCall(*rapid.T) {
	if len(r.delayed) > 0 {
		r.submitted, r.delayed = append(r.submitted, r.submitCall(r.delayed[0])), r.delayed[1:]
	}
}

func (r *randomSchedule) advanceLookup(t *rapid.T) {
	if len(r.openLookups) == 0 {
		return
	}
	requestID := rapid.SampledFrom(r.openLookups).Draw(t, "requestID")
	result, hasResult := r.lookupResults[requestID]
	if !hasResult {
		if rapid.Bool().Draw(t, "isDeferred") {
			r.DeferLookup(requestID)
			r.drainOutputs()
		}
		r.lookupResults[requestID] = r.searchLog(requestID, r.indexedOffset)
		return
	}
	delete(r.lookupResults, requestID)
	r.finishLookup(requestID, result, rapid.SampledFrom([]error{nil, nil, nil, syscall.EIO}).Draw(t, "lookupError"))
}

func (r *randomSchedule) changeTerm(t *rapid.T) {
	r.StepDown(0)
	r.drainOutputs()
	r.batches = r.batches[:rapid.IntRange(int(r.committed.Index), len(r.batches)).Draw(t, "retainedBatches")]
	clear(r.lookupResults)
	r.startTerm(r.limits)
}

func (r *randomSchedule) injectFault(t *rapid.T) {
	switch rapid.IntRange(0, 3).Draw(t, "fault") {
	case 0:
		r.advanceTime(time.Duration(rapid.IntRange(1, 20).Draw(t, "deciseconds")) * 100 * time.Millisecond)
	case 1:
		r.changeAdmission(Admission(rapid.IntRange(0, 2).Draw(t, "admission")))
	case 2:
		r.indexedOffset = 0 // The index is emptied while the open lookups run.
		for _, requestID := range r.openLookups {
			r.lookupResults[requestID] = dedup.Result{}
		}
	default:
		r.changeTerm(t)
	}
}

// finishAllWork leaves unanswered only the appends whose predecessor is not in the log.
func (r *randomSchedule) finishAllWork(t *rapid.T) {
	clear(r.lookupResults)
	r.changeAdmission(AdmissionOpen)
	for len(r.openLookups) > 0 || r.indexedOffset != r.getLogLogPosition().EndOffset {
		r.commitAll()
		r.indexCommitted()
		r.finishLookups()
	}
	for _, current := range r.submitted {
		if after := current.request.Append.After; !current.isAnswered && (after == "" || r.searchLog(after, r.indexedOffset).IsFound) {
			t.Fatalf("%+v has no reply and no missing predecessor", current.request.Append)
		}
	}
}

func (r *randomSchedule) checkInvariants(t *rapid.T) {
	for _, batch := range r.batches[1:] {
		for stored := range batch.Directory() {
			r.checkStoredAppend(t, stored)
		}
	}
	for _, current := range r.submitted {
		request := current.request.Append
		committed := r.searchLog(request.RequestID, r.committed.EndOffset)
		hasSameContent := committed.Original.ContentDigest == dedup.ComputeDigest(request.Payload)
		switch {
		case !current.isAnswered && r.now >= current.request.Deadline:
			t.Fatalf("%s has no reply at its deadline", request.RequestID)
		case current.isAnswered && current.err == nil && (!hasSameContent || current.receipt.Offset != committed.Original.Offset):
			t.Fatalf("%s got %+v, and the committed log has %+v", request.RequestID, current.receipt, committed)
		case errors.Is(current.err, problem.RequestIDConflict) && (!committed.IsFound || hasSameContent):
			t.Fatalf("%s got a conflict, and the committed log has %+v", request.RequestID, committed)
		}
	}
}

func (r *randomSchedule) checkStoredAppend(t *rapid.T, stored event.DirectoryEntry) {
	if r.searchLog(string(stored.RequestID), stored.Offset).IsFound {
		t.Fatalf("%s is stored twice", stored.RequestID)
	}
	var unrefusedCount, originalCount int
	for _, current := range r.submitted {
		request := current.request.Append
		switch {
		case request.RequestID != string(stored.RequestID) || request.HashContent() != stored.ContentHash:
		case request.After != "" && !r.searchLog(request.After, stored.Offset).IsFound:
			t.Fatalf("%s is stored without its predecessor %s", request.RequestID, request.After)
		case !current.isAnswered || errors.Is(current.err, problem.OutcomeUnknown):
			unrefusedCount++
		case current.err == nil && !current.receipt.Duplicate:
			originalCount++
		}
	}
	if originalCount > 1 || originalCount+unrefusedCount == 0 {
		t.Fatalf("%s is stored, with %d original receipts and %d other unrefused copies", stored.RequestID, originalCount, unrefusedCount)
	}
}

func TestRandomSchedulesStoreEachRequestIDOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := &randomSchedule{harness: newHarness(t, drawLimits(t)), lookupResults: make(map[string]dedup.Result)}
		commitBatches := func(t *rapid.T) {
			r.commitThrough(rapid.SampledFrom(r.batches[r.committed.Index-1:]).Draw(t, "batch").LogPosition())
		}
		indexBatches := func(*rapid.T) { r.indexCommitted() }
		// Each schedule has its own weights, so that some leave the index behind for a long time.
		actions := []func(*rapid.T){r.sendAppend, r.sendAppend, commitBatches, r.advanceLookup}
		for _, action := range []func(*rapid.T){r.advanceLookup, r.submitDelayedCall, indexBatches, r.injectFault, r.finishAllWork} {
			for range rapid.IntRange(0, 3).Draw(t, "weight") {
				actions = append(actions, action)
			}
		}
		uniform := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "actionSeed"), 0))
		for range 200 {
			actions[uniform.IntN(len(actions))](t)
			r.checkInvariants(t)
		}
		r.advanceTime(testTimeout)
		r.finishAllWork(t)
		r.checkInvariants(t)
		if r.ids.states.count != 0 || r.ids.ordered.getCount() > r.limits.CachedIDs || r.pending.byteCount != 0 || r.heldBytes != 0 || r.window.byteCount != 0 || r.window.pendingBytes != 0 {
			t.Fatalf("an idle sequencer retains %d IDs, %d pending bytes and %d held bytes", r.ids.states.count+r.ids.ordered.getCount(), r.pending.byteCount, r.heldBytes)
		}
	})
}
