package node

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/detect/failover"
)

// TickMonitor is due at Monitor.NextDeadline. It passes a suspicion to the replica, so the driver
// only has to perform failover.ActionProbe.
func (c *Consensus) TickMonitor(now clock.Instant) failover.Action {
	action := c.Monitor.Tick(now)
	if action == failover.ActionSuspect {
		c.Replica.SuspectLeader(now, c.Monitor.GetEvidence(now).Term)
	}
	return action
}

// ObserveMember records a change of gossip's member list.
func (c *Consensus) ObserveMember(now clock.Instant, changed service.Member) {
	if changed.State != service.Alive {
		c.Monitor.ObserveSuspicionReport(now, changed.Name)
	}
}

// ReportDisconnect records the end of a connection to voter id, whose last message had nonce.
func (c *Consensus) ReportDisconnect(now clock.Instant, id raft.VoterID, nonce raft.Nonce) {
	c.Replica.ReportDisconnect(id, nonce)
	c.Monitor.ObserveEndOfMessages(now, c.names[id])
}

// updateMonitor keeps the invariant that the monitor watches every leader that the replica follows.
// Watching only from a heartbeat on would allow this:
//  1. The leader exits. Its port refuses the probe connections, and the replica suspects it.
//  2. A message that was still in a socket arrives, and the replica follows that leader again.
//  3. No further heartbeat follows, so the voter refuses pre-votes for the whole pause timeout.
func (c *Consensus) updateMonitor(now clock.Instant, effects *Effects) {
	previous, current := &effects.Previous, &c.Summary
	if effects.hasNotice(raft.NoticeLeaderResigned) {
		c.Monitor.ObserveResignation()
		c.setLeaderProbeTarget(raft.NoVoter)
	}
	if current.Term != previous.Term || current.Phase != previous.Phase {
		c.Monitor.ClearLeader()
		c.setLeaderProbeTarget(raft.NoVoter)
	}
	if current.IsServing && !previous.IsServing {
		c.Monitor.ObserveOwnElection(current.Term)
	}
	if clock.MeasurePause(now, c.inputAt) >= raft.PauseTimeout {
		c.longPauseEndedAt = now
	}
	c.inputAt = now
	// No timeout would have prevented the deposition that follows a long pause.
	if current.Term != previous.Term && previous.IsServing && !previous.IsTransferring && now.Sub(c.longPauseEndedAt) >= raft.PauseTimeout {
		c.Monitor.ObserveOwnDeposition(now)
	}
	if c.isFollowing() && !c.Monitor.IsWatching() && c.Monitor.WatchLeader(now, current.Term, c.names[current.Leader]) {
		c.setLeaderProbeTarget(current.Leader)
	}
}

func (c *Consensus) setLeaderProbeTarget(leader raft.VoterID) {
	c.leaderProbeTarget, c.hasNewLeaderProbeTarget = leader, true
}
