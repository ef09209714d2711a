package forward

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/write/block"
)

var voterNames = []string{"a", "b", "c"}

// sentCopy is one copy of a query, or one entry of a block, whose Request has no ID.
type sentCopy struct {
	Send
	id    block.ID
	entry block.Entry
}

// harness drives a Forwarder in virtual time. Tokens are request IDs.
type harness struct {
	*Forwarder[string]
	t     *testing.T
	now   clock.Instant
	sends []sentCopy
	// credit and residence are stated in each reply.
	credit         block.Credit
	residence      time.Duration
	pings, redials []string
	results        map[string]Outcome
	// pingAnswers holds the announcements of the voters that answer pings.
	pingAnswers map[string]Announcement
	// silentKernel names the voter whose kernel acknowledges nothing.
	silentKernel                    string
	isRelayAnswering, isRelayClosed bool
}

func newHarness(t *testing.T, config Config) *harness {
	return &harness{Forwarder: New[string](config, 0), t: t, credit: block.Credit{ByteCount: 1 << 30}, results: map[string]Outcome{}, pingAnswers: map[string]Announcement{}}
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
	var effects Effects[string]
	h.FormBlocks(h.now)
	h.TakeEffects(&effects)
	effects.PeerReplies.Deliver()
	h.pings, h.redials = append(h.pings, effects.Pings...), append(h.redials, effects.Redials...)
	for _, result := range effects.Results {
		if _, exists := h.results[result.Token]; exists {
			h.t.Fatalf("%s has a second result", result.Token)
		}
		h.results[result.Token] = result.Outcome
	}
	for _, send := range effects.Sends {
		h.sends = append(h.sends, sentCopy{Send: send})
	}
	for _, send := range effects.Blocks {
		for i, entry := range send.Block.Entries {
			request := Request{Operation: Operation{Kind: KindAppend, Append: entry.Append}, Timeout: entry.Append.Timeout, IsIndirect: send.Block.IsIndirect}
			h.sends = append(h.sends, sentCopy{Send{cmp.Or(send.Voter, testRelay), request}, send.Block.FirstID + block.ID(i), entry})
		}
	}
	h.isRelayClosed = h.isRelayClosed || effects.ClosesRelay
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
	if h.ReceiveAnnouncement(h.now, voter, view); view.Leader == voter {
		h.ReceiveBlockReply(h.now, voter, &block.Reply{Credit: h.credit})
	}
	h.collectEffects()
}

func (h *harness) submitAppends(requestIDs ...string) {
	for _, requestID := range requestIDs {
		h.Submit(h.now, makeAppend(requestID), h.now.Add(service.DefaultTimeout), requestID)
		h.collectEffects()
	}
}

// submitEntry uses the request ID as the token.
func (h *harness) submitEntry(entry block.Entry, timeout time.Duration) {
	delete(h.results, entry.Append.RequestID)
	h.SubmitAppend(h.now, &entry, h.now.Add(timeout), entry.Append.RequestID)
	h.collectEffects()
}

func makeEntry(requestID string, connectionID uint32, payloadBytes int) block.Entry {
	return block.Entry{Append: event.Append{RequestID: requestID, EventCount: 1, Payload: make([]byte, payloadBytes), ConnectionID: connectionID}}
}

// setCredit has leader a state byteCount.
func (h *harness) setCredit(byteCount int) {
	h.credit.ByteCount = byteCount
	h.announceView("a", h.pingAnswers["a"])
}

func (h *harness) answerCopy(send sentCopy, code problem.Code) {
	outcome := makeOutcome(code)
	if send.Request.Kind == KindAppend {
		h.answerRun(convertOutcome(send.id, &outcome), send)
		return
	}
	h.ReceiveReply(h.now, send.Voter, Reply{ID: send.Request.ID, Outcome: outcome})
	h.collectEffects()
}

// answerRun gives run the IDs of sends. From the relay, it has the leader's tag.
func (h *harness) answerRun(run block.Run, sends ...sentCopy) {
	run.FirstID, run.Count = sends[0].id, len(sends)
	if sends[0].Voter == testRelay {
		h.ReceiveRelayReply(h.now, &block.Reply{Runs: []block.Run{addTag(h.config.ReceiptKey, run, sends...)}, Credit: h.credit, Residence: h.residence})
	} else {
		h.ReceiveBlockReply(h.now, sends[0].Voter, &block.Reply{Runs: []block.Run{run}, Credit: h.credit, Residence: h.residence})
	}
	h.collectEffects()
}

func addTag(key block.ReceiptKey, run block.Run, sends ...sentCopy) block.Run {
	authenticator := block.NewAuthenticator(key)
	var fingerprints []block.Fingerprint
	for _, send := range sends {
		fingerprints = append(fingerprints, authenticator.ComputeFingerprint(&send.entry))
	}
	if run.NeedsTag() {
		run.Tag = authenticator.ComputeTag(&run, sends[0].id, fingerprints)
	}
	return run
}

// requireSends checks and returns the copies sent since its last call.
func (h *harness) requireSends(voter string, requestIDs ...string) []sentCopy {
	h.t.Helper()
	sends := h.sends
	h.sends = nil
	if !slices.EqualFunc(sends, requestIDs, func(send sentCopy, id string) bool { return send.Voter == voter && send.Request.Append.RequestID == id }) {
		var actual []string
		for _, send := range sends {
			actual = append(actual, send.Voter+":"+send.Request.Append.RequestID)
		}
		h.t.Fatalf("sends are %v, expected %v to %q", actual, requestIDs, voter)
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
