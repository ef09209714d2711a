package uplink

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
)

type modelMember struct {
	window                              fairWindow
	unansweredCount, newSubmissionCount int
	submittedCount, admittedCount       int
}

type modelCopy struct {
	member *modelMember
	sentAt clock.Instant
}

// leaderModel is one queue that 600 members share. The first member has seven times the mean load.
type leaderModel struct {
	now                         clock.Instant
	members                     [600]modelMember
	queue                       []modelCopy
	baseLatency, maxLatency     time.Duration
	answeredCount, refusedCount int
}

// applyLoad runs in steps of a millisecond.
func (m *leaderModel) applyLoad(duration time.Duration, submittedPerStep, answeredPerStep int) {
	random := rand.New(rand.NewPCG(uint64(m.now), 0))
	for end := m.now.Add(duration); m.now < end; m.now = m.now.Add(time.Millisecond) {
		for range submittedPerStep {
			m.submitCopy(&m.members[max(0, random.IntN(len(m.members)+6)-6)])
		}
		for count := 0; count < answeredPerStep && len(m.queue) > 0 && m.now.Sub(m.queue[0].sentAt) >= m.baseLatency; count++ {
			member, latency := m.queue[0].member, m.now.Sub(m.queue[0].sentAt)
			member.window.observeLatency(m.now, latency)
			member.window.observeCounts(m.now, 1, member.newSubmissionCount)
			member.unansweredCount, member.newSubmissionCount = member.unansweredCount-1, 0
			m.queue, m.answeredCount, m.maxLatency = m.queue[1:], m.answeredCount+1, max(m.maxLatency, latency)
		}
	}
}

func (m *leaderModel) submitCopy(member *modelMember) {
	member.submittedCount++
	member.newSubmissionCount++
	if member.window.isFull(m.now, member.unansweredCount) {
		m.refusedCount++
		return
	}
	member.admittedCount++
	member.unansweredCount++
	m.queue = append(m.queue, modelCopy{member, m.now})
}

func TestMembersShareAnOverloadedLeaderInProportion(t *testing.T) {
	const capacityPerStep, stepCount = 40, 40_000
	model := new(leaderModel)
	model.applyLoad(stepCount*time.Millisecond, 2*capacityPerStep, capacityPerStep)
	if model.answeredCount < capacityPerStep*stepCount*99/100 || model.maxLatency > 1500*time.Millisecond {
		t.Errorf("%d of %d possible copies were answered, within %s", model.answeredCount, capacityPerStep*stepCount, model.maxLatency)
	}
	for index, member := range model.members {
		if percent := 100 * member.admittedCount / member.submittedCount; percent < 40 {
			t.Errorf("member %d had %d%% of its appends admitted, expected about 50%%", index, percent)
		}
	}
}

func TestBacklogOfRepeatedPausesIsNoOverload(t *testing.T) {
	for _, interval := range []time.Duration{50 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second} {
		model := new(leaderModel)
		for range 3 {
			model.applyLoad(interval, 70, 100)
			model.applyLoad(900*time.Millisecond, 70, 0)
		}
		if model.applyLoad(8*time.Second, 70, 100); model.refusedCount > 0 {
			t.Errorf("%d appends were refused with %s between pauses", model.refusedCount, interval)
		}
	}
}

func TestLongerRoundTripIsNoOverload(t *testing.T) {
	model := new(leaderModel)
	for _, model.baseLatency = range []time.Duration{0, 500 * time.Millisecond, 2 * time.Second} {
		if model.applyLoad(12*time.Second, 70, 100); model.refusedCount > 0 {
			t.Fatalf("%d appends were refused at a round trip of %s", model.refusedCount, model.baseLatency)
		}
	}
}
