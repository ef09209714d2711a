package failover

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

const (
	leaderProcessID = 1
	firstNonce      = 1
	toleratedPause  = 900 * time.Millisecond
	// quietTimeout is how long a host may be silent after regular heartbeats on a LAN.
	quietTimeout = 150 * time.Millisecond
)

// harness drives a Monitor in virtual time.
type harness struct {
	*Monitor
	t              *testing.T
	now            clock.Instant
	isKernelSilent bool
	hasNewSegment  bool
	probeCount     int
	suspicions     []Evidence
}

// newHarness returns a harness that follows leader a in term 1.
func newHarness(t *testing.T) *harness {
	h := &harness{Monitor: NewMonitor(), t: t}
	h.RoundTrip = 100 * time.Microsecond
	h.followLeader(1, "a")
	return h
}

// followLeader delivers one second of heartbeats, the last one at the final instant.
func (h *harness) followLeader(term event.Term, leader string) {
	h.isKernelSilent = false
	for i := range 40 {
		if i > 0 {
			h.advanceTime(raft.HeartbeatInterval)
		}
		h.ObserveVoter(h.now, leader, firstNonce)
		if h.ObserveHeartbeat(h.now, term, leader, false) {
			for range ConnectionCount {
				h.ObserveConnection(h.now, leaderProcessID)
			}
		}
	}
}

func (h *harness) advanceTime(duration time.Duration) {
	end := h.now.Add(duration)
	for h.NextDeadline() <= end {
		h.now = max(h.now, h.NextDeadline())
		if h.hasNewSegment {
			h.hasNewSegment = false
			h.ObserveAcknowledgement(h.now)
		}
		switch h.Tick(h.now) {
		case ActionProbe:
			h.probeCount++
			h.hasNewSegment = !h.isKernelSilent
		case ActionSuspect:
			h.suspicions = append(h.suspicions, h.GetEvidence(h.now))
		}
	}
	h.now = end
}

func (h *harness) cutLink(duration time.Duration) {
	h.isKernelSilent = true
	h.advanceTime(duration)
	h.isKernelSilent = false
}

func (h *harness) requireNoSuspicion() {
	h.t.Helper()
	if len(h.suspicions) > 0 {
		h.t.Fatalf("suspicions are %+v, expected none", h.suspicions)
	}
}

// requireSuspicion checks for exactly one new suspicion, within ProbeInterval after silence.
func (h *harness) requireSuspicion(reason Reason, kernel KernelState, silence time.Duration) {
	h.t.Helper()
	if len(h.suspicions) != 1 {
		h.t.Fatalf("suspicions are %+v, expected one", h.suspicions)
	}
	evidence := h.suspicions[0]
	h.suspicions = nil
	delay := time.Duration(evidence.SilenceMilliseconds)*time.Millisecond - silence
	if evidence.Reason != reason || evidence.Kernel != kernel || delay < 0 || delay > ProbeInterval {
		h.t.Fatalf("evidence is %+v, expected %s with kernel %s after %v", evidence, reason, kernel, silence)
	}
	if _, err := json.Marshal(evidence); err != nil {
		h.t.Fatal(err)
	}
}

func TestHealthyLeaderIsProbedOnlyWhenAccused(t *testing.T) {
	h := newHarness(t)
	for expectedCount, accused := range []string{"b", "a"} {
		h.ObserveSuspicionReport(h.now, accused)
		h.advanceTime(0)
		h.followLeader(1, "a")
		if h.probeCount != expectedCount {
			t.Errorf("%d probes after an accusation of %s, expected %d", h.probeCount, accused, expectedCount)
		}
	}
	h.requireNoSuspicion()
}

func TestRefusedRedialSuspectsAtOnceAndAgainAfterALateHeartbeat(t *testing.T) {
	h := newHarness(t)
	h.ObserveDisconnection()
	h.advanceTime(0)
	h.requireNoSuspicion()
	h.ObserveRefusal(h.now)
	h.advanceTime(0)
	h.requireSuspicion(ReasonProcessExited, KernelRefusing, 0)
	h.ObserveHeartbeat(h.now, 1, "a", false)
	h.advanceTime(time.Minute)
	h.requireSuspicion(ReasonProcessExited, KernelRefusing, 50*time.Millisecond)
}

