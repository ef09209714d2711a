package forward

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/write/block"
)

// forgery is what a relay controls: the append that the leader tags, and the run for the origin.
type forgery struct {
	key              block.ReceiptKey
	sent             sentCopy
	tagged, returned block.Run
}

func TestForgedRelayReplyCausesDirectResend(t *testing.T) {
	conflict := block.Run{Outcome: block.Failed, Count: 1, Problem: makeOutcome(problem.RequestIDConflict).Problem}
	refusal := block.Run{Outcome: block.Failed, Count: 1, Problem: makeOutcome(problem.Overloaded).Problem}
	for name, forge := range map[string]func(*forgery){
		"own key":             func(f *forgery) { f.key[0]++ },
		"other ID":            func(f *forgery) { f.sent.id++ },
		"other request ID":    func(f *forgery) { f.sent.entry.Append.RequestID = "z" },
		"other after":         func(f *forgery) { f.sent.entry.Append.After = "z" },
		"other event count":   func(f *forgery) { f.sent.entry.Append.EventCount++ },
		"other payload":       func(f *forgery) { f.sent.entry.Append.Payload = append(make([]byte, 99), 1) },
		"other offset":        func(f *forgery) { f.returned.Offset++ },
		"longer run":          func(f *forgery) { f.returned.Count++ },
		"run beyond the sent": func(f *forgery) { f.returned.Count = 3 },
		"hidden duplicate":    func(f *forgery) { f.tagged.Outcome = block.Duplicate },
		"refusal as receipt":  func(f *forgery) { f.tagged = refusal },
		"refusal as conflict": func(f *forgery) { f.tagged, f.returned = refusal, conflict },
		"receipt as conflict": func(f *forgery) { f.returned = conflict },
		"conflict as receipt": func(f *forgery) { f.tagged = conflict },
	} {
		t.Run(name, func(t *testing.T) {
			h := newRelayedHarness(t)
			h.submitAppends("x", "y")
			sent := h.requireSends(testRelay, "x", "y")[0]
			f := forgery{key: h.config.ReceiptKey, sent: sent, tagged: block.Run{Count: 1}, returned: block.Run{Count: 1}}
			forge(&f)
			f.returned.FirstID, f.returned.Tag = sent.id, addTag(f.key, f.tagged, f.sent).Tag
			h.ReceiveRelayReply(h.now, &block.Reply{Runs: []block.Run{f.returned}})
			h.collectEffects()
			// The relay may still hold its copy, so this refusal is not final.
			h.answerCopy(h.requireSends("a", "x", "y")[0], problem.Overloaded)
			h.requirePending("x")
		})
	}
}

func TestTaggedConflictFromRelayIsFinal(t *testing.T) {
	h := newRelayedHarness(t)
	h.submitAppends("x")
	h.answerCopy(h.requireSends(testRelay, "x")[0], problem.RequestIDConflict)
	h.requireResult("x", problem.RequestIDConflict)
}
