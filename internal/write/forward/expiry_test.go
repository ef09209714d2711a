package forward

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/write/block"
)

const (
	linkStep           = 10 * time.Millisecond
	linkAppendsPerStep = 5
	linkAttemptTimeout = 2 * time.Second
)

type linkCopy struct {
	sentCopy
	sentAt clock.Instant
}

// linkModel has a queue in front of the leader, which therefore states a full credit. Its clients retry until they succeed.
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
		m.unread = append(m.unread, linkCopy{send, m.now})
	}
	m.sends = nil
	for count := 0; count < linkAppendsPerStep && len(m.unread) > 0 && m.now.Sub(m.unread[0].sentAt) >= m.latency; count++ {
		sent, run := m.unread[0].sentCopy, block.Run{}
		if m.stored[sent.entry.Append.RequestID] {
			run.Outcome = block.Duplicate
		}
		m.stored[sent.entry.Append.RequestID], m.unread = true, m.unread[1:]
		m.answerRun(run, sent)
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
		m.collectEffects()
		m.advanceTime(time.Millisecond)
		m.requireResult(requestID, problem.OutcomeUnknown)
		delete(m.results, requestID)
		if m.applyLoad(linkStep, linkAppendsPerStep/2); m.failureCount > 0 || m.queue.Window.GetFreeBytes() <= 0 {
			t.Fatalf("%d attempts failed after %d short ones, and the window is %+v", m.failureCount, index+1, m.queue.Window)
		}
	}
	if m.applyLoad(time.Second, 0); m.sent.openCount > 0 {
		t.Errorf("%d blocks remain after their replies", m.sent.openCount)
	}
}

func TestToleratedPauseWithShortTimeoutsCausesNoRefusals(t *testing.T) {
	m := newLinkModel(t)
	m.applyLoad(time.Second, 2)
	m.Submit(m.now, makeAppend("short"), m.now.Add(100*time.Millisecond), "short")
	m.collectEffects()
	m.latency = time.Hour
	m.advanceTime(100 * time.Millisecond)
	delete(m.results, "short")
	m.applyLoad(1100*time.Millisecond, 2)
	m.latency = 0
	if m.applyLoad(time.Second, 2); m.failureCount > 0 || m.queue.Window.GetFreeBytes() <= 0 {
		t.Errorf("%d attempts failed after the pause, and the window is %+v", m.failureCount, m.queue.Window)
	}
}

func TestExpiredAppendOccupiesTheWindowUntilItsReplyOrAFailover(t *testing.T) {
	for name, release := range map[string]func(*harness, sentCopy) (voter string){
		"reply":    func(h *harness, expired sentCopy) string { h.answerCopy(expired, ""); return "a" },
		"failover": func(h *harness, _ sentCopy) string { h.announceView("b", makeView(2, "b")); return "b" },
		"loss":     func(h *harness, _ sentCopy) string { h.advanceTime(lostBlockDelay + AnnouncementInterval); return "a" },
	} {
		t.Run(name, func(t *testing.T) {
			h := newConnectedHarness(t)
			h.setCredit(1)
			h.submitEntry(makeEntry("expired", 1, 100), 50*time.Millisecond)
			h.advanceTime(150 * time.Millisecond)
			h.requireResult("expired", problem.OutcomeUnknown)
			h.submitEntry(makeEntry("queued", 2, 100), time.Minute)
			h.requireSends(release(h, h.requireSends("a", "expired")[0]), "queued")
		})
	}
}

func TestPauseOfTheMemberCausesNoRefusal(t *testing.T) {
	m := newLinkModel(t)
	m.latency = 400 * time.Millisecond
	m.applyLoad(2*time.Second, 4)
	m.now = m.now.Add(time.Second)
	m.Tick(m.now)
	if m.applyLoad(3*time.Second, 4); m.failureCount > 0 {
		t.Errorf("%d attempts failed, expected none", m.failureCount)
	}
}

func TestLongerPathWithShortDeadlinesOfOthersCausesNoRefusal(t *testing.T) {
	m := newLinkModel(t)
	m.applyLoad(time.Second, 1)
	m.latency = 1600 * time.Millisecond
	for index := range 2000 {
		m.submitEntry(makeEntry("short-"+strconv.Itoa(index), 1, 100), 500*time.Millisecond)
		for _, prefix := range []string{"first-", "second-"} {
			entry := makeEntry(prefix+strconv.Itoa(index), 2, 100)
			entry.Append.AttemptNumber = 1
			m.submitEntry(entry, 30*time.Second)
		}
		m.advanceTime(linkStep)
		m.answerCopies()
	}
	for requestID, outcome := range m.results {
		if outcome.Problem != nil && !strings.HasPrefix(requestID, "short-") {
			t.Fatalf("%s failed with %v", requestID, outcome.Problem)
		}
	}
}