func TestRedialSuspectsOnlyAnotherProcess(t *testing.T) {
	h := newHarness(t)
	for _, processID := range []uint64{leaderProcessID, leaderProcessID + 1} {
		h.requireNoSuspicion()
		h.ObserveDisconnection()
		h.ObserveConnection(h.now, processID)
		h.advanceTime(0)
	}
	h.requireSuspicion(ReasonProcessExited, KernelOtherProcess, 0)
}

func TestUnreachablePortIsNoEvidenceWhileHeartbeatsArrive(t *testing.T) {
	h := newHarness(t)
	for range 100 {
		h.ObserveHeartbeat(h.now, 2, "b", false)
		h.ObserveRefusal(h.now)
		h.ObserveSuspicionReport(h.now, "b")
		h.advanceTime(raft.HeartbeatInterval)
	}
	h.requireNoSuspicion()
}

func TestSilentKernelSuspectsOnceForEachSilence(t *testing.T) {
	h := newHarness(t)
	for range 3 {
		h.hasNewSegment = true // A keepalive from before the silence must not postpone the verdict.
		h.cutLink(time.Minute)
		h.requireSuspicion(ReasonHostSilent, KernelSilent, quietTimeout)
		h.followLeader(1, "a")
	}
}

func TestAcknowledgingKernelGetsThePauseTimeout(t *testing.T) {
	h := newHarness(t)
	for range 10 {
		h.advanceTime(toleratedPause - 90*time.Millisecond)
		h.cutLink(90 * time.Millisecond)
		h.followLeader(1, "a")
	}
	h.requireNoSuspicion()
	h.advanceTime(time.Minute)
	h.requireSuspicion(ReasonPauseExceeded, KernelAcknowledging, PauseTimeout)
}

func TestLongestDelayedAcknowledgementIsNoSilence(t *testing.T) {
	// Linux delays an acknowledgement by the round trip, but by at least 40 and at most 200 ms.
	for _, roundTrip := range []time.Duration{100 * time.Microsecond, 30 * time.Millisecond, 80 * time.Millisecond} {
		h := newHarness(t)
		h.RoundTrip = roundTrip
		h.advanceTime(h.NextDeadline().Sub(h.now))
		interval := roundTrip + max(roundTrip, 40*time.Millisecond)
		for range toleratedPause / interval {
			h.cutLink(interval)
			h.hasNewSegment = true
		}
		h.cutLink(ProbeInterval)
		h.requireNoSuspicion()
	}
}

func TestOneSilentConnectionIsNoEvidence(t *testing.T) {
	h := newHarness(t)
	h.ObserveDisconnection()
	h.ObserveDisconnection()
	h.cutLink(time.Minute)
	h.requireSuspicion(ReasonPauseExceeded, KernelUnknown, PauseTimeout)
}

func TestOwnPauseIsNoEvidence(t *testing.T) {
	for _, earlierSilence := range []time.Duration{0, 60 * time.Millisecond, 90 * time.Millisecond} {
		h := newHarness(t)
		h.cutLink(earlierSilence)
		h.now = h.now.Add(time.Minute)
		h.cutLink(10 * time.Millisecond)
		h.requireNoSuspicion()
		h.cutLink(quietTimeout)
		h.requireSuspicion(ReasonHostSilent, KernelSilent, quietTimeout)
	}
}

func TestClearedAndFormerLeadersAreNotWatched(t *testing.T) {
	h := newHarness(t)
	h.followLeader(2, "b")
	h.ClearLeader()
	h.ObserveHeartbeat(h.now, 1, "a", false)
	h.cutLink(time.Minute)
	h.requireNoSuspicion()
}

func TestTimeoutRisesAfterALiveLeaderWasDeposed(t *testing.T) {
	// The shorter silence ends when the others elect b, before this voter's own verdict.
	for _, silence := range []time.Duration{quietTimeout - 20*time.Millisecond, quietTimeout + 20*time.Millisecond} {
		h := newHarness(t)
		h.cutLink(silence)
		h.suspicions = nil
		h.followLeader(2, "b")
		h.ObserveVoter(h.now, "a", firstNonce)
		for range 10 {
			h.cutLink(toleratedPause)
			h.followLeader(2, "b")
		}
		h.requireNoSuspicion()
		h.cutLink(RaisedTimeoutDuration)
		h.requireSuspicion(ReasonHostSilent, KernelSilent, PauseTimeout)
		h.followLeader(2, "b")
		h.cutLink(toleratedPause)
		h.requireSuspicion(ReasonHostSilent, KernelSilent, quietTimeout)
	}
}

