package slowleader

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// runUntilPreferredTransfer returns the successor that the leader chooses within duration, and when.
func (h *harness) runUntilPreferredTransfer(duration time.Duration, canSucceed func(raft.VoterID) bool) (raft.VoterID, time.Duration) {
	for start := h.now; h.now.Sub(start) < duration; {
		h.runUntilDecision(ProbeInterval)
		if successor := h.policies[0].DecidePreferredTransfer(canSucceed); successor != raft.NoVoter {
			return successor, h.now.Sub(start)
		}
	}
	return raft.NoVoter, duration
}

func admitAll(raft.VoterID) bool { return true }

func TestLeaderTransfersToTheMostPreferredFitVoter(t *testing.T) {
	delayFourth := func(probe *Probe) time.Duration {
		if probe.From == 4 {
			return 50 * time.Millisecond
		}
		return 0
	}
	for name, test := range map[string]struct {
		preferences Preferences
		getDelay    func(*Probe) time.Duration
		canSucceed  func(raft.VoterID) bool
		expected    raft.VoterID
	}{
		"no preference":       {Preferences{}, delayLeaderTo(), admitAll, raft.NoVoter},
		"equal preference":    {Preferences{2, 2, 1, 1, 0}, delayLeaderTo(), admitAll, raft.NoVoter},
		"best":                {Preferences{0, 1, 1, 2, 0}, delayLeaderTo(), admitAll, 3},
		"best cannot succeed": {Preferences{0, 1, 1, 2, 0}, delayLeaderTo(), func(id raft.VoterID) bool { return id != 3 }, 1},
		"distant":             {Preferences{0, 0, 0, 0, 1}, delayFourth, admitAll, 4},
	} {
		h := newHarness(5, test.getDelay)
		h.policies[0].SetPreferences(test.preferences)
		successor, delay := h.runUntilPreferredTransfer(20*time.Second, test.canSucceed)
		if successor != test.expected || delay < minPreferredDuration {
			t.Errorf("%s: the successor is %d after %v, expected %d after at least %v", name, successor, delay, test.expected, minPreferredDuration)
		}
	}
}

func TestPreferredTransferWaitsForTheHoldDownAndBacksOff(t *testing.T) {
	h := newHarness(3, delayLeaderTo())
	h.policies[0].SetPreferences(Preferences{0, 1, 0})
	h.policies[0].StartHoldDown(1)
	_, firstDelay := h.runUntilPreferredTransfer(2*HoldDownDuration, admitAll)
	successor, secondDelay := h.runUntilPreferredTransfer(time.Minute, admitAll)
	if successor != 1 || firstDelay < HoldDownDuration || secondDelay < minPreferredDuration+returnBackoff.Min {
		t.Errorf("the attempts came after %v and a further %v, and the second chose %d", firstDelay, secondDelay, successor)
	}
}

func TestDistantLeaderYieldsOnlyToAnEquallyPreferredVoter(t *testing.T) {
	for preferences, expectsTransfer := range map[Preferences]bool{{1, 0, 0, 0, 0}: false, {1, 0, 1, 0, 0}: true} {
		h := newHarness(5, delayLeaderTo(1, 2, 3, 4))
		h.policies[0].SetPreferences(preferences)
		if decision := h.runUntilDecision(10 * time.Second); (decision.Cause != "") != expectsTransfer || expectsTransfer && decision.Alternative != 2 {
			t.Errorf("with the preferences %v the decision is %+v", preferences, decision)
		}
	}
}
