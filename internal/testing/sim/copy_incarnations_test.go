package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// The progress check is expected to fail here while hang-470 is open.
func TestIntactVoterThatStoredACopysIncarnationsIsRefuted(t *testing.T) {
	runScript(t, func(s *script) {
		// A has an uncommitted batch of term 1, and only B, C and D reach term 2.
		s.c.saveDiskImage()
		s.e.cutPower()
		s.partitionVoters(s.a)
		s.proposeAppend(s.a, "uncommitted")
		s.runFor(settleDelay)
		s.a.cutPower()
		s.electLeader(s.b)
		s.commitAppend("in-term-2")

		// B answers a fence, and then stores the vector of a copy that ran without it.
		applyToEach((*voter).cutPower, s.voters...)
		s.network.healCuts()
		s.holdMessages(raft.KindFenceReply, anyVoter, anyVoter)
		applyToEach((*voter).start, s.voters...)
		s.runFor(10 * settleDelay)
		s.c.kill()
		s.c.misplaceDirectory(s.c.buildForkedDirectory(s.c.disk.data, 1, s.b))
		s.c.start()
		s.waitUntil("B stores the copy's incarnation of E", func() bool {
			return strings.HasPrefix(s.b.disk.state.Vector[s.e.id].Address, copyAddressPrefix)
		})

		applyToEach((*voter).cutPower, s.voters...)
		s.c.restoreOwnDirectory()
		currentDirectory := s.c.disk.data
		s.c.rollBackDisk()
		s.filters = nil
		applyToEach((*voter).start, s.voters...)
		err := s.runChecked(s.requireProgress)
		s.expectTrue(isExpectedFailure(err) && strings.Contains(err.Error(), refutedCopyIncarnationsBug),
			fmt.Sprintf("the progress check reports the %s, not: %v", refutedCopyIncarnationsBug, err))

		// The cluster resumes only because the rollback is undone.
		s.c.replaceDisk(currentDirectory)
		applyToEach((*voter).rebootHost, s.voters...)
	})
}
