package sim

import (
	"testing"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// removeCommittedPrefix commits appends until voters have removed every batch that is committed now.
func (s *script) removeCommittedPrefix(voters ...*voter) {
	s.archive.isEnabled = true
	commitIndex := s.checker.getCommit().Index
	s.commitAppends("filler", 150)
	for _, v := range voters {
		s.waitUntil(v.name+" removes the prefix", func() bool { return v.disk.store.Log().Base().Index >= commitIndex })
	}
}

func TestWipedVotersStartFromCheckpointsWhileTheArchiveIsDown(t *testing.T) {
	runScript(t, func(s *script) {
		s.removeCommittedPrefix(s.voters...)
		s.archive.isDown = true
		applyToEach((*voter).restartWiped, s.d, s.e)
		s.waitForVerification(s.d, s.e)
		s.expectTrue(s.archive.checkpointCount >= 2, "both voters copied a checkpoint")
		applyToEach((*voter).kill, s.a, s.b)
		s.electLeader(s.e)
		s.expectTrue(s.commitAppend("initial").Duplicate, "an archived request ID is a duplicate")
	})
}

func TestCheckpointDoesNotVerifyAWipedVoter(t *testing.T) {
	runScriptWithEachLoss(t, func(s *script) {
		s.removeCommittedPrefix(s.voters...)
		s.holdMessages(raft.KindAppend, s.a, s.d, s.e)
		s.commitAppend("on-three-disks")
		checkpointCount := s.archive.checkpointCount
		s.archive.isDown = true
		s.restartWithLoss(s.c)
		s.waitUntil("C has a checkpoint", func() bool { return s.archive.checkpointCount > checkpointCount })
		s.partitionVoters(s.c, s.d, s.e)
		s.expectNoElection()
	})
}

func TestCheckpointReplacesAFormerLeadersUncommittedBatches(t *testing.T) {
	runScript(t, func(s *script) {
		s.partitionVoters(s.a)
		s.proposeAppends(s.a, "never-committed", 45)
		s.electLeader(s.b)
		s.removeCommittedPrefix(s.b)
		copied, err := s.b.readCheckpoint()
		s.checker.requireSuccess(err)
		// A checkpoint's files cover any earlier base. This one has the index of A's last batch.
		copied.Base = s.checker.log[len(s.a.disk.checksums)-1].LogPosition()
		s.a.installCheckpoint(copied, neverInterrupted, 0)
		s.waitForVerification(s.a)
		s.expectTrue(s.a.disk.store.Log().Base() == copied.Base, "the log of A starts at the checkpoint")
	})
}

func TestCheckpointKeepsAcknowledgedBatchesAfterItsBase(t *testing.T) {
	runScript(t, func(s *script) {
		s.removeCommittedPrefix(s.voters...)
		s.partitionVoters(s.d, s.e)
		// C stores and acknowledges two batches, and receives no commit index that covers either.
		replies := s.holdMatching(func(sent envelope) bool { return sent.sender == s.c && sent.receiver == s.a })
		s.proposeAppends(s.a, "on-three-disks", 2)
		s.holdMatching(func(sent envelope) bool { return sent.receiver == s.c })
		s.deliverMessages(replies)
		s.expectTrue(s.isCommitted("on-three-disks-1") && s.c.summary.CatchUp == raft.CatchUpNone, "both batches commit")
		s.a.intake.index.SealTable()
		s.runFor(10 * backgroundInterval)
		copied, err := s.a.readCheckpoint()
		s.checker.requireSuccess(err)
		copied.Base = s.checker.log[len(s.checker.log)-2].LogPosition()
		s.c.installCheckpoint(copied, neverInterrupted, 0)
		s.waitForVerification(s.c)
	})
}

func TestAttestationOutlastsTheInstallationOfACheckpoint(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.kill()
		s.removeCommittedPrefix(s.a, s.b)
		s.archive.isDown = true
		applyToEach((*voter).cutPower, s.voters...)
		applyToEach((*voter).start, s.a, s.b, s.e)
		s.expectNoElection()
		s.attestAsRequested(s.a, s.b, s.e)
		s.waitForVerification(s.e)
		s.expectTrue(s.archive.checkpointCount > 0, "E copied a checkpoint")
		s.commitAppend("next")
	})
}
