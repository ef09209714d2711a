package overload

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/forward"
)

type modelMember struct {
	window                              fairWindow
	unansweredCount, newSubmissionCount int
	submittedCount, admittedCount       int
}

type modelCopy struct {
	member            *modelMember
	sentAt, arrivedAt clock.Instant
}

// leaderModel is one queue that 600 members share. The first member has seven times the mean load.
type leaderModel struct {
	now      clock.Instant
	members  [600]modelMember
	detector Detector
	// unread holds the copies in the network and in the leader's sockets.
	unread, queue                        []modelCopy
	isPaused                             bool
	roundTrip, commitLatency, maxLatency time.Duration
	answeredCount, refusedCount          int
}

// applyLoad runs in steps of a millisecond.
func (m *leaderModel) applyLoad(duration time.Duration, submittedPerStep, answeredPerStep int) {
	const readPerStep = 500
	random := rand.New(rand.NewPCG(uint64(m.now), 0))
	for end := m.now.Add(duration); m.now < end; m.now = m.now.Add(time.Millisecond) {
		for range submittedPerStep {
			m.submitCopy(&m.members[max(0, random.IntN(len(m.members)+6)-6)], 1)
		}
		if m.isPaused {
			continue
		}
		for count := 0; count < readPerStep && len(m.unread) > 0 && m.now.Sub(m.unread[0].sentAt) >= m.roundTrip; count++ {
			m.detector.ObserveArrival()
			m.unread[0].arrivedAt = m.now
			m.queue, m.unread = append(m.queue, m.unread[0]), m.unread[1:]
		}
		for count := 0; count < answeredPerStep && len(m.queue) > 0 && m.now.Sub(m.queue[0].arrivedAt) >= m.commitLatency; count++ {
			m.answerCopy(m.queue[0])
			m.queue = m.queue[1:]
		}
	}
}

func (m *leaderModel) submitCopy(member *modelMember, attemptNumber uint32) (isAdmitted bool) {
	member.submittedCount++
	member.newSubmissionCount++
	if forward.GetPriority(m.now, attemptNumber) < member.window.getMinAttemptNumber(m.now, member.unansweredCount) {
		m.refusedCount++
		return false
	}
	member.admittedCount++
	member.unansweredCount++
	m.unread = append(m.unread, modelCopy{member: member, sentAt: m.now})
	return true
}

func (m *leaderModel) answerCopy(answered modelCopy) {
	member, latency := answered.member, m.now.Sub(answered.sentAt)
	if m.detector.ObserveReply(m.now, m.now.Sub(answered.arrivedAt), nil) {
		member.window.observeOverload(m.now)
	}
	member.window.observeLatency(m.now, latency)
	member.window.observeCounts(m.now, 1, member.newSubmissionCount)
	member.unansweredCount, member.newSubmissionCount = member.unansweredCount-1, 0
	m.answeredCount, m.maxLatency = m.answeredCount+1, max(m.maxLatency, latency)
}

func TestMembersShareAnOverloadedLeaderInProportion(t *testing.T) {
	t.Parallel()
	const capacityPerStep, stepCount = 40, 40_000
	model := new(leaderModel)
	model.applyLoad(stepCount*time.Millisecond, 2*capacityPerStep, capacityPerStep)
	if model.answeredCount < capacityPerStep*stepCount*99/100 || model.maxLatency > 600*time.Millisecond {
		t.Errorf("%d of %d possible copies were answered, within %s", model.answeredCount, capacityPerStep*stepCount, model.maxLatency)
	}
	for index, member := range model.members {
		if percent := 100 * member.admittedCount / member.submittedCount; percent < 40 {
			t.Errorf("member %d had %d%% of its appends admitted, expected about 50%%", index, percent)
		}
	}
}

// With a timeout of 2 s, a longer queue would make the leader work only on expired appends.
func TestLatencyStaysBoundedWhenAnOverloadedLeaderSlowsDown(t *testing.T) {
	t.Parallel()
	model := new(leaderModel)
	for range 3 {
		model.applyLoad(3*time.Second, 160, 80)
		model.applyLoad(1500*time.Millisecond, 160, 20)
	}
	if possibleCount := 3 * (3000*80 + 1500*20); model.answeredCount < possibleCount*99/100 || model.maxLatency > 1600*time.Millisecond {
		t.Errorf("%d of %d possible copies were answered, within %s", model.answeredCount, possibleCount, model.maxLatency)
	}
}

