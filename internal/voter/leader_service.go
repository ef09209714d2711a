package voter

import (
	"context"

	"github.com/quorlog/quorlog/internal/chain"
	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/raft"
	"github.com/quorlog/quorlog/internal/sequencer"
)

// leaderService implements uplink.Leader.
type leaderService struct {
	chain.Appender
	consensus *consensus
}

// ConfirmCommit waits for a heartbeat round that begins after the call.
func (l leaderService) ConfirmCommit(ctx context.Context) (event.Tip, error) {
	c := l.consensus
	var round raft.ReadRound
	isLeader := false
	c.applyInput(func(now clock.Instant) { round, isLeader = c.replica.RequestRead(now) })
	if !isLeader {
		return event.Tip{}, sequencer.ErrNotLeader
	}
	summary, err := c.waitUntil(ctx, func(s *raft.Summary) bool { return s.Leader != c.self || s.ConfirmedRound >= round })
	switch {
	case err != nil:
		return event.Tip{}, problem.Errorf(problem.NoQuorum, "no majority of voters confirmed the leader in time; retry later")
	case summary.ConfirmedRound < round:
		return event.Tip{}, sequencer.ErrNotLeader
	}
	return summary.Commit, nil
}

// FindRequest confirms leadership first, so that a deposed leader cannot report a committed ID as absent.
func (l leaderService) FindRequest(ctx context.Context, requestID string) (event.Receipt, error) {
	if _, err := l.ConfirmCommit(ctx); err != nil {
		return event.Receipt{}, err
	}
	return l.consensus.pipeline.FindRequest(ctx, requestID)
}
