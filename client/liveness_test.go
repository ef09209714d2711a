package client

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// simulatedSession drives a liveness as the watchdog does, with one call at a time.
type simulatedSession struct {
	liveness
	now, pingReplyAt clock.Instant
	getRoundTrip     func() time.Duration

	pingCount, comparisonCount int
}

func newSimulatedSession(getRoundTrip func() time.Duration) *simulatedSession {
	s := &simulatedSession{liveness: newLiveness(DefaultSilenceTimeout), now: clock.Instant(time.Hour), pingReplyAt: clock.Never, getRoundTrip: getRoundTrip}
	s.pingDelays = appendPingDelays
	s.recordRoundTrip(getRoundTrip())
	return s
}

func (s *simulatedSession) sendPing() {
	s.recordPing(s.now)
	s.pingReplyAt, s.pingCount = s.now.Add(s.getRoundTrip()), s.pingCount+1
}

func (s *simulatedSession) receivePingReply() {
	s.now, s.pingReplyAt = s.pingReplyAt, clock.Never
	if s.recordPingReply(s.now, false); s.takeSlowComparison(s.now) {
		s.comparisonCount++
	}
}

// runCall starts a call after idleTime. It returns the wait until the first comparison, or 0.
func (s *simulatedSession) runCall(idleTime, leaderDelay time.Duration) (comparisonDelay time.Duration) {
	startAt := s.now.Add(idleTime)
	if s.pingReplyAt <= startAt {
		s.receivePingReply()
	}
	if s.now = startAt; s.startWaiting(s.now) {
		s.sendPing()
	}
	for replyAt := s.now.Add(s.getRoundTrip() + leaderDelay); ; {
		checkAt := max(s.getNextCheckTime(s.now), s.now)
		if s.pingReplyAt <= min(checkAt, replyAt) {
			s.receivePingReply()
			continue
		}
		if s.now = min(checkAt, replyAt); s.now == replyAt {
			s.recordReply(s.now)
			return comparisonDelay
		}
		switch s.takeAction(s.now, true) {
		case actionPing:
			s.sendPing()
		case actionCompare:
			if s.comparisonCount++; comparisonDelay == 0 {
				comparisonDelay = s.now.Sub(startAt)
			}
		case actionClose:
			return comparisonDelay
		case actionWait:
		}
	}
}

func (s *simulatedSession) runCalls(count int, idleTime, leaderDelay time.Duration) {
	for range count {
		s.runCall(idleTime, leaderDelay)
	}
}

// measureDetection silences the server, and returns how long the next call waits for a comparison.
func (s *simulatedSession) measureDetection() time.Duration {
	s.getRoundTrip = newRoundTrips(time.Hour, 0)
	return s.runCall(100*time.Millisecond, 0)
}

func newRoundTrips(minimum, jitter time.Duration) func() time.Duration {
	random := rand.New(rand.NewPCG(1, 2))
	return func() time.Duration { return minimum + time.Duration(random.Float64()*float64(jitter)) }
}

func TestSilenceIsDetectedEarlyOnAQuietNetworkWithAnyNumberOfSamples(t *testing.T) {
	for _, callCount := range []int{0, 1, 1000} {
		s := newSimulatedSession(newRoundTrips(2*time.Millisecond, time.Millisecond))
		s.runCalls(callCount, 5*time.Second, 15*time.Millisecond)
		pingCount := s.pingCount
		if delay := s.measureDetection(); pingCount != 0 || delay == 0 || delay > 120*time.Millisecond {
			t.Errorf("after %d calls with %d pings, detection took %s; expected no ping and at most 120ms", callCount, pingCount, delay)
		}
	}
}

func TestTimeoutRisesWithJitterAndFallsAfterIt(t *testing.T) {
	s := newSimulatedSession(newRoundTrips(2*time.Millisecond, 0))
	s.getRoundTrip = newRoundTrips(2*time.Millisecond, 140*time.Millisecond)
	s.runCalls(100, 100*time.Millisecond, 15*time.Millisecond)
	s.comparisonCount, s.limits = 0, comparisonLimits{}
	if s.runCalls(2000, 100*time.Millisecond, 15*time.Millisecond); s.comparisonCount != 0 {
		t.Errorf("jitter of 140ms caused %d comparisons with a timeout of %s, expected none", s.comparisonCount, s.getPingTimeout())
	}
	s.getRoundTrip = newRoundTrips(2*time.Millisecond, 0)
	s.runCalls(3000, 100*time.Millisecond, 15*time.Millisecond)
	if delay := s.measureDetection(); delay == 0 || delay > 120*time.Millisecond {
		t.Errorf("detection took %s after the jitter had ended, expected at most 120ms", delay)
	}
}

func TestSlowLeaderCausesFewPingsAndNoComparison(t *testing.T) {
	for _, leaderDelay := range []time.Duration{70 * time.Millisecond, 900 * time.Millisecond, 5 * time.Second} {
		s := newSimulatedSession(newRoundTrips(2*time.Millisecond, time.Millisecond))
		s.runCalls(100, 0, leaderDelay)
		if maxPingCount := min(int(100*leaderDelay/(100*time.Millisecond))+1, int(100*leaderDelay/appendPingDelays.Max)+50); s.comparisonCount != 0 || s.pingCount > maxPingCount {
			t.Errorf("a leader delay of %s caused %d comparisons and %d pings, expected 0 and at most %d", leaderDelay, s.comparisonCount, s.pingCount, maxPingCount)
		}
	}
}

