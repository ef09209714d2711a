// Package node holds a voter's decisions, which the server and the simulator share.
//
// Its parts do no I/O, start no goroutine and read no clock. None is safe for concurrent use, and
// each can run under a lock of its own: Consensus reaches Sequencing only through a Control.
package node

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/detect/failover"
	"github.com/quorlog/quorlog/internal/detect/pathcheck"
	"github.com/quorlog/quorlog/internal/detect/slowleader"
)

// Consensus connects a voter's replica to its failover monitor, its slow leader policy and its path checks. The driver
// gives inputs to Consensus where it has a method for them, and otherwise to Replica, Monitor, Policy or Paths.
// It calls TakeEffects after each input.
type Consensus struct {
	Replica *raft.Replica
	Monitor *failover.Monitor
	Policy  *slowleader.Policy
	Paths   *pathcheck.Monitor
	// ReplacesPausedLeader is the switch of failover.Monitor. A hold-down suspends it.
	ReplacesPausedLeader bool
	// SlowTransfer is the evidence of this voter's latest raft.NoticeLeaderSlow.
	SlowTransfer slowleader.Comparison
	// Summary is the replica's state at the last TakeEffects. The driver must not change it.
	Summary raft.Summary

	// names is indexed by raft.VoterID.
	names []string
	self  raft.VoterID
	// leaderProbeTarget is the leader whose kernel the driver probes, or raft.NoVoter.
	leaderProbeTarget       raft.VoterID
	hasNewLeaderProbeTarget bool
	// isTransferringAsSlow is true during the transfer that SlowTransfer caused.
	isTransferringAsSlow bool
	// inputAt is the time of the last input, and longPauseEndedAt that of the last one after PauseTimeout without any.
	inputAt, longPauseEndedAt clock.Instant
	effects                   Effects
}

// Effects is the work that an input left for the driver.
type Effects struct {
	raft.Effects
	Probes []slowleader.Probe
	// Previous is the Summary before the input.
	Previous raft.Summary
	// Controls go to Sequencing in order, after Committed has been published.
	Controls []Control
	// IsAnnouncementDue asks the driver to send GetLeadership to the connected members.
	IsAnnouncementDue bool
	// HasNewLeaderProbeTarget asks the driver to replace its probe connections by ones to
	// LeaderProbeTarget, which may be raft.NoVoter, and to report nothing more of the old ones.
	HasNewLeaderProbeTarget bool
	LeaderProbeTarget       raft.VoterID
}

func (e *Effects) hasNotice(kind raft.NoticeKind) bool {
	return slices.ContainsFunc(e.Notices, func(notice raft.Notice) bool { return notice.Kind == kind })
}

// NewConsensus starts a voter from what its disk holds. names is indexed by raft.VoterID.
func NewConsensus(config raft.Config, names []string, now clock.Instant, image raft.DiskImage) *Consensus {
	paths := pathcheck.NewMonitor(now)
	config.IsPathBlocked, config.IsOutboundBlocked = paths.IsBlocked, paths.IsOutboundBlocked
	return &Consensus{
		Replica: raft.NewReplica(config, now, image), Monitor: failover.NewMonitor(), Paths: paths,
		Policy: slowleader.NewPolicy(config.Self, config.VoterCount, now), inputAt: now, longPauseEndedAt: now.Add(-raft.PauseTimeout),
		Summary: raft.Summary{Leader: raft.NoVoter, Commit: image.Committed},
		names:   slices.Clone(names), self: config.Self, leaderProbeTarget: raft.NoVoter,
	}
}

// SetName follows a rename of the voter in slot.
func (c *Consensus) SetName(slot raft.VoterID, name string) { c.names[slot] = name }

// Tick advances time. The driver calls it every raft.TickInterval.
func (c *Consensus) Tick(now clock.Instant, usage slowleader.CPUUsage) {
	c.Replica.Tick(now)
	c.Paths.Tick(now, c.Replica.IsInContact)
	// The hold-down of slow leaders does not apply, because this leader serves no append at all.
	if c.Paths.DecideTransfer(c.Replica.IsBlockedFromMajority()) && c.Replica.StartBlockedTransfer(now) {
		c.Paths.RecordTransfer()
	}
	if c.Policy.Tick(now, usage) {
		c.applyMeasurements(now)
	}
}

// IsFromLeader reports whether the sender of message is already known as the leader of its term.
func (c *Consensus) IsFromLeader(message *raft.Message) bool {
	return message.Term == c.Summary.Term && message.From == c.Summary.Leader
}

// Step processes a message from another voter.
func (c *Consensus) Step(now clock.Instant, message *raft.Message) {
	// A batch that an exited leader left in a socket would lengthen this log after a pre-vote was
	// granted, and that campaign would then time out. A live leader resends it after its next heartbeat.
	if (message.Kind == raft.KindAppend || message.Kind.IsForwarding()) && c.Monitor.HasLeaderExited(message.Term) {
		return
	}
	c.Replica.Step(now, message)
	switch {
	case message.Kind == raft.KindHeartbeat && c.IsFromLeader(message):
		if c.Monitor.ObserveHeartbeat(now, message.Term, c.names[message.From], message.Flags.Has(raft.FlagUnanswered)) {
			c.setLeaderProbeTarget(message.From)
		}
	case message.Kind == raft.KindKeepalive:
		c.Monitor.ObserveVoter(now, c.names[message.From], uint64(message.Nonce))
	}
}

// StepUndialed processes a message from a process that no dial of its slot's address has reached.
func (c *Consensus) StepUndialed(now clock.Instant, message *raft.Message) {
	c.Replica.StepUndialed(now, message)
}

// TakeEffects returns the effects of the last input, which are valid until the next one.
func (c *Consensus) TakeEffects(now clock.Instant) *Effects {
	effects := &c.effects
	effects.Effects, effects.Previous = c.Replica.TakeEffects(), c.Summary
	c.Summary = c.Replica.GetSummary()
	previous, current := &effects.Previous, &c.Summary
	effects.Controls = appendControls(effects.Controls[:0], previous, current)
	effects.IsAnnouncementDue = current.Term != previous.Term || current.Leader != previous.Leader ||
		current.IsServing != previous.IsServing || current.IsCommitStalled != previous.IsCommitStalled ||
		current.IsServing && current.IsLinkCongested != previous.IsLinkCongested
	c.updateMonitor(now, effects)
	c.updatePolicy(effects)
	effects.HasNewLeaderProbeTarget, effects.LeaderProbeTarget, c.hasNewLeaderProbeTarget = c.hasNewLeaderProbeTarget, c.leaderProbeTarget, false
	return effects
}

// GetLeadership returns what this voter announces. A leader names itself only once it serves.
func (c *Consensus) GetLeadership() service.Leadership {
	summary := &c.Summary
	leadership := service.Leadership{Term: summary.Term, Commit: summary.Commit, IsCommitStalled: summary.IsCommitStalled}
	leadership.IsLinkCongested = summary.IsServing && summary.IsLinkCongested
	if summary.IsServing || c.isFollowing() {
		leadership.Leader, leadership.HasQuorum = c.names[summary.Leader], true
	}
	return leadership
}

func (c *Consensus) isFollowing() bool {
	return c.Summary.Leader != raft.NoVoter && c.Summary.Leader != c.self
}
