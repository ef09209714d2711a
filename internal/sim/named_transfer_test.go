package sim

import (
	"testing"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/raft"
)

func (s *script) startTransferTo(successor *voter) {
	s.a.step(func(now clock.Instant) {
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
