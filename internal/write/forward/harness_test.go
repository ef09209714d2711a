package forward

import (
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

var voterNames = []string{"a", "b", "c"}

// harness drives a Forwarder in virtual time. Tokens are request IDs.
type harness struct {
	*Forwarder[string]
	t              *testing.T
	now            clock.Instant
	sends          []Send
	pings, redials []string
	results        map[string]Outcome
	// pingAnswers holds the announcements of the voters that answer pings.
	pingAnswers map[string]Announcement
	// silentKernel names the voter whose kernel acknowledges nothing.
	silentKernel     string
	isRelayAnswering bool
}

func newHarness(t *testing.T, config Config) *harness {
	return &harness{Forwarder: New[string](config, 0), t: t, results: map[string]Outcome{}, pingAnswers: map[string]Announcement{}}
}

// newConnectedHarness returns a harness whose voters have all announced that a leads term 1.
func newConnectedHarness(t *testing.T) *harness {
	h := newHarness(t, Config{})
	for _, voter := range voterNames {
		h.connectVoter(voter, makeView(1, "a"))
	}
	return h
}

func makeView(term event.Term, leader string) Announcement {
	return Announcement{Leadership: service.Leadership{Term: term, Leader: leader, HasQuorum: leader != ""}}
}

func makeAppend(requestID string) Operation {
	return Operation{Kind: KindAppend, Append: event.Append{RequestID: requestID, EventCount: 1, Payload: make([]byte, 100)}}
}

// makeOutcome returns a success for an empty code.
func makeOutcome(code problem.Code) Outcome {
	if code == "" {
		return Outcome{Receipt: event.Receipt{Offset: 7, Count: 1}}
	}
	return Outcome{Problem: &problem.Error{Code: code}}
}

func getCode(outcome Outcome) problem.Code {
	if outcome.Problem == nil {
		return ""
	}
	return outcome.Problem.Code
}

func (h *harness) collectEffects() {
	effects := h.TakeEffects()
	h.sends, h.pings, h.redials = append(h.sends, effects.Sends...), append(h.pings, effects.Pings...), append(h.redials, effects.Redials...)
	for _, result := range effects.Results {
		if _, exists := h.results[result.Token]; exists {
			h.t.Fatalf("%s has a second result", result.Token)
		}
		h.results[result.Token] = result.Outcome
	}
	for _, request := range effects.RelaySends {
		h.sends = append(h.sends, Send{Voter: testRelay, Request: request})
	}
	if effects.PingsRelay && h.isRelayAnswering {
		h.ReceivePong(h.now, Pong{PingTime: h.now, HasRoute: true})
		h.collectEffects()
	}
	for _, voter := range effects.Pings {
		if view, answers := h.pingAnswers[voter]; answers {
			h.announceView(voter, view)
		}
	}
}

func (h *harness) advanceTime(duration time.Duration) {
	end := h.now.Add(duration)
	for h.NextDeadline() <= end {
		h.now = max(h.now, h.NextDeadline())
		h.ProbeKernels(h.now, h.getKernelSilence)
		h.Tick(h.now)
		if h.NextDeadline() <= h.now {
			h.t.Fatal("NextDeadline did not advance in Tick")
		}
		h.collectEffects()
	}
	h.now = end
}

func (h *harness) getKernelSilence(voter string, sincePing time.Duration) time.Duration {
	if voter == h.silentKernel {
		return sincePing
	}
	return 0
}

func (h *harness) connectVoter(voter string, view Announcement) {
	h.Connect(h.now, voter)
	h.announceView(voter, view)
}

func (h *harness) announceView(voter string, view Announcement) {
	h.pingAnswers[voter] = view
	h.ReceiveAnnouncement(h.now, voter, view)
	h.collectEffects()
}

func (h *harness) submitAppends(requestIDs ...string) {
	for _, requestID := range requestIDs {
		h.Submit(h.now, makeAppend(requestID), h.now.Add(service.DefaultTimeout), requestID)
		h.collectEffects()
	}
}

func (h *harness) answerCopy(send Send, code problem.Code) {
	if reply := (Reply{ID: send.Request.ID, Outcome: makeOutcome(code)}); send.Voter == testRelay {
		h.answerAsRelay(send.Request, reply.Outcome)
	} else {
		h.ReceiveReply(h.now, send.Voter, reply)
	}
	h.collectEffects()
}

// answerAsRelay passes on outcome with the leader's tag.
func (h *harness) answerAsRelay(request Request, outcome Outcome) {
	outcome.Tag = NewAuthenticator(h.config.ReceiptKey).ComputeTag(request.ID.Attempt, request.Append, outcome)
	h.ReceiveRelayReply(h.now, Reply{ID: request.ID, Outcome: outcome})
}

// requireSends checks and returns the copies sent since its last call.
func (h *harness) requireSends(voter string, requestIDs ...string) []Send {
	h.t.Helper()
	sends := h.sends
	h.sends = nil
	if !slices.EqualFunc(sends, requestIDs, func(send Send, id string) bool { return send.Voter == voter && send.Request.Append.RequestID == id }) {
		h.t.Fatalf("sends are %v, expected %v to %q", sends, requestIDs, voter)
	}
	return sends
}

func (h *harness) requireResult(requestID string, expected problem.Code) {
	h.t.Helper()
	if outcome, exists := h.results[requestID]; !exists || getCode(outcome) != expected {
		h.t.Fatalf("result of %s is %v (exists: %t), expected code %q", requestID, outcome.Err(), exists, expected)
	}
}

func (h *harness) requirePending(requestID string) {
	h.t.Helper()
	if outcome, exists := h.results[requestID]; exists {
		h.t.Fatalf("result of %s is %v, expected none yet", requestID, outcome)
	}
}
