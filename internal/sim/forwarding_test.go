package sim

import (
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/raft"
)

// runForwardingScript starts schedule while B forwards A's batches to C, and D to E.
func runForwardingScript(t *testing.T, schedule func(*script)) {
	runScriptFromEmptyDisks(t, func(s *script) {
		s.forwardsBatches = true
		s.startAll()
		s.electLeader(s.a)
		expectCopyCount(s, "initial", 2)
		schedule(s)
	})
}

func expectCopyCount(s *script, requestID string, expected int) {
	s.t.Helper()
	s.runFor(2 * time.Second)
	copies := s.holdMatching(func(sent envelope) bool { return sent.sender == s.a && len(sent.Batches) > 0 })
	copies.isCopying = true
	s.commitAppend(requestID)
	s.waitForConvergence()
	copies.stopCollecting()
	if len(copies.collected) != expected {
		s.t.Errorf("the leader sent %d copies of %s, expected %d", len(copies.collected), requestID, expected)
	}
}

func TestPausedForwardingVoterDelaysNoCommit(t *testing.T) {
	runForwardingScript(t, func(s *script) {
		s.b.pause()
		s.proposeAppend(s.a, "during-pause")
		s.expectTrue(s.isCommitted("during-pause"), "the other pair commits at once")
		s.runFor(8 * raft.HeartbeatInterval)
		s.expectTrue(s.c.storesEvent("during-pause"), "C gets the batch from the leader")
		s.b.resume()
		expectCopyCount(s, "after-pause", 2)
	})
}

func TestLeaderCommitsWithoutBothForwardingVoters(t *testing.T) {
	runForwardingScript(t, func(s *script) {
		applyToEach((*voter).kill, s.b, s.d)
		s.proposeAppend(s.a, "after-kill")
		s.runFor(8 * raft.HeartbeatInterval)
		s.expectTrue(s.isCommitted("after-kill"), "the leader resends within eight heartbeat intervals")
	})
}
