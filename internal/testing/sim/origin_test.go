package sim

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// No disk of the original records a commit that the clone lacks, and the clone has no epoch.
func TestDirectoryOfACloneBelowLevel4IsRefusedAfterAPowerCut(t *testing.T) {
	for name, prepare := range map[string]func(*script, []*vfs.Memory){
		"alone":                   func(*script, []*vfs.Memory) {},
		"beside another of those": func(s *script, clones []*vfs.Memory) { s.d.misplaceDirectory(clones[s.d.id]) },
		"beside an empty one":     func(s *script, _ []*vfs.Memory) { s.d.wipeDisk() },
		"after the rise of the clone to level 4": func(s *script, _ []*vfs.Memory) {
			s.e.eraseCloneEpoch()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScriptAtLevel(t, wire.FeatureLevel3, func(s *script) {
				clones := s.runDrill(func() {})
				s.e.misplaceDirectory(clones[s.e.id])
				prepare(s, clones)
				// A second power cut would expose incarnations that E had taken from its peers.
				for range 2 {
					s.startAll()
					s.expectNoElection()
					s.expectWaitReason(s.e, raft.WaitReasonUnprovenOrigin)
					applyToEach((*voter).cutPower, s.voters...)
				}
			})
		})
	}
}

// Only C, D and E run in the clone, so E recognizes A and B. The last commit is on A, B and the original E.
func TestDirectoryOfAnAttestedCloneBelowLevel4IsRefusedBesideAnEmptyOne(t *testing.T) {
	runScriptAtLevel(t, wire.FeatureLevel3, func(s *script) {
		s.e.kill()
		forked := s.e.buildForkedDirectory(s.e.disk.data, 1, s.a, s.b)
		s.e.start()
		s.holdMessages(raft.KindAppend, s.a, s.c, s.d)
		s.commitAppend("after-the-copy")
		applyToEach((*voter).cutPower, s.voters...)
		s.e.misplaceDirectory(forked)
		s.d.wipeDisk()
		s.filters = nil
		s.startAll()
		s.expectNoElection()
	})
}

// The log of the clone extends those of C and D, which missed the last commit, in a later term.
func TestLaggingVotersAreNoWitnessesOfACloneBelowLevel4(t *testing.T) {
	runScriptAtLevel(t, wire.FeatureLevel3, func(s *script) {
		s.e.kill()
		forked := s.e.buildForkedDirectory(s.e.disk.data, 1)
		s.e.start()
		s.allowCandidates()
		for range 2 {
			for _, v := range []*voter{s.c, s.d} {
				v.rebootHost()
				s.waitForVerification(v)
			}
		}
		s.holdMessages(raft.KindAppend, s.a, s.c, s.d)
		s.commitAppend("after-the-copy")
		applyToEach((*voter).cutPower, s.voters...)
		s.e.misplaceDirectory(forked)
		s.filters = nil
		s.allowAllCandidates()
		s.startAll()
		s.expectNoElection()
	})
}

func TestCloneBelowLevel4WithAShorterLogSupersedesNobody(t *testing.T) {
	runScriptAtLevel(t, wire.FeatureLevel3, func(s *script) {
		applyToEach((*voter).cutPower, s.voters...)
		s.e.misplaceDirectory(s.e.buildForkedDirectory(s.e.disk.data, 0))
		s.startAll()
		s.expectNoElection()
		s.expectWaitReason(s.e, raft.WaitReasonUnprovenOrigin)
		s.e.restoreOwnDirectory()
		s.e.start()
		s.waitForVerification(s.voters...)
	})
}

// electEAlone leaves E without power, and with the only batch of the highest term.
func (s *script) electEAlone() {
	s.holdMessages(raft.KindAppend, s.e, anyVoter)
	s.a.restartProcess()
	s.startElection(s.e)
	s.waitUntil("E leads", s.e.isLeading)
	s.allowCandidates()
	s.runFor(settleDelay)
	s.e.cutPower()
	s.filters = nil
}

