package node

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// Read is a leader read. It waits for a heartbeat round that begins after it.
type Read struct {
	self  raft.VoterID
	round raft.ReadRound
}

// StartRead fails with sequencer.ErrNotLeader unless this voter leads.
func (c *Consensus) StartRead(now clock.Instant) (Read, error) {
	round, isLeader := c.Replica.RequestRead(now)
	if !isLeader {
		return Read{}, sequencer.ErrNotLeader
	}
	return Read{self: c.self, round: round}, nil
}

// IsDecided reports whether summary, which is from after StartRead, confirms or fails the read.
func (r Read) IsDecided(summary *raft.Summary) bool {
	return summary.Leader != r.self || summary.ConfirmedRound >= r.round
}

// GetResult returns a log position that covers every append acknowledged before StartRead, or
// sequencer.ErrNotLeader. summary must satisfy IsDecided.
func (r Read) GetResult(summary *raft.Summary) (event.LogPosition, error) {
	if summary.ConfirmedRound < r.round {
		return event.LogPosition{}, sequencer.ErrNotLeader
	}
	return summary.Commit, nil
}
