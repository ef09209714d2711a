package forward

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/problem"
)

const (
	linkStep           = 10 * time.Millisecond
	linkAppendsPerStep = 5
	linkAttemptTimeout = 2 * time.Second
)

type linkCopy struct {
	Request
	sentAt clock.Instant
}

// linkModel has a queue in front of the leader, which therefore marks no reply. Its clients retry until they succeed.
type linkModel struct {
	*harness
	random *rand.Rand
	// latency is the least time until a copy is answered.
	latency                         time.Duration
	unread                          []linkCopy
	stored                          map[string]bool
	attemptCounts                   map[string]uint32
	retries                         map[clock.Instant][]string
	acknowledgedCount, failureCount int
	// isMarking makes the leader mark its replies nevertheless.
	isMarking bool
}

func newLinkModel(t *testing.T) *linkModel {
	return &linkModel{
		harness: newConnectedHarness(t), random: rand.New(rand.NewPCG(1, 1)),
		stored: map[string]bool{}, attemptCounts: map[string]uint32{}, retries: map[clock.Instant][]string{},
	}
}

func (m *linkModel) applyLoad(duration time.Duration, newPerStep int) {
	for range duration / linkStep {
		for range newPerStep {
			m.submitAttempt(strconv.Itoa(len(m.attemptCounts)))
		}
		for _, requestID := range m.retries[m.now] {
			m.submitAttempt(requestID)
		}
		m.advanceTime(linkStep)
		m.answerCopies()
		m.collectResults()
	}
}

func (m *linkModel) submitAttempt(requestID string) {
	m.attemptCounts[requestID]++
	operation := makeAppend(requestID)
	operation.Append.AttemptNumber, operation.Append.ConnectionID = m.attemptCounts[requestID], 1+m.random.Uint32N(15)
	m.Submit(m.now, operation, m.now.Add(linkAttemptTimeout), requestID)
	m.collectEffects()
}

func (m *linkModel) answerCopies() {
	for _, send := range m.sends {
		m.unread = append(m.unread, linkCopy{send.Request, m.now})
	}
	m.sends = nil
	for count := 0; count < linkAppendsPerStep && len(m.unread) > 0 && m.now.Sub(m.unread[0].sentAt) >= m.latency; count++ {
		request, outcome := m.unread[0], makeOutcome("")
		outcome.Receipt.Duplicate = m.stored[request.Append.RequestID]
		m.stored[request.Append.RequestID], m.unread = true, m.unread[1:]
		m.ReceiveReply(m.now, "a", Reply{ID: request.ID, Outcome: outcome, IsMarked: m.isMarking})
		m.collectEffects()
	}
}

func (m *linkModel) collectResults() {
	for _, requestID := range slices.Sorted(maps.Keys(m.results)) {
		if m.results[requestID].Problem == nil {
			m.acknowledgedCount++
			continue
		}
		m.failureCount++
		retryAt := m.now.Add(linkStep * time.Duration(1+m.random.IntN(min(1<<min(m.attemptCounts[requestID], 7), 100))))
		m.retries[retryAt] = append(m.retries[retryAt], requestID)
	}
	clear(m.results)
}

func TestBacklogDrainsAfterAQueueHasExceededTheTimeout(t *testing.T) {
	for _, latency := range []time.Duration{0, 800 * time.Millisecond} {
		m := newLinkModel(t)
		m.latency = latency
		m.applyLoad(8*time.Second, linkAppendsPerStep*8/5)
		m.applyLoad(16*time.Second, linkAppendsPerStep/5)
		if pendingCount := len(m.attemptCounts) - m.acknowledgedCount; pendingCount > 100 {
			t.Fatalf("with a latency of %v, %d appends are pending 16 s after the burst", latency, pendingCount)
		}
		// A path that then becomes slow must get its whole window again.
		m.latency = 1500 * time.Millisecond
		m.applyLoad(15*time.Second, linkAppendsPerStep/5)
		m.failureCount = 0
		if m.applyLoad(2*time.Second, linkAppendsPerStep/5); m.failureCount > 0 {
			t.Errorf("with a latency of %v at first, %d attempts failed long after the burst", latency, m.failureCount)
		}
	}
}