func TestLatencyStaysBoundedAtAnyOverloadFactor(t *testing.T) {
	t.Parallel()
	const capacityPerStep = 20
	for _, submittedPerStep := range []int{21, 30, 200} {
		model := new(leaderModel)
		model.applyLoad(6*time.Second, submittedPerStep, capacityPerStep)
		model.maxLatency = 0
		if model.applyLoad(15*time.Second, submittedPerStep, capacityPerStep); model.maxLatency > time.Second {
			t.Errorf("the latency is %s at %d submissions a step, expected at most 1s", model.maxLatency, submittedPerStep)
		}
	}
}

func TestRefusalsEndWithTheOverload(t *testing.T) {
	t.Parallel()
	model := new(leaderModel)
	model.applyLoad(5*time.Second, 200, 100)
	model.applyLoad(time.Second, 70, 100)
	model.refusedCount = 0
	if model.applyLoad(2*overloadTimeout, 70, 100); model.refusedCount > 0 || model.detector.isOverloaded(model.now) {
		t.Errorf("%d appends were refused, and isOverloaded is %t", model.refusedCount, model.detector.isOverloaded(model.now))
	}
}

// A leader that is not paused still reads its sockets while the disks of a majority stall.
func TestBacklogOfRepeatedPausesIsNoOverload(t *testing.T) {
	t.Parallel()
	for _, isPaused := range []bool{false, true} {
		for _, interval := range []time.Duration{50 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second} {
			model := &leaderModel{commitLatency: 5 * time.Millisecond}
			for range 3 {
				model.applyLoad(interval, 70, 100)
				model.isPaused = isPaused
				model.applyLoad(900*time.Millisecond, 70, 0)
				model.isPaused = false
			}
			if model.applyLoad(8*time.Second, 70, 100); model.refusedCount > 0 {
				t.Errorf("%d appends were refused with %s between pauses and isPaused %t", model.refusedCount, interval, isPaused)
			}
		}
	}
}

// No append has waited in a new leader, so only the growth of its queue shows that this is a backlog.
func TestBacklogOfAFailoverIsNoOverload(t *testing.T) {
	t.Parallel()
	for _, capacityPerStep := range []int{100, 200, 400} {
		model := &leaderModel{isPaused: true}
		model.applyLoad(1300*time.Millisecond, 70, 0)
		model.isPaused = false
		if model.applyLoad(5*time.Second, 70, capacityPerStep); model.refusedCount > 0 {
			t.Errorf("%d appends were refused at a capacity of %d a step", model.refusedCount, capacityPerStep)
		}
	}
}

func TestLongerRoundTripIsNoOverload(t *testing.T) {
	t.Parallel()
	model := new(leaderModel)
	for _, model.roundTrip = range []time.Duration{0, 500 * time.Millisecond, 2 * time.Second} {
		if model.applyLoad(12*time.Second, 70, 100); model.refusedCount > 0 {
			t.Fatalf("%d appends were refused at a round trip of %s", model.refusedCount, model.roundTrip)
		}
	}
}

func TestSlowerDiskIsNoOverload(t *testing.T) {
	t.Parallel()
	model := new(leaderModel)
	for _, model.commitLatency = range []time.Duration{0, 500 * time.Millisecond, 2 * time.Second} {
		if model.applyLoad(6*time.Second, 70, 100); model.refusedCount > 0 {
			t.Fatalf("%d appends were refused at a commit latency of %s", model.refusedCount, model.commitLatency)
		}
	}
}

func TestRisingLoadOnASlowDiskIsNoOverload(t *testing.T) {
	t.Parallel()
	model := &leaderModel{commitLatency: 300 * time.Millisecond}
	for _, submittedPerStep := range []int{5, 20, 70} {
		if model.applyLoad(5*time.Second, submittedPerStep, 100); model.refusedCount > 0 {
			t.Fatalf("%d appends were refused at %d submissions a step", model.refusedCount, submittedPerStep)
		}
	}
}

func TestFlushesArePacedOnlyDuringAnOverload(t *testing.T) {
	var window fairWindow
	window.observeLatency(0, 10*time.Millisecond)
	window.observeOverload(0)
	for _, step := range []struct{ now, latency, expected time.Duration }{
		{0, 210 * time.Millisecond, 50 * time.Millisecond}, {0, time.Second, maxOverloadFlushInterval},
		{0, 10 * time.Millisecond, 0}, {overloadTimeout, time.Second, 0},
	} {
		window.observeLatency(clock.Instant(step.now), step.latency)
		if interval := window.getFlushInterval(clock.Instant(step.now)); interval != step.expected {
			t.Errorf("the flush interval at %s is %s for a latency of %s, expected %s", step.now, interval, step.latency, step.expected)
		}
	}
}
