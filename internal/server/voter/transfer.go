package voter

import (
	"context"
	"strings"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// TransferLeadership implements service.LeadershipTransferrer.
func (c *consensus) TransferLeadership(ctx context.Context, successorName string) (string, error) {
	name, before := c.getName(c.self), c.getSummary()
	successor := raft.VoterID(c.listAssignments().FindSlot(successorName))
	switch {
	case successorName != "" && successor == raft.NoVoter:
		return "", problem.Errorf(problem.InvalidRequest, "successor %.64q is not a voter; use one of %s", successorName, strings.Join(c.listAssignments().ListNames(), ", "))
	case before.Leader != c.self:
		return "", problem.Errorf(problem.InvalidRequest, "%s is not the leader; see `quorlog status`", name)
	case successor == c.self:
		return name, nil
	}
	hasStarted := false
	if c.applyInput(func(now clock.Instant) { hasStarted = c.replica.StartTransfer(now, successor) }); !hasStarted {
		return "", problem.Errorf(problem.Lagging, "%s still leads, because a successor must be reachable, current and healthy; see `quorlog status`", name)
	}
	ctx, cancel := context.WithTimeout(ctx, 2*raft.TransferTimeout)
	defer cancel()
	after, err := c.waitUntil(ctx, func(s *raft.Summary) bool { return s.Leader != c.self && s.Leader != raft.NoVoter })
	switch {
	case err != nil:
		return "", problem.Errorf(problem.OutcomeUnknown, "no voter took over from %s in time; see `quorlog elections`", name)
	case successor != raft.NoVoter && after.Leader != successor:
		return "", problem.Errorf(problem.Lagging, "%s was elected instead of %s; see `quorlog elections`", c.getName(after.Leader), successorName)
	}
	return c.getName(after.Leader), nil
}

// transferBeforeStop returns once another voter leads, or when none can take over.
func (c *consensus) transferBeforeStop(ctx context.Context) {
	if c.getSummary().Leader != c.self || c.voterCount == 1 {
		return
	}
	if successor := c.findPreferredSuccessor(); successor != "" {
		// After a failure, any other voter will do.
		if _, err := c.TransferLeadership(ctx, successor); err == nil || c.getSummary().Leader != c.self {
			return
		}
	}
	if _, err := c.TransferLeadership(ctx, ""); err != nil {
		c.logger.Warn("stopping without a successor", "error", err)
	}
}
