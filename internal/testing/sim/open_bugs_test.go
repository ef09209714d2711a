package sim

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// These tests require that an open bug still occurs. Its fix must invert the test, and update docs/known-issues.md.

// This is loss-954.
func TestOpenBugCloneBelowLevel4ReplacesTheLastBatch(t *testing.T) {
	c := newCluster(rand.New(rand.NewPCG(0, 0)), getScriptSettings(), nil)
	s := &script{cluster: c, t: t, a: c.voters[0], b: c.voters[1], c: c.voters[2], d: c.voters[3], e: c.voters[4]}
	c.interceptMessage, c.initialFeatureLevel, c.upgradeIndex, c.upgradeAt = s.filterMessage, wire.FeatureLevel3, 0, clock.Never
	s.allowAllCandidates()
	isMisplaced := false
	err := c.runChecked(func() {
		s.startAll()
		s.electLeader(s.a)
		s.commitAppend("initial")
		s.waitForConvergence()
		s.e.misplaceDirectory(s.runDrill(func() {})[s.e.id])
		isMisplaced = true
		s.startAll()
		s.runFor(observationPeriod)
	})
	if !isMisplaced || err == nil || !strings.Contains(err.Error(), ": P1") {
		t.Errorf("the schedule ended with %v, expected a violation of P1 after E gets the clone's directory", err)
	}
}

// This is hang-955.
func TestOpenBugInterruptedCloneStopsTheClusterAfterItsRemoval(t *testing.T) {
	runScript(t, func(s *script) {
		applyToEach((*voter).cutPower, s.voters...)
		s.e.misplaceDirectory(s.e.buildForkedDirectory(s.e.disk.data, 0))
		s.startAll()
		s.expectNoElection()
		s.e.restoreOwnDirectory()
		s.e.start()
		s.expectNoElection()
		s.expectWaitReason(s.a, raft.WaitReasonSupersededDisk)
	})
}
