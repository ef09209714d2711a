package forward

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// forgery is what a relay controls: the request that the leader tags, and the reply to the origin.
type forgery struct {
	key              ReceiptKey
	request          Request
	tagged, returned Outcome
}

func TestForgedRelayReplyCausesDirectResend(t *testing.T) {
	conflict := makeOutcome(problem.RequestIDConflict)
	for name, forge := range map[string]func(*forgery){
		"own key":             func(f *forgery) { f.key[0]++ },
		"other attempt":       func(f *forgery) { f.request.ID.Attempt++ },
		"other request ID":    func(f *forgery) { f.request.Append.RequestID = "z" },
		"other after":         func(f *forgery) { f.request.Append.After = "z" },
		"other event count":   func(f *forgery) { f.request.Append.EventCount++ },
		"other payload":       func(f *forgery) { f.request.Append.Payload = append(make([]byte, 99), 1) },
		"other offset":        func(f *forgery) { f.returned.Receipt.Offset++ },
		"other count":         func(f *forgery) { f.returned.Receipt.Count++ },
		"hidden duplicate":    func(f *forgery) { f.tagged.Receipt.Duplicate = true },
		"refusal as receipt":  func(f *forgery) { f.tagged = makeOutcome(problem.Overloaded) },
		"refusal as conflict": func(f *forgery) { f.tagged, f.returned = makeOutcome(problem.Overloaded), conflict },
		"receipt as conflict": func(f *forgery) { f.returned.Problem = conflict.Problem },
		"conflict as receipt": func(f *forgery) { f.tagged, f.returned = conflict, Outcome{} },
	} {
		t.Run(name, func(t *testing.T) {
			h := newRelayedHarness(t)
			h.submitAppends("x", "y")
			request := h.requireSends(testRelay, "x", "y")[0].Request
			f := forgery{key: h.config.ReceiptKey, request: request, tagged: makeOutcome(""), returned: makeOutcome("")}
			forge(&f)
			f.returned.Tag = NewAuthenticator(f.key).ComputeTag(f.request.ID.Attempt, f.request.Append, f.tagged)
			h.ReceiveRelayReply(h.now, Reply{ID: request.ID, Outcome: f.returned})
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

func BenchmarkComputeTag(b *testing.B) {
	authenticator := NewAuthenticator(ReceiptKey{})
	request := event.Append{RequestID: string(make([]byte, 36)), EventCount: 1, Payload: make([]byte, 522)}
	for b.Loop() {
		authenticator.ComputeTag(1, request, Outcome{})
	}
}
