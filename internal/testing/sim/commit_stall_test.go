package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/write/forward"
)

// stallDetectionDelay is enough for every member to learn of a stall that began with a voter's death.
const stallDetectionDelay = raft.PauseTimeout + raft.CommitStallTimeout + 5*settleDelay

func setDisksStalled(isStalled bool, voters ...*voter) {
	applyToEach(func(v *voter) { v.disk.isStalled = isStalled }, voters...)
}

func setCatchUpStalled(isStalled bool, voters ...*voter) {
	applyToEach(func(v *voter) { v.disk.isCatchUpStalled = isStalled }, voters...)
}

func makeBlockers(cause raft.BlockerCause, voters ...*voter) (blockers []raft.CommitBlocker) {
	for _, v := range voters {
		blockers = append(blockers, raft.CommitBlocker{Voter: v.id, Cause: cause})
	}
	return blockers
}

// makeLagging leaves voters answering heartbeats, too far behind for the leader to serve them.
func (s *script) makeLagging(voters ...*voter) {
	applyToEach((*voter).kill, voters...)
	s.commitAppends("missed", 300)
	setCatchUpStalled(true, voters...)
	for _, v := range voters {
		v.start()
		s.waitUntil(v.name+" is told to catch up", func() bool { return v.summary.CatchUp == raft.CatchUpPaced })
	}
}

func (s *script) expectBlockers(leader *voter, expected ...[]raft.CommitBlocker) {
	s.t.Helper()
	blockers := leader.replica.ListCommitBlockers()
	s.expectTrue(slices.Equal(blockers, slices.Concat(expected...)), fmt.Sprintf("the blockers are %v, not %v", expected, blockers))
	for _, v := range s.voters {
		s.expectTrue(!v.isRunning || v.summary.IsCommitStalled == (len(expected) > 0), v.name+" shares the leader's IsCommitStalled")
	}
}

// expectStallService expects prompt answers: code to a new append, and success to a duplicate and a read.
func (s *script) expectStallService(code problem.Code) {
	s.t.Helper()
	gateway, isConfirmed := s.gateways[0], false
	refused, duplicate := s.submitAppend(gateway, "refused", ""), s.submitAppend(gateway, "initial", "")
	gateway.submitOperation(forward.Operation{Kind: forward.KindConfirmCommit}, appendTimeout, func(outcome forward.Outcome) { isConfirmed = outcome.Problem == nil })
	s.runFor(5 * settleDelay)
	s.expectTrue(refused.hasCode(code), fmt.Sprintf("a new append gets %s, not %v", code, refused.Problem))
	s.expectTrue(duplicate.Receipt.Duplicate, "a duplicate is acknowledged")
	s.expectTrue(isConfirmed, "a leader read is confirmed")
	s.expectTrue(gateway.forwarder.GetLeadership().IsCommitStalled, "the gateway reports the stall")
}

func (s *script) expectStallEnd() {
	s.t.Helper()
	s.waitUntil("the stall ends", func() bool { return !s.a.summary.IsCommitStalled && !s.a.summary.IsStorageExhausted })
	s.commitAppend("after-stall")
	s.runFor(5 * settleDelay)
	s.expectBlockers(s.a)
	s.expectTerm(1)
}

func TestLaggingVotersDoNotCountAsAQuorum(t *testing.T) {
	for _, isIdle := range []bool{false, true} {
		t.Run(fmt.Sprint("isIdle=", isIdle), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.makeLagging(s.d, s.e)
				if s.c.kill(); !isIdle {
					s.proposeAppend(s.a, "uncommitted")
				}
				s.runFor(stallDetectionDelay)
				s.expectBlockers(s.a, makeBlockers(raft.BlockerUnreachable, s.c), makeBlockers(raft.BlockerCatchingUp, s.d, s.e))
				s.expectStallService(problem.NoQuorum)
				s.expectTrue(s.d.summary.CatchUp == raft.CatchUpUrgent, "the catch-up of D stays urgent")
				setCatchUpStalled(false, s.d, s.e)
				s.expectStallEnd()
			})
		})
	}
}

