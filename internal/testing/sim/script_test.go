package sim

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

var scriptSeedCount = flag.Uint64("script-seeds", 3, "how many seeds each scripted schedule runs with")

const (
	// settleDelay is enough for a batch to commit, and is too short for any timeout.
	settleDelay = 20 * time.Millisecond
	// observationPeriod is enough for any election or recovery that is possible.
	observationPeriod = 5 * time.Second
)

// script runs a fixed schedule on five voters. The seed chooses only delays, nonces and torn
// writes. Failed expectations do not end the schedule, so that the checker sees their consequences.
type script struct {
	*cluster
	t             *testing.T
	a, b, c, d, e *voter
	filters       []*messageFilter
	// mayCampaign selects the voters whose pre-vote requests are delivered.
	mayCampaign func(*voter) bool
	// loseDisk is set by runScriptWithEachLoss.
	loseDisk func(*voter)
}

// runScript starts schedule with A as the leader and one event on every disk.
func runScript(t *testing.T, schedule func(*script)) {
	runScriptFromEmptyDisks(t, func(s *script) {
		s.startAll()
		s.electLeader(s.a)
		s.commitAppend("initial")
		s.waitUntil("every slot has a record", func() bool { return len(s.checker.listAssignments(s.checker.getCommit().Index)) == s.voterCount })
		s.waitForConvergence()
		schedule(s)
	})
}

// runScriptAtLevel is runScript with a log that keeps level until schedule sets upgradeAt.
func runScriptAtLevel(t *testing.T, level wire.FeatureLevel, schedule func(*script)) {
	runScriptFromEmptyDisks(t, func(s *script) {
		s.initialFeatureLevel, s.upgradeIndex, s.upgradeAt = level, 0, clock.Never
		s.startAll()
		s.electLeader(s.a)
		s.commitAppend("initial")
		s.waitForConvergence()
		schedule(s)
	})
}

// runScriptWithEachLoss runs schedule with both kinds of lost disk that recover without a leader's assignment.
func runScriptWithEachLoss(t *testing.T, schedule func(*script)) {
	t.Run("wipe below level 4", func(t *testing.T) {
		runScriptAtLevel(t, wire.FeatureLevel3, func(s *script) {
			s.loseDisk = (*voter).wipeDisk
			schedule(s)
		})
	})
	t.Run("rollback", func(t *testing.T) {
		runScript(t, func(s *script) {
			applyToEach((*voter).saveDiskImage, s.voters...)
			s.commitAppend("after-the-images")
			s.waitForConvergence()
			s.loseDisk = (*voter).rollBackDisk
			schedule(s)
		})
	})
}

func (s *script) restartWithLoss(v *voter) {
	s.loseDisk(v)
	v.start()
}

// runScriptFromEmptyDisks heals the cluster after schedule, and then requires progress and that
// every disk and request ID index equals the committed log.
func runScriptFromEmptyDisks(t *testing.T, schedule func(*script)) {
	for seed := range *scriptSeedCount {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			var trace strings.Builder
			c := newCluster(rand.New(rand.NewPCG(seed, 0)), getScriptSettings(), &trace)
			s := &script{cluster: c, t: t, a: c.voters[0], b: c.voters[1], c: c.voters[2], d: c.voters[3], e: c.voters[4]}
			c.interceptMessage = s.filterMessage
			s.allowAllCandidates()
			if err := c.runChecked(func() {
				schedule(s)
				c.interceptMessage, c.interceptRequest, c.interceptAssignment = nil, nil, nil
				c.healFaults()
				c.requireProgress()
				s.verifyStorage()
			}); err != nil {
				t.Error(err)
			}
			if t.Failed() {
				t.Logf("trace:\n%s", &trace)
			}
		})
	}
}

// getScriptSettings puts each append in its own batch, and each batch in its own message.
func getScriptSettings() settings {
	limits := sequencer.GetDefaultLimits()
	limits.BatchBytes, limits.CachedIDs, limits.MaxBacklogIDs = 1, 0, 0
	return settings{
		voterCount: 5, gatewayCount: 2, followerCount: 2, sequencerLimits: limits,
		raftLimits:   raft.Limits{MessageBytes: 1, WindowBytes: 1 << 10, ResendBytes: 8 << 10, BacklogBytes: 1 << 20},
		segmentBytes: 4 << 10, tailBytes: 4 << 10, indexTableEntries: 16, indexHashMask: math.MaxUint64, maxDiskDelay: time.Millisecond,
		maxWakeupDelay: 500 * time.Microsecond, gatewayPendingBytes: 16 << 10, indexMemoryBytes: 64 << 10,
	}
}