func TestLeaderWithTheOnlyBatchOfItsTermResumesBelowLevel4(t *testing.T) {
	runScriptAtLevel(t, wire.FeatureLevel3, func(s *script) {
		s.electEAlone()
		applyToEach((*voter).cutPower, s.voters...)
		s.startAll()
		s.waitForVerification(s.voters...)
	})
}

// D takes an incarnation that E lacks, so E has neither proof.
func TestUnprovenOriginEndsWithAnAttestationAndDoesNotOccurAtLevel4(t *testing.T) {
	schedule := func(s *script) {
		s.commitAppend("records-the-earlier-commits")
		s.waitForConvergence()
		s.electEAlone()
		s.d.rebootHost()
		s.waitForVerification(s.d)
		applyToEach((*voter).cutPower, s.voters...)
		s.allowAllCandidates()
		s.startAll()
		if s.upgradeIndex == 0 {
			s.expectNoElection()
			s.expectWaitReason(s.e, raft.WaitReasonUnprovenOrigin)
			s.attestAsRequested(s.e)
		}
		s.waitForVerification(s.voters...)
	}
	t.Run("level 3", func(t *testing.T) { runScriptAtLevel(t, wire.FeatureLevel3, schedule) })
	t.Run("level 4", func(t *testing.T) { runScript(t, schedule) })
}

// No append follows the first records, so only a later one of those can prove to D and E that any has committed.
func TestFirstAssignmentsLeaveWitnessesOfALaterTerm(t *testing.T) {
	runScriptFromEmptyDisks(t, func(s *script) {
		s.interceptAssignment = func(raft.Assignment) bool { return true }
		s.startAll()
		s.electLeader(s.a)
		s.commitAppend("initial")
		s.runFor(time.Second) // Every voter answers its invitation, so the leader could propose all records at once.
		s.interceptAssignment, s.a.assigner = nil, assigner{}
		s.waitUntil("every slot has a record", func() bool { return len(s.checker.listAssignments(s.checker.getCommit().Index)) == s.voterCount })
		s.waitForConvergence()
		s.c.saveDiskImage()
		s.c.rebootHost()
		s.waitForVerification(s.c)
		applyToEach((*voter).kill, s.d, s.e)
		s.d.state.machine, s.e.state.machine = nil, nil // They have no snapshot of the state.
		s.a.restartProcess()
		s.electLeader(s.b)
		s.commitAppend("in-a-later-term")
		applyToEach((*voter).cutPower, s.voters...)
		s.c.rollBackDisk()
		s.startAll()
		s.waitForVerification(s.voters...)
	})
}

// connectWithVersion3 gives the connections of E only the kinds and fields of wire.Version3.
func (s *script) connectWithVersion3() {
	s.holdMatching(func(sent envelope) bool {
		if sent.sender != s.e && sent.receiver != s.e {
			return false
		}
		if sent.Kind.GetMinVersion() > wire.Version3 {
			return true
		}
		var encoder wire.Encoder
		sent.Encode(&encoder, wire.Version3)
		decoded, err := raft.DecodeMessage(encoder.Buffer, wire.Version3)
		s.checker.requireSuccess(err)
		decoded.Batches = sent.Batches
		*sent.Message = decoded
		return false
	})
}

func TestPeersWithWireVersion3ProveTheOriginOfOnlyAnIntactDirectory(t *testing.T) {
	runScriptAtLevel(t, wire.FeatureLevel3, func(s *script) {
		s.e.misplaceDirectory(s.runDrill(func() {})[s.e.id])
		s.connectWithVersion3()
		s.startAll()
		s.expectNoElection()
		s.expectWaitReason(s.e, raft.WaitReasonUnprovenOrigin)
		s.e.restoreOwnDirectory()
		s.e.start()
		s.waitForVerification(s.voters...)
	})
}