func TestAppendsWithAShortTimeoutCauseNoRefusals(t *testing.T) {
	m := newLinkModel(t)
	m.latency = 300 * time.Millisecond
	m.applyLoad(2*time.Second, 1)
	for index := range 500 {
		requestID := "short-" + strconv.Itoa(index)
		m.Submit(m.now, makeAppend(requestID), m.now.Add(time.Millisecond), requestID)
		m.advanceTime(time.Millisecond)
		m.requireResult(requestID, problem.OutcomeUnknown)
		delete(m.results, requestID)
		if m.applyLoad(linkStep, linkAppendsPerStep/2); m.failureCount > 0 || m.IsLeaderCongested(m.now) {
			t.Fatalf("%d attempts failed after %d short ones; congested: %t", m.failureCount, index+1, m.IsLeaderCongested(m.now))
		}
	}
	if m.applyLoad(time.Second, 0); len(m.pending.expired) > 0 {
		t.Errorf("%d expired appends remain after their replies", len(m.pending.expired))
	}
}

func TestToleratedPauseWithShortTimeoutsCausesNoRefusals(t *testing.T) {
	m := newLinkModel(t)
	m.applyLoad(time.Second, 2)
	m.Submit(m.now, makeAppend("short"), m.now.Add(100*time.Millisecond), "short")
	m.latency = time.Hour
	m.advanceTime(100 * time.Millisecond)
	delete(m.results, "short")
	m.applyLoad(1100*time.Millisecond, 2)
	m.latency = 0
	if m.applyLoad(time.Second, 2); m.failureCount > 0 || m.IsLeaderCongested(m.now) {
		t.Errorf("%d attempts failed after the pause; congested: %t", m.failureCount, m.IsLeaderCongested(m.now))
	}
}

func TestExpiredAppendOccupiesTheWindowUntilItsReplyOrAFailover(t *testing.T) {
	for _, failsOver := range []bool{false, true} {
		h := newConnectedHarness(t)
		h.Submit(h.now, makeAppend("expired"), h.now.Add(50*time.Millisecond), "expired")
		h.collectEffects()
		h.advanceTime(150 * time.Millisecond)
		h.requireResult("expired", problem.OutcomeUnknown)
		h.submitAppends("probe", "queued")
		sends := h.requireSends("a", "expired", "probe")
		if failsOver {
			h.announceView("b", makeView(2, "b"))
			h.advanceTime(50 * time.Millisecond)
			h.requireSends("b", "probe", "queued")
		} else {
			h.answerCopy(sends[0], "")
			h.requireSends("a", "queued")
		}
	}
}

func TestPauseOfTheMemberMakesNoReplyOverdue(t *testing.T) {
	for _, expiresBeforePause := range []bool{false, true} {
		m := newLinkModel(t)
		m.latency = 400 * time.Millisecond
		m.applyLoad(2*time.Second, 1)
		m.Submit(m.now, makeAppend("short"), m.now.Add(200*time.Millisecond), "short")
		m.collectEffects()
		if m.applyLoad(100*time.Millisecond, 1); expiresBeforePause {
			m.applyLoad(200*time.Millisecond, 1)
		}
		m.now = m.now.Add(3 * time.Second)
		m.Tick(m.now)
		m.collectEffects()
		if m.applyLoad(500*time.Millisecond, 1); m.IsLeaderCongested(m.now) {
			t.Errorf("with expiresBeforePause %t, the pause counts as a mark", expiresBeforePause)
		}
	}
}

func TestReplyWithinARoundTripOfTheTimeoutIsNotOverdue(t *testing.T) {
	m := newLinkModel(t)
	m.latency = linkAttemptTimeout + 200*time.Millisecond
	for range 100 {
		if m.applyLoad(100*time.Millisecond, 1); m.IsLeaderCongested(m.now) {
			t.Fatalf("a latency of %v counts as a mark with a timeout of %v", m.latency, linkAttemptTimeout)
		}
		clear(m.retries)
	}
}