func TestStalledDisksDoNotCountAsAQuorum(t *testing.T) {
	runScript(t, func(s *script) {
		setDisksStalled(true, s.a, s.d, s.e)
		s.proposeAppend(s.a, "uncommitted")
		s.runFor(stallDetectionDelay)
		s.expectBlockers(s.a, makeBlockers(raft.BlockerDiskStalled, s.a, s.d, s.e))
		s.expectStallService(problem.NoQuorum)
		retry := s.waitForOutcome(s.submitAppend(s.gateways[0], "uncommitted", ""))
		s.expectTrue(retry.hasCode(problem.OutcomeUnknown), "the retry of an ordered append is not refused")
		setDisksStalled(false, s.a, s.d, s.e)
		s.expectStallEnd()
	})
}

func TestStallOnFullDisksIsRefusedAsStorageFull(t *testing.T) {
	runScript(t, func(s *script) {
		s.makeLagging(s.d, s.e)
		applyToEach(func(v *voter) { v.disk.data.SetCapacity(0) }, s.d, s.e)
		s.c.kill()
		s.runFor(stallDetectionDelay)
		s.expectBlockers(s.a, makeBlockers(raft.BlockerUnreachable, s.c), makeBlockers(raft.BlockerDiskFull, s.d, s.e))
		s.expectStallService(problem.StorageFull)
		applyToEach(func(v *voter) { v.disk.data.SetCapacity(-1) }, s.d, s.e)
		setCatchUpStalled(false, s.d, s.e)
		s.expectStallEnd()
	})
}

func TestLeaderReportsAStallOfItsFirstBatch(t *testing.T) {
	runScript(t, func(s *script) {
		s.makeLagging(s.d, s.e)
		s.a.kill()
		s.startElection(s.b)
		s.waitUntil("B leads", s.b.isLeading)
		s.runFor(stallDetectionDelay)
		s.expectBlockers(s.b, makeBlockers(raft.BlockerUnreachable, s.a), makeBlockers(raft.BlockerCatchingUp, s.d, s.e))
		s.allowAllCandidates()
		s.expectNoElection()
	})
}

func TestShortStallsRefuseNoAppend(t *testing.T) {
	for name, stallCommits := range map[string]func(s *script, runFor func(time.Duration)){
		"repeated fsync stalls": func(s *script, runFor func(time.Duration)) {
			for range 5 {
				setDisksStalled(true, s.voters...)
				runFor(900 * time.Millisecond)
				setDisksStalled(false, s.voters...)
				runFor(100 * time.Millisecond)
			}
		},
		"catch-up": func(s *script, runFor func(time.Duration)) {
			s.makeLagging(s.d, s.e)
			s.c.kill()
			runFor(1500 * time.Millisecond)
			setCatchUpStalled(false, s.d, s.e)
		},
		"idle period": func(s *script, runFor func(time.Duration)) {
			s.runFor(2 * raft.CommitStallTimeout)
			runFor(100 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				const appendInterval = 100 * time.Millisecond
				var calls []*appendCall
				stallCommits(s, func(duration time.Duration) {
					for range duration / appendInterval {
						calls = append(calls, s.submitAppend(s.gateways[0], fmt.Sprint("delayed-", len(calls)), ""))
						s.runFor(appendInterval)
					}
				})
				for _, call := range calls {
					s.waitForOutcome(call)
					s.expectTrue(call.Problem == nil, fmt.Sprintf("the append is acknowledged, and does not get %v", call.Problem))
				}
				s.expectTerm(1)
			})
		})
	}
}

func TestOwnPauseDoesNotCountTowardsAStall(t *testing.T) {
	runScript(t, func(s *script) {
		setDisksStalled(true, s.c, s.d, s.e)
		s.proposeAppend(s.a, "uncommitted")
		applyToEach((*voter).pause, s.voters...)
		s.runFor(2 * raft.CommitStallTimeout)
		applyToEach((*voter).resume, s.voters...)
		s.runFor(5 * settleDelay)
		s.expectBlockers(s.a)
		s.expectTerm(1)
	})
}