func (s *script) verifyStorage() {
	for _, v := range s.voters {
		if !v.isRunning {
			continue
		}
		baseIndex := v.disk.store.Log().Base().Index
		s.expectTrue(baseIndex <= s.archive.endIndex, fmt.Sprintf("the archive has the %d batches that %s removed", baseIndex, v.name))
		for next := baseIndex + 1; next <= v.summary.StoredIndex; {
			batches, err := v.disk.store.Log().Read(next, v.summary.StoredIndex, fetchChunkBytes)
			s.checker.requireSuccess(err)
			s.checker.observeServedBatches(v.name, batches)
			next += event.Index(len(batches))
		}
		for requestID, entry := range s.checker.stored {
			result, err := v.intake.index.Lookup(requestID, s.checker.getBatchAt)
			s.expectTrue(err == nil && result.IsFound && result.Original.Offset == entry.Offset,
				fmt.Sprintf("the index of %s has %s at offset %d", v.name, requestID, entry.Offset))
		}
	}
}

func (s *script) expectTrue(condition bool, description string) {
	s.t.Helper()
	if !condition {
		s.t.Errorf("at %s: expected that %s", time.Duration(s.now), description)
	}
}

func (s *script) waitUntil(description string, isDone func() bool) {
	if !s.runUntil(observationPeriod, isDone) {
		s.checker.failf("timeout while waiting until %s\n%s", description, s.describeMembers())
	}
}

func (s *script) waitForConvergence() { s.waitUntil("all members have the whole log", s.hasConverged) }

func (s *script) waitForVerification(voters ...*voter) {
	for _, v := range voters {
		s.waitUntil(v.name+" is verified", v.isVerified)
	}
}

// expectNoElection runs for observationPeriod.
func (s *script) expectNoElection() {
	s.t.Helper()
	electionCount := len(s.checker.leaders)
	s.runFor(observationPeriod)
	s.expectTrue(len(s.checker.leaders) == electionCount, "no voter is elected")
}

func (s *script) expectTerm(expected event.Term) {
	s.t.Helper()
	for _, v := range s.voters {
		s.expectTrue(!v.isRunning || v.summary.Term == expected, fmt.Sprintf("%s is in term %d, not %d", v.name, expected, v.summary.Term))
	}
}

func (s *script) expectWaitReason(v *voter, expected raft.WaitReason, expectedMissing ...*voter) {
	s.t.Helper()
	waitReason, missing := v.replica.FindWaitReason()
	if waitReason != expected || !slices.EqualFunc(missing, expectedMissing, func(id raft.VoterID, peer *voter) bool { return id == peer.id }) {
		s.t.Errorf("%s reports wait reason %d and missing voters %v; expected wait reason %d and %d voters", v.name, waitReason, missing, expected, len(expectedMissing))
	}
}

func (s *script) allowCandidates(candidates ...*voter) {
	s.mayCampaign = func(v *voter) bool { return slices.Contains(candidates, v) }
}

func (s *script) allowAllCandidates() { s.mayCampaign = func(*voter) bool { return true } }

// startElection gives every voter evidence against its leader, and lets only candidate campaign.
func (s *script) startElection(candidate *voter) {
	s.allowCandidates(candidate)
	electionCount := len(s.checker.leaders)
	s.runFor(settleDelay) // A heartbeat in flight would refute the evidence.
	if len(s.checker.leaders) == electionCount {
		s.accuseLeader()
	}
}

// electLeader requires that a majority no longer receives messages from the previous leader.
func (s *script) electLeader(candidate *voter) {
	s.startElection(candidate)
	s.waitUntil(candidate.name+" serves as the leader", func() bool { return candidate.summary.IsServing })
	s.allowAllCandidates()
}

func (s *script) waitForLeader() *voter {
	isServing := func(v *voter) bool { return v.isRunning && v.summary.IsServing }
	s.waitUntil("a voter serves as the leader", func() bool { return slices.ContainsFunc(s.voters, isServing) })
	return s.voters[slices.IndexFunc(s.voters, isServing)]
}

// partitionVoters replaces all cuts by one between side and every other host.
func (s *script) partitionVoters(side ...*voter) {
	var hosts []*host
	for _, v := range side {
		hosts = append(hosts, v.host)
	}
	s.network.healCuts()
	s.network.isolateHosts(hosts...)
}

func applyToEach(action func(*voter), voters ...*voter) {
	for _, v := range voters {
		action(v)
	}
}

func (v *voter) restartProcess() {
	v.kill()
	v.start()
}

func (v *voter) rebootHost() {
	v.cutPower()
	v.start()
}

func (v *voter) restartWiped() {
	v.wipeDisk()
	v.start()
}

// rebootFromImage is a rollback that leaves no local evidence.
func (v *voter) rebootFromImage() {
	v.rollBackDisk()
	v.rebootHost()
}

func (v *voter) isLeading() bool { return v.isRunning && v.summary.Leader == v.id }

func (v *voter) hasVotedFor(candidate *voter) bool {
	return v.disk.state.HasVoted && v.disk.state.VotedFor == candidate.id
}
