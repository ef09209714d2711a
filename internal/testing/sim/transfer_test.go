package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

func TestLeaderWithStalledDiskCommitsAndLaterTransfers(t *testing.T) {
	runScript(t, func(s *script) {
		s.a.disk.isStalled = true
		s.commitAppend("during-stall")
		s.runFor(2 * time.Second)
		s.expectTrue(s.a.isLeading() && !s.a.storesEvent("during-stall"), "A leads, and committed on the other disks")
		expectTransfer(s)
	})
}

func TestLeaderWithStalledDiskTransfersWhenOnlySomeVotersCanLead(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.kill()
		s.makeIneligible(s.b)
		s.a.disk.isStalled = true
		s.commitAppend("during-stall")
		expectTransfer(s)
	})
}

func TestLeaderThatStaysUnfitTransfers(t *testing.T) {
	runScript(t, func(s *script) {
		s.makeIneligible(s.a)
		s.runFor(2 * time.Second)
		s.expectTrue(s.a.isLeading(), "A leads while a repair may still be quick")
		expectTransfer(s)
	})
}

func TestLeaderThatIsRepairedQuicklyStays(t *testing.T) {
	runScript(t, func(s *script) {
		s.makeIneligible(s.a)
		s.runFor(2 * time.Second)
		s.a.disk.isRepairStalled = false
		s.expectNoElection()
	})
}

func expectTransfer(s *script) {
	s.waitUntil("A resigns", func() bool { return !s.a.isLeading() })
	resignedAt := s.now
	s.waitForLeader()
	s.expectTrue(s.now.Sub(resignedAt) < settleDelay, "the successor waits for no timeout")
	s.commitAppend("next")
	s.expectTerm(2)
}

// https://github.com/hashicorp/raft/issues/503
func TestAppendsContinueWhileDiskOfLeaderHangs(t *testing.T) {
	runScript(t, func(s *script) {
		s.a.disk.isStalled = true
		for number := range 200 {
			start := s.now
			s.commitAppend(fmt.Sprint("event-", number))
			s.expectTrue(s.now.Sub(start) < 100*time.Millisecond, "no append waits for an election timeout")
			s.runFor(50 * time.Millisecond)
		}
		s.expectTerm(2)
	})
}

func TestLostResignationIsRepeated(t *testing.T) {
	runScript(t, func(s *script) {
		resignations := s.holdMessages(raft.KindResign, s.a, anyVoter)
		s.a.applyReplicaInput(func(now clock.Instant) { s.a.replica.StartTransfer(now, raft.NoVoter) })
		s.waitUntil("A resigns", func() bool { return !s.a.isLeading() })
		resignations.stopCollecting()
		resignedAt := s.now
		s.waitForLeader()
		s.expectTrue(s.now.Sub(resignedAt) < raft.PauseTimeout/2, "the election does not wait for the pause timeout")
	})
}

func (s *script) startTransferTo(successor *voter) {
	s.a.applyReplicaInput(func(now clock.Instant) {
		s.expectTrue(s.a.replica.StartTransfer(now, successor.id), "the transfer starts")
	})
}

func TestNamedSuccessorIsElected(t *testing.T) {
	runScript(t, func(s *script) {
		s.startTransferTo(s.e)
		s.waitUntil("A resigns", func() bool { return !s.a.isLeading() })
		s.expectTrue(s.waitForLeader() == s.e, "E leads")
		s.commitAppend("after-transfer")
	})
}

func TestNamedSuccessorThatJustDiedCausesNoElection(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.kill()
		s.startTransferTo(s.e)
		s.runFor(2 * raft.TransferTimeout)
		s.expectTrue(s.a.isLeading(), "A still leads")
		s.commitAppend("after-timeout")
	})
}
