package node

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// applyMeasurements gives the monitor and the replica what the policy has measured.
func (c *Consensus) applyMeasurements(now clock.Instant) {
	// A needless election and a slow leader's transfer each prevent the other, so one fault cannot cause both.
	c.Policy.ExtendHoldDown(c.Monitor.GetRaisedUntil())
	c.Monitor.ReplacesPausedLeader = c.ReplacesPausedLeader && c.Policy.GetHoldDown() == 0
	if c.isFollowing() {
		c.Monitor.RoundTrip = c.Policy.GetMinRoundTrip(c.Summary.Leader)
	}
	if !c.Summary.IsServing || c.Summary.IsTransferring {
		return
	}
	if c.Policy.IsQueueing() {
		c.Replica.ReportQueueing(now)
	}
	var isSlow [raft.MaxVoters]bool
	for _, comparison := range c.Policy.ListSlowVoters() {
		isSlow[comparison.Slow] = true
	}
	c.Replica.SetSlowVoters(isSlow)
	if decision := c.Policy.Decide(c.Replica.CanSucceed); decision.Cause != "" && c.Replica.StartSlowTransfer(now, decision.Alternative) {
		c.SlowTransfer, c.isTransferringAsSlow = decision, true
	} else if successor := c.Policy.DecidePreferredTransfer(c.Replica.CanSucceed); successor != raft.NoVoter {
		c.Replica.StartTransfer(now, successor)
	}
}

func (c *Consensus) updatePolicy(effects *Effects) {
	current := &c.Summary
	if effects.hasNotice(raft.NoticeSuccessorNamed) || effects.hasNotice(raft.NoticeTransferred) {
		c.Policy.ObserveTransfer()
	}
	if current.Leader != raft.NoVoter {
		c.Policy.ObserveLeader(current.Term, current.Leader)
	}
	if c.isTransferringAsSlow && !current.IsTransferring {
		if c.isTransferringAsSlow = false; !current.IsServing {
			c.Policy.StartHoldDown(effects.Previous.Term)
		}
	}
	if current.IsServing != effects.Previous.IsServing {
		c.Policy.SetLeading(current.IsServing)
	}
	c.Policy.ObserveCommit(effects.Committed, c.Replica.CountCommittedCopies())
	effects.Probes = c.Policy.TakeProbes()
}

// ListSlowVoters returns the voters that a majority now measures as slower than another voter.
func (c *Consensus) ListSlowVoters() (voters []service.SlowVoter) {
	for _, comparison := range c.Policy.ListSlowVoters() {
		voters = append(voters, comparison.Describe(c.names))
	}
	return voters
}
