package sim

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/detect/slowleader"
)

func (s *script) setPreferences(preferences slowleader.Preferences) {
	s.network.isOrdered = true
	s.allowAllCandidates()
	for _, v := range s.voters {
		v.node.Policy.SetPreferences(preferences)
	}
}

func (v *voter) setDistance(roundTrip time.Duration) {
	v.egress.delay, v.ingress.delay = roundTrip/2, roundTrip/2
}

func TestLeadershipReachesADistantPreferredVoterInOneElection(t *testing.T) {
	for _, roundTrip := range []time.Duration{40 * time.Millisecond, 100 * time.Millisecond, 150 * time.Millisecond} {
		runScript(t, func(s *script) {
			s.setPreferences(slowleader.Preferences{0, 0, 0, 0, 1})
			s.e.setDistance(roundTrip)
			s.runFor(15 * time.Second)
			s.expectTrue(s.e.isLeading(), "E leads")
			s.expectTerm(2)
		})
	}
}

func TestTransferOfADistantLeaderIsNoNeedlessElection(t *testing.T) {
	runScript(t, func(s *script) {
		s.setPreferences(slowleader.Preferences{1, 1})
		s.a.setDistance(100 * time.Millisecond)
		s.b.setDistance(120 * time.Millisecond)
		s.runFor(3 * time.Second)
		s.startTransferTo(s.b)
		s.runFor(3 * time.Second)
		s.expectTrue(s.b.isLeading(), "B leads")
		for _, v := range s.voters {
			s.expectTrue(v.node.Policy.GetHoldDown() == 0, v.name+" has no hold-down")
		}
	})
}

func TestPreferredLeaderLeavesOnlyForMoreDelayThanADistance(t *testing.T) {
	runScript(t, func(s *script) {
		s.setPreferences(slowleader.Preferences{1, 1})
		s.a.setDistance(100 * time.Millisecond)
		s.b.setDistance(100 * time.Millisecond)
		s.runFor(5 * time.Second)
		s.expectTerm(1)
		for roundTrip := 100 * time.Millisecond; roundTrip <= 450*time.Millisecond; roundTrip += 10 * time.Millisecond {
			s.a.setDistance(roundTrip)
			s.b.setDistance(roundTrip)
			s.runFor(50 * time.Millisecond)
		}
		s.runFor(5 * time.Second)
		s.expectTrue(!s.a.isLeading() && !s.b.isLeading(), "leadership has left the preferred zone")
		s.b.setDistance(0)
		s.runFor(10 * time.Second)
		s.expectTrue(!s.b.isLeading(), "the hold-down applies to the whole zone")
	})
}

func TestHoldDownExemptsAMorePreferredVoter(t *testing.T) {
	runScript(t, func(s *script) {
		s.setPreferences(slowleader.Preferences{0, 0, 0, 0, 1})
		s.partitionVoters(s.e)
		s.a.egress.linkConditions = lateLink
		s.waitUntil("A has transferred", func() bool { return !s.a.isLeading() })
		s.a.egress = link{}
		s.runFor(time.Second) // After an outage of less than 2 s, E would take the election for needless.
		s.network.healCuts()
		s.runFor(8 * time.Second)
		s.expectTrue(s.e.isLeading() && s.e.node.Policy.GetHoldDown() > 0, "E leads during the hold-down")
		s.pauseOnce(s.e, toleratedPause)
		s.expectTrue(s.e.isLeading(), "one pause causes no election")
		s.pauseOnce(s.e, 700*time.Millisecond)
		s.runFor(20 * time.Second)
		s.expectTrue(!s.e.isLeading(), "E has left, and does not return")
		s.expectTerm(4)
	})
}

func TestUnstablePreferredVoterReturnsAfterABackoff(t *testing.T) {
	runScript(t, func(s *script) {
		s.setPreferences(slowleader.Preferences{1})
		for range 4 {
			s.partitionVoters(s.a)
			s.runFor(3 * time.Second)
			s.network.healCuts()
			s.runFor(9 * time.Second)
		}
		s.expectTerm(4)
		s.runFor(10 * time.Second)
		s.expectTrue(s.a.isLeading(), "A leads once it is stable")
		for range 2 {
			s.a.applyReplicaInput(func(now clock.Instant) { s.a.replica.StartTransfer(now, s.b.id) })
			s.runFor(17 * time.Second)
			s.expectTrue(s.a.isLeading(), "a transfer does not raise the backoff")
		}
	})
}

func TestPreferredVoterThatReachesOnlyTheLeaderCausesNoElection(t *testing.T) {
	runScript(t, func(s *script) {
		s.setPreferences(slowleader.Preferences{0, 0, 0, 0, 1})
		for _, v := range []*voter{s.b, s.c, s.d} {
			s.network.links[v.index][s.e.index].delay, s.network.links[s.e.index][v.index].delay = time.Hour, time.Hour
		}
		s.runFor(15 * time.Second)
		s.expectTerm(1)
	})
}
