package voter

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/server/voter/node"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// leaderService implements uplink.Leader.
type leaderService struct{ consensus *consensus }

// PrepareBlock implements uplink.Leader.
func (l leaderService) PrepareBlock(requests []sequencer.Request) (submit func()) {
	l.consensus.usage.ObserveRequests(clock.Now(), requests)
	return l.consensus.pipeline.PrepareBlock(requests)
}

// ConfirmCommit waits for a heartbeat round that begins after the call.
func (l leaderService) ConfirmCommit(ctx context.Context) (event.LogPosition, error) {
	c := l.consensus
	var read node.Read
	var err error
	if c.applyInput(func(now clock.Instant) { read, err = c.node.StartRead(now) }); err != nil {
		return event.LogPosition{}, err
	}
	summary, err := c.waitUntil(ctx, read.IsDecided)
	if err != nil {
		return event.LogPosition{}, problem.Errorf(problem.NoQuorum, "no majority of voters confirmed the leader in time; retry later")
	}
	commit, err := read.GetResult(&summary)
	if err == nil {
		err = c.tieredLog.waitForEarlierTrims(ctx, commit)
	}
	return commit, err
}

// FindRequest implements service.RequestFinder.
func (l leaderService) FindRequest(ctx context.Context, requestID string) (event.Receipt, error) {
	receipt, err := l.runConfirmedLookup(ctx, func() (event.Receipt, error) { return l.consensus.pipeline.FindRequest(ctx, requestID) })
	if startOffset := l.consensus.state.GetTrim().Last.EndOffset; startOffset > 0 && errors.Is(err, problem.NotFound) {
		err = problem.Errorf(problem.NotFound, "request ID %q has not committed, or a trim has removed it with the events before offset %d", requestID, startOffset)
	}
	return receipt, err
}

// FindRequestAt implements service.OffsetFinder.
func (l leaderService) FindRequestAt(ctx context.Context, requestID string, expectedOffset event.Offset) (event.Receipt, error) {
	return l.runConfirmedLookup(ctx, func() (event.Receipt, error) {
		receipt, err := l.consensus.pipeline.FindRequestAt(ctx, requestID, expectedOffset)
		// A client compares its last receipt on each connection. After a trim of that append, the equal cluster ID stands for the comparison.
		if expectedOffset < l.consensus.state.GetTrim().Last.EndOffset {
			return event.Receipt{Offset: expectedOffset}, nil
		}
		return receipt, err
	})
}

// runConfirmedLookup confirms leadership first, so that a deposed leader cannot report a committed ID as absent.
func (l leaderService) runConfirmedLookup(ctx context.Context, lookup func() (event.Receipt, error)) (event.Receipt, error) {
	if _, err := l.ConfirmCommit(ctx); err != nil {
		return event.Receipt{}, err
	}
	return lookup()
}