func TestDeposedLeaderRaisesItsOwnTimeout(t *testing.T) {
	h := newHarness(t)
	h.ObserveOwnDeposition(h.now)
	h.cutLink(toleratedPause)
	h.requireNoSuspicion()
}

func TestTimeoutStaysShortAfterTheDeposedLeaderRestarted(t *testing.T) {
	h := newHarness(t)
	h.cutLink(toleratedPause)
	h.requireSuspicion(ReasonHostSilent, KernelSilent, quietTimeout)
	h.followLeader(2, "b")
	h.ObserveVoter(h.now, "a", firstNonce+1)
	h.cutLink(toleratedPause)
	h.requireSuspicion(ReasonHostSilent, KernelSilent, quietTimeout)
}

func TestRaisedTimeoutCountsFromTheLastAnsweredHeartbeat(t *testing.T) {
	h := newHarness(t)
	h.ObserveOwnDeposition(h.now)
	for _, heartbeatCount := range []int{5, 40, 0} {
		h.followLeader(1, "a")
		for range heartbeatCount {
			h.advanceTime(raft.HeartbeatInterval)
			h.ObserveHeartbeat(h.now, 1, "a", true)
		}
		h.cutLink(2 * PauseTimeout)
		h.requireSuspicion(ReasonHostSilent, KernelSilent, max(quietTimeout, PauseTimeout-time.Duration(heartbeatCount)*raft.HeartbeatInterval))
	}
}

func TestTimeoutStaysShortAfterALongOutage(t *testing.T) {
	h := newHarness(t)
	h.cutLink(toleratedPause)
	h.requireSuspicion(ReasonHostSilent, KernelSilent, quietTimeout)
	for range 10 {
		h.followLeader(2, "b")
	}
	h.ObserveVoter(h.now, "a", firstNonce)
	h.cutLink(toleratedPause)
	h.requireSuspicion(ReasonHostSilent, KernelSilent, quietTimeout)
}

// No constant timeout passes: it would have to be below 175 ms and above 400 ms.
func TestTimeoutFollowsTheJitterOfHeartbeats(t *testing.T) {
	const outage = 400 * time.Millisecond
	h := newHarness(t)
	for range 100 {
		for _, interval := range []time.Duration{100 * time.Millisecond, 0, 0, 0} {
			h.advanceTime(interval)
			h.ObserveHeartbeat(h.now, 1, "a", false)
		}
	}
	h.cutLink(outage)
	h.requireNoSuspicion()
	for range 10 {
		h.followLeader(1, "a")
	}
	h.cutLink(outage)
	h.requireSuspicion(ReasonHostSilent, KernelSilent, quietTimeout)
}

func TestLeaderWithoutAMeasuredRoundTripGetsMoreTime(t *testing.T) {
	h := newHarness(t)
	h.RoundTrip = 0
	h.cutLink(time.Minute)
	h.requireSuspicion(ReasonHostSilent, KernelSilent, quietTimeout+unmeasuredRoundTrip)
}

func TestSwitchReplacesAPausedLeaderOnceInFiveMinutes(t *testing.T) {
	h := newHarness(t)
	h.ReplacesPausedLeader = true
	h.advanceTime(toleratedPause)
	h.requireSuspicion(ReasonPaused, KernelAcknowledging, 100*time.Millisecond)
	h.ObserveVoter(h.now, "a", firstNonce)
	h.followLeader(2, "b")
	h.ObserveVoter(h.now, "a", firstNonce)
	for start := h.now; h.now.Sub(start) < RaisedTimeoutDuration-2*time.Second; h.followLeader(2, "b") {
		h.advanceTime(toleratedPause)
	}
	h.requireNoSuspicion()
	for range 10 {
		h.followLeader(2, "b")
	}
	h.advanceTime(toleratedPause)
	h.requireSuspicion(ReasonPaused, KernelAcknowledging, 100*time.Millisecond)
}
