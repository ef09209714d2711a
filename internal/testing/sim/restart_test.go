package sim

import (
	"path"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

func TestKillThreeAndRestartOneResumes(t *testing.T) {
	runScript(t, func(s *script) {
		applyToEach((*voter).kill, s.a, s.b, s.c)
		s.expectNoElection()
		s.expectWaitReason(s.d, raft.WaitReasonNoMajority, s.a, s.b, s.c)
		s.c.start()
		s.commitAppend("next")
	})
}

func TestThreeRebootedVotersWaitForMissingVoterOrAttestation(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.kill()
		applyToEach((*voter).rebootHost, s.a, s.b, s.c)
		s.expectNoElection()
		for _, v := range []*voter{s.a, s.b, s.c} {
			s.expectWaitReason(v, raft.WaitReasonUnprovenDisk, s.e)
			v.replica.AttestIntact()
		}
		s.commitAppend("next")
	})
}

func TestRebootedVotersAskForAttestationWhenTheRestoreSourceDies(t *testing.T) {
	runScript(t, func(s *script) {
		s.partitionVoters(s.a)
		s.proposeAppend(s.a, "only-on-a")
		s.network.healCuts()
		s.holdMessages(raft.KindCopy, anyVoter, s.a)
		applyToEach((*voter).rebootHost, s.voters...)
		s.runFor(recoveryDelay)
		s.a.kill()
		s.expectNoElection()
		for _, v := range []*voter{s.b, s.c, s.d, s.e} {
			s.expectTrue(v.summary.Phase == raft.PhaseRestoring, v.name+" is restoring")
			s.expectWaitReason(v, raft.WaitReasonUnprovenDisk, s.a)
			v.replica.AttestIntact()
		}
		s.commitAppend("next")
	})
}

func TestRestartedFollowerShowsNoShorterLog(t *testing.T) {
	runScriptFromEmptyDisks(t, func(s *script) {
		s.tailBytes = 1 << 20 // A follower then catches up in several steps.
		s.startAll()
		s.commitAppends("event", 200)
		s.waitForConvergence()
		readers := &workload{cluster: s.cluster}
		for _, restarted := range s.followers {
			for range 500 {
				readers.readFollower()
				s.runFor(time.Millisecond)
			}
			s.expectTrue(restarted.shownEndOffset == 200, restarted.name+" has shown the whole log")
			restarted.stop()
			restarted.start()
		}
	})
}

// https://github.com/nats-io/nats-server/issues/7564
func TestAcknowledgedAppendsSurvivePowerLossEverywhere(t *testing.T) {
	runScript(t, func(s *script) {
		s.runUnderLoad(func() {
			original := s.commitAppend("last")
			applyToEach((*voter).rebootHost, s.voters...)
			s.expectDuplicate("last", original)
		})
	})
}

// https://github.com/nats-io/nats-server/issues/7567
func TestRebootedVoterAndTwoStaleVotersDoNotDiverge(t *testing.T) {
	runScript(t, func(s *script) {
		s.partitionVoters(s.a, s.b)
		applyToEach((*voter).pause, s.a, s.b)
		s.electLeader(s.c)
		s.commitAppend("on-c-d-e")
		s.c.rebootHost()
		applyToEach((*voter).pause, s.d, s.e)
		s.network.healCuts()
		applyToEach((*voter).resume, s.a, s.b)
		s.proposeAppend(s.a, "stale")
		s.expectNoElection()
		s.expectTrue(!s.isCommitted("stale"), "the deposed leader commits nothing")
	})
}

// https://kafka-options-explorer.conduktor.io/kip/101
func TestRestartedVoterKeepsBatchWhoseCommitItNeverHeard(t *testing.T) {
	runScript(t, func(s *script) {
		commit := s.checker.getCommit()
		s.holdMessages(raft.KindAppend, s.a, s.d, s.e)
		s.holdMatching(func(sent envelope) bool { return sent.sender == s.a && sent.Commit != commit })
		original := s.commitAppend("on-a-b-c")
		s.expectTrue(s.b.summary.Commit == commit, "B has not received the commit index")
		applyToEach((*voter).kill, s.a, s.c)
		s.b.restartProcess()
		s.electLeader(s.b)
		s.expectDuplicate("on-a-b-c", original)
	})
}

// https://github.com/nats-io/nats-server/issues/7549
func TestBitFlipsInTwoLogsAreRepairedAcrossElections(t *testing.T) {
	runScript(t, func(s *script) {
		s.commitAppends("event", 100)
		s.waitForConvergence()
		s.a.corruptEvent("event-30")
		s.b.corruptEvent("event-50")
		applyToEach((*voter).restartProcess, s.a, s.b)
		s.runUnderLoad(func() {
			for range 3 {
				s.waitForLeader().restartProcess()
			}
		})
		s.expectTrue(s.a.storesEvent("event-30") && s.b.storesEvent("event-50"), "both logs are repaired")
	})
}

// https://github.com/nats-io/nats-server/issues/7556
func TestCorruptStateAndIndexFilesDeleteNoLogData(t *testing.T) {
	runScript(t, func(s *script) {
		s.commitAppends("event", 50)
		s.waitForConvergence()
		s.partitionVoters(s.a, s.b)
		for _, v := range []*voter{s.a, s.b} {
			v.kill()
			names, err := v.disk.data.List(path.Join(dataDirectory, dedup.DirectoryName))
			s.expectTrue(err == nil && len(names) > 0, "the index has files")
			for _, name := range names {
				v.flipBit(path.Join(dataDirectory, dedup.DirectoryName, name), 200)
			}
			v.flipBit(path.Join(dataDirectory, "state-1"), 200)
			v.flipBit(path.Join(dataDirectory, "state-2"), 200)
		}
		s.startAll()
		s.runFor(time.Second)
		for _, v := range []*voter{s.a, s.b} {
			s.expectTrue(!v.isVerified() && v.storesEvent("event-0") && v.storesEvent("event-49"), v.name+" is unverified and keeps its log")
		}
	})
}

func TestLaggingVoterPullsNearlyEverythingBeforeTheLeaderServesIt(t *testing.T) {
	runScript(t, func(s *script) {
		s.e.kill()
		s.commitAppends("missed", 500)
		s.e.start()
		s.waitUntil("E pulls from other members", func() bool { return s.e.summary.CatchUp == raft.CatchUpPaced })
		s.waitUntil("E stops pulling", func() bool { return s.e.summary.CatchUp == raft.CatchUpNone })
		s.expectTrue(s.a.summary.Commit.Index-s.e.summary.Commit.Index <= 2, "the leader has at most two batches to resend")
		s.waitForConvergence()
	})
}
