package sequencer

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/write/block"
)

// recordingSender keeps the runs that were flushed.
type recordingSender struct{ queued, runs []block.Run }

func (s *recordingSender) QueueReply(reply *block.Reply) { s.queued = append(s.queued, reply.Runs...) }

func (s *recordingSender) FlushReplies() { s.runs, s.queued = append(s.runs, s.queued...), nil }

func (s *recordingSender) requireRuns(t *testing.T, expected ...block.Run) (runs []block.Run) {
	t.Helper()
	runs, s.runs = s.runs, nil
	if !slices.EqualFunc(runs, expected, func(a, b block.Run) bool {
		return a.FirstID == b.FirstID && a.Count == b.Count && a.Outcome == b.Outcome && a.Offset == b.Offset
	}) {
		t.Fatalf("the runs are %+v, expected %+v", runs, expected)
	}
	return runs
}

func (h *harness) submitBlock(reader *BlockReader, sender block.Sender, firstID block.ID, entries ...block.Entry) {
	for i := range entries {
		entries[i].Append.Timeout = testTimeout
	}
	requests := reader.ReadBlock(h.now, &block.Block{FirstID: firstID, Entries: entries}, sender)
	for i := range requests {
		request := &requests[i]
		request.ContentDigest = dedup.ComputeDigest(request.Append.Payload)
		request.AbsentBefore = h.searchLog(request.Append.RequestID, h.indexedOffset).AbsentBefore
	}
	h.Submit(h.now, requests)
	h.drainOutputs()
	h.finishLookups()
}

func newEntry(requestID, after string) block.Entry {
	return block.Entry{Append: newAppend(requestID, after, requestID)}
}

func TestDeferredAppendLeavesItsBlockAndIsStatedOnce(t *testing.T) {
	h, reader, sender := newHarness(t, GetDefaultLimits()), new(BlockReader), new(recordingSender)
	h.submitBlock(reader, sender, 10, newEntry("a", ""), newEntry("b", ""), newEntry("d", "c"), newEntry("e", ""), newEntry("old", ""))
	sender.requireRuns(t, block.Run{FirstID: 12, Count: 1, Outcome: block.Deferred}, block.Run{FirstID: 14, Count: 1, Outcome: block.Duplicate})
	h.commitAll()
	sender.requireRuns(t, block.Run{FirstID: 10, Count: 2, Offset: 1}, block.Run{FirstID: 13, Count: 1, Offset: 3})
	h.submitBlock(reader, sender, 15, newEntry("c", ""))
	h.commitAll()
	sender.requireRuns(t, block.Run{FirstID: 15, Count: 1, Offset: 4}, block.Run{FirstID: 12, Count: 1, Offset: 5})
	h.requireLog("a", "b", "e", "c", "d")
}

func TestRunEndsWhereOffsetsOrOutcomesDiffer(t *testing.T) {
	h, reader, sender := newHarness(t, GetDefaultLimits()), new(BlockReader), new(recordingSender)
	h.submitBlock(reader, sender, 0, newEntry("a", ""), newEntry("b", ""), newEntry("c", ""))
	h.commitAll()
	sender.requireRuns(t, block.Run{Count: 3, Offset: 1})
	conflict := block.Entry{Append: newAppend("a", "", "other")}
	h.submitBlock(reader, sender, 3, newEntry("c", ""), newEntry("a", ""), newEntry("b", ""), conflict)
	runs := sender.requireRuns(t, block.Run{FirstID: 3, Count: 1, Outcome: block.Duplicate, Offset: 3},
		block.Run{FirstID: 4, Count: 2, Outcome: block.Duplicate, Offset: 1}, block.Run{FirstID: 6, Count: 1, Outcome: block.Failed})
	if code := runs[2].Problem.Code; code != problem.RequestIDConflict {
		t.Errorf("the conflict has the code %s", code)
	}
}

func TestEachOriginGetsItsOwnRunAndTag(t *testing.T) {
	authenticators := map[string]*block.Authenticator{"g1": block.NewAuthenticator(block.ReceiptKey{1}), "g2": block.NewAuthenticator(block.ReceiptKey{2})}
	reader := &BlockReader{FindAuthenticator: func(gateway string) *block.Authenticator { return authenticators[gateway] }}
	h, sender := newHarness(t, GetDefaultLimits()), new(recordingSender)
	entries := []block.Entry{newEntry("a", ""), newEntry("b", ""), newEntry("c", ""), newEntry("d", "")}
	for i, origin := range []block.Origin{{Gateway: "g1", ID: 70}, {Gateway: "g1", ID: 71}, {Gateway: "g1", ID: 75}, {Gateway: "g2", ID: 76}} {
		entries[i].Origin = origin
	}
	h.submitBlock(reader, sender, 0, entries...)
	h.commitAll()
	for _, run := range sender.requireRuns(t, block.Run{Count: 2, Offset: 1}, block.Run{FirstID: 2, Count: 1, Offset: 3}, block.Run{FirstID: 3, Count: 1, Offset: 4}) {
		origin := entries[run.FirstID].Origin
		var fingerprints []block.Fingerprint
		for _, entry := range entries[run.FirstID:run.GetEndID()] {
			fingerprints = append(fingerprints, authenticators[origin.Gateway].ComputeFingerprint(&entry))
		}
		if run.FirstID = origin.ID; !authenticators[origin.Gateway].IsAuthentic(&run, fingerprints) {
			t.Errorf("%s rejects the run %+v", origin.Gateway, run)
		}
	}
}