func TestDetectionIsEarlyAgainAfterASlowLeader(t *testing.T) {
	for name, idleTime := range map[string]time.Duration{"busy": 0, "idle": sampleInterval} {
		s := newSimulatedSession(newRoundTrips(2*time.Millisecond, time.Millisecond))
		if s.runCall(0, 5*time.Second); idleTime == 0 {
			s.runCalls(3, 0, 15*time.Millisecond)
		}
		s.getRoundTrip = newRoundTrips(time.Hour, 0)
		if delay := s.runCall(idleTime, 0); delay == 0 || delay > 120*time.Millisecond {
			t.Errorf("the %s session's detection took %s, expected at most 120ms", name, delay)
		}
	}
}

func TestComparisonsStayWithinTheHedgeBudget(t *testing.T) {
	const callCount = 5000
	s := newSimulatedSession(newRoundTrips(time.Millisecond, 0))
	for i := range callCount {
		s.roundTrips = newSimulatedSession(newRoundTrips(time.Millisecond, 0)).roundTrips
		s.getRoundTrip = newRoundTrips(time.Millisecond+time.Duration(i%2)*140*time.Millisecond, 0)
		s.runCall(time.Second, 0)
	}
	if limit := 10 + (callCount+s.pingCount)/50; s.comparisonCount < 10 || s.comparisonCount > limit {
		t.Errorf("%d calls caused %d comparisons, expected 10 to %d", callCount, s.comparisonCount, limit)
	}
}

func TestRepeatedLatePingsCauseFewComparisons(t *testing.T) {
	s := newSimulatedSession(newRoundTrips(time.Millisecond, 0))
	for range 1000 {
		s.recordRoundTrip(time.Millisecond)
	}
	s.getRoundTrip = newRoundTrips(110*time.Millisecond, 0)
	if s.runCalls(5, 0, 200*time.Millisecond); s.comparisonCount != 1 {
		t.Errorf("pings of under twice the timeout caused %d comparisons, expected 1", s.comparisonCount)
	}
	if delay := s.measureDetection(); delay == 0 || delay > 600*time.Millisecond {
		t.Errorf("detection took %s, expected at most 600ms", delay)
	}
}

func TestServerThatWasAlwaysSlowIsComparedOnceInEachInterval(t *testing.T) {
	s := newSimulatedSession(newRoundTrips(300*time.Millisecond, 0))
	if s.runCalls(4, 0, 300*time.Millisecond); s.comparisonCount != 1 {
		t.Errorf("the first calls caused %d comparisons, expected 1", s.comparisonCount)
	}
	if s.runCalls(100, comparisonInterval/80, 0); s.comparisonCount != 2 {
		t.Errorf("there were %d comparisons after one more interval, expected 2", s.comparisonCount)
	}
}

func TestServerThatHasBeenFastIsComparedOnlyAfterLastingSlowness(t *testing.T) {
	l := newLiveness(DefaultSilenceTimeout)
	l.recordRoundTrip(time.Millisecond)
	for sampleCount := 1; sampleCount <= minSlowedSampleCount; sampleCount++ {
		l.recordRoundTrip(2 * slowRoundTrip)
		if isDue := l.takeSlowComparison(0); isDue != (sampleCount == minSlowedSampleCount) {
			t.Errorf("takeSlowComparison returned %t after %d slow samples, expected true only after %d", isDue, sampleCount, minSlowedSampleCount)
		}
	}
}

func TestGatewayThatReportsItselfSlowIsComparedOnceInEachInterval(t *testing.T) {
	s := newSimulatedSession(newRoundTrips(time.Millisecond, 0))
	s.isReportedSlow = true
	const leaderDelay = 120 * time.Millisecond
	if s.runCalls(int(5*reportComparisonInterval/2/leaderDelay), 0, leaderDelay); s.comparisonCount != 3 {
		t.Errorf("there were %d comparisons in 2.5 intervals, expected 3", s.comparisonCount)
	}
}

func TestOwnPauseIsNoSilence(t *testing.T) {
	s := newSimulatedSession(newRoundTrips(time.Millisecond, 0))
	s.startWaiting(s.now)
	s.recordPing(s.now)
	dueAt := s.now.Add(10 * time.Millisecond)
	now := dueAt.Add(time.Minute)
	s.excludePause(now, clock.MeasurePause(now, dueAt))
	if action := s.takeAction(now, true); action != actionWait {
		t.Errorf("the action is %d, expected actionWait", action)
	}
}

func TestCandidatesOnASilentHostRankBehindOtherGateways(t *testing.T) {
	servers := newServerSet(t.Context(), Config{Servers: []string{"127.0.0.1:1", "127.0.0.1:2"}})
	servers.recordDiscovery("127.0.0.1:1", clientproto.Discovery{Role: service.RoleGateway, Addresses: map[Role][]string{
		service.RoleGateway: {"127.0.0.2:1"}, service.RoleVoter: {"127.0.0.3:1"},
	}}, false)
	servers.recordSilence("127.0.0.1:1")
	for i, candidate := range servers.listCandidates(service.RoleGateway) {
		if expected := []string{"127.0.0.2:1", "127.0.0.1:2", "127.0.0.3:1", "127.0.0.1:1"}[i]; candidate.address != expected {
			t.Errorf("candidate %d is %s, expected %s", i, candidate.address, expected)
		}
	}
}

func TestEachHealthyHostIsTriedBeforeAnyIsRepeated(t *testing.T) {
	candidates := []server{{address: "a:1"}, {address: "a:2"}, {address: "b:1"}, {address: "a:3"}, {address: "c:1"}, {address: "d:1", isLastChoice: true}}
	deferRepeatedHosts(candidates)
	expected := []string{"a:1", "b:1", "c:1", "a:2", "a:3", "d:1"}
	if !slices.EqualFunc(candidates, expected, func(known server, address string) bool { return known.address == address }) {
		t.Errorf("the candidates are %v, expected the addresses %v", candidates, expected)
	}
}
