package sim

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// fenceOnAttestation gives each of A, B and C an attested epoch of its own, because no report comes from a verified voter.
// It returns the directory that C had before that.
func (s *script) fenceOnAttestation() (earlierImage *vfs.Memory) {
	attested := []*voter{s.a, s.b, s.c}
	applyToEach((*voter).cutPower, s.voters...)
	reports := s.holdMessages(raft.KindFenceReply, anyVoter, attested...)
	applyToEach((*voter).start, attested...)
	s.runFor(raft.PauseTimeout)
	s.attestAsRequested(attested...)
	s.waitUntil("each fence has two current reports", func() bool {
		links := map[[2]*voter]bool{}
		for _, sent := range reports.collected {
			if !slices.ContainsFunc(attested, func(v *voter) bool { return sent.Vector[v.id].Number == 1 }) {
				links[[2]*voter{sent.sender, sent.receiver}] = true
			}
		}
		return len(links) == 6
	})
	earlierImage = s.c.disk.data.Clone()
	reports.stopCollecting()
	s.deliverMessages(reports)
	s.waitForVerification(attested...)
	return earlierImage
}

// dropEpochOfC returns the directory of C, whose attested epoch no peer lists afterwards, because only A and B did at the next cold start.
// C runs with substitute in that cold start. Its peers end verified, and without a leader.
func (s *script) dropEpochOfC(substitute *vfs.Memory) (directory *vfs.Memory) {
	applyToEach((*voter).cutPower, s.voters...)
	s.runFor(settleDelay)
	directory, epoch := s.c.disk.data.Clone(), s.c.disk.state.Epochs.Current
	isListedByA := func() bool { return slices.Contains(s.a.disk.state.Epochs.Known[:], epoch|1) }
	s.expectTrue(isAttestedEpoch(epoch) && isListedByA(), "A lists the attested epoch of C")

	s.c.replaceDisk(substitute)
	s.allowCandidates()
	s.startAll()
	s.waitForVerification(s.a, s.b, s.d, s.e)
	s.runFor(settleDelay)
	s.expectTrue(!isListedByA(), "A has dropped that epoch")
	return directory
}

// dropAttestedEpoch is dropEpochOfC after a commit. C has recovered from an earlier image.
func (s *script) dropAttestedEpoch() (directory *vfs.Memory) {
	earlierImage := s.fenceOnAttestation()
	s.commitAppend("attested")
	directory = s.dropEpochOfC(earlierImage)
	s.waitForVerification(s.c)
	return directory
}

// restartAllWithDirectoryOfC follows a power cut, so that no voter is trusted.
func (s *script) restartAllWithDirectoryOfC(directory *vfs.Memory) {
	applyToEach((*voter).cutPower, s.voters...)
	s.c.replaceDisk(directory)
	s.allowAllCandidates()
	s.startAll()
}

var wipesBesideC = map[string]func(*script) []*voter{
	"no wipe":  func(*script) []*voter { return nil },
	"one wipe": func(s *script) []*voter { return []*voter{s.e} },
}

// This is hang-1901.
func TestImageWithADroppedEpochRecoversAfterAPowerCut(t *testing.T) {
	for name, listWipedVoters := range wipesBesideC {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				directory := s.dropAttestedEpoch()
				s.allowAllCandidates()
				s.commitAppends("later", 3)
				s.waitForConvergence()
				applyToEach((*voter).wipeDisk, listWipedVoters(s)...)
				s.restartAllWithDirectoryOfC(directory)
				s.waitForVerification(s.voters...)
				s.commitAppend("next")
			})
		})
	}
}

// This shows hang-2260, which is open: expectNoElection fails once it is fixed.
// The slot of C has not been verified since the image, and no peer's disk shows that the last batch of C is committed.
func TestImageThatMissedAColdStartStallsAllVotersUntilItIsEmptied(t *testing.T) {
	for name, listWipedVoters := range wipesBesideC {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.fenceOnAttestation()
				s.commitAppend("attested")
				directory := s.dropEpochOfC(vfs.NewMemory())
				applyToEach((*voter).wipeDisk, listWipedVoters(s)...)
				s.restartAllWithDirectoryOfC(directory)
				s.expectNoElection()
				s.expectWaitReason(s.c, raft.WaitReasonClonedDirectory)
				s.c.restartWiped()
				s.waitForVerification(s.voters...)
				s.commitAppend("next")
			})
		})
	}
}

// No peer's disk shows that the last batch of C is committed, so that batch may be a clone's.
func TestImageWithADroppedEpochAndAnUnprovenCommitWaitsUntilItIsEmptied(t *testing.T) {
	runScript(t, func(s *script) {
		s.restartAllWithDirectoryOfC(s.dropAttestedEpoch())
		s.expectNoElection()
		s.expectWaitReason(s.c, raft.WaitReasonClonedDirectory)
		s.c.restartWiped()
		s.waitForVerification(s.voters...)
		s.commitAppend("next")
	})
}

// No peer has the last batch of C, so that batch may be a clone's.
func TestImageWithADroppedEpochAndAnUnprovenBatchWaitsUntilItIsEmptied(t *testing.T) {
	runScript(t, func(s *script) {
		s.allowCandidates()
		earlierImage := s.fenceOnAttestation()
		s.electLeader(s.c)
		s.commitAppend("attested")
		s.holdMessages(raft.KindAppend, s.c, anyVoter)
		s.submitAppend(s.gateways[0], "only-on-c", "")
		s.runFor(settleDelay)
		s.filters = nil
		s.restartAllWithDirectoryOfC(s.dropEpochOfC(earlierImage))
		s.expectNoElection()
		s.expectWaitReason(s.c, raft.WaitReasonClonedDirectory)
		s.expectWaitReason(s.a, raft.WaitReasonUnknownAttestation, s.c)
		s.c.restartWiped()
		s.waitForVerification(s.voters...)
		s.commitAppend("next")
	})
}

// A and B are intact, and lag behind the three peers that deny their epochs. As lost disks, they would stop the cluster once C is emptied.
func TestDeniedDirectoryKeepsItsEpochUnlessItsSlotWasVerifiedLater(t *testing.T) {
	runScript(t, func(s *script) {
		applyToEach((*voter).kill, s.a, s.b)
		s.commitAppends("without-a-and-b", 3)
		applyToEach((*voter).cutPower, s.voters...)
		s.c.saveDiskImage()
		s.allowCandidates()
		s.a.disk.isCatchUpStalled, s.b.disk.isCatchUpStalled = true, true
		s.holdMessages(raft.KindCopyReply, anyVoter, s.a, s.b)
		applyToEach((*voter).start, s.a, s.b, s.c)
		s.runFor(raft.PauseTimeout)
		s.attestAsRequested(s.a, s.b, s.c)
		s.waitUntil("A and B have attested epochs", func() bool {
			return isAttestedEpoch(s.a.disk.state.Epochs.Current) && isAttestedEpoch(s.b.disk.state.Epochs.Current)
		})
		s.runFor(settleDelay)
		applyToEach((*voter).cutPower, s.voters...)
		s.runFor(settleDelay)
		s.c.rollBackDisk()
		s.filters, s.a.disk.isCatchUpStalled, s.b.disk.isCatchUpStalled = nil, false, false
		s.allowAllCandidates()
		s.startAll()
		s.expectNoElection()
		s.expectWaitReason(s.a, raft.WaitReasonClonedDirectory)
		s.c.restartWiped()
		s.waitForVerification(s.voters...)
	})
}
