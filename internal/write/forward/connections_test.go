package forward

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/problem"
)

func TestSilentKernelIsRedialedAndOnlyVoterThatHearsLeaderIsUsed(t *testing.T) {
	for _, isLeaderSilent := range []bool{false, true} {
		h := newConnectedHarness(t)
		view := makeView(1, "a")
		view.IsLeaderSilent = isLeaderSilent
		h.pingAnswers, h.silentKernel = map[string]Announcement{"b": view, "c": view}, "a"
		h.submitAppends("x")
		h.requireSends("a", "x")
		h.advanceTime(busyPingDelay + 2*probeInterval)
		if !slices.Equal(h.redials, []string{"a"}) {
			t.Fatalf("redials are %v, expected only a", h.redials)
		}
		if isLeaderSilent {
			h.connectVoter("a", makeView(1, "a"))
			h.requireSends("a", "x")
		} else {
			h.requireSends("b", "x")
		}
	}
}

func TestConnectionThatStallsLaterInAPartitionDoesNotDelayRefusals(t *testing.T) {
	h := newConnectedHarness(t)
	h.advanceTime(AnnouncementInterval)
	h.announceView("b", makeView(1, "a"))
	clear(h.pingAnswers)
	h.silentKernel = "a" // The others stall only at stallTimeout, and b is the route until then.
	h.advanceTime(NoQuorumTimeout - AnnouncementInterval - 1)
	h.submitAppends("held")
	h.requirePending("held")
	h.advanceTime(1)
	h.submitAppends("refused")
	h.requireResult("refused", problem.NoQuorum)
}

func TestSenderToBusyLeaderPingsOnceForEachAnnouncement(t *testing.T) {
	h := newConnectedHarness(t)
	view := makeView(1, "a")
	view.IsBusy = true
	h.announceView("a", view)
	h.submitAppends("x")
	h.announceView("a", view)
	if !slices.Equal(h.pings, voterNames) {
		t.Errorf("pinged %v, expected each voter once", h.pings)
	}
}
