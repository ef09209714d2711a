package kafkagroup

import (
	"cmp"
	"context"
	"slices"
	"time"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
)

// getUnloadedState returns the state of a group that is not in its coordinator's memory. The last
// consumer to leave deletes the claim, so the consumers of a remaining one may still run.
func getUnloadedState(claim kafkastate.GroupClaim) state {
	if claim.CoordinatorName == "" {
		return stateEmpty
	}
	return statePreparing
}

// getRejoinTimeout allows each consumer a session timeout to find that its coordinator has lost it, and a rebalance
// timeout until its next poll. It sends no heartbeat in between.
func (g *group) getRejoinTimeout() time.Duration {
	timeout := time.Until(g.rejoinDeadline)
	for _, current := range g.consumers {
		timeout = max(timeout, time.Duration(current.request.SessionTimeoutMillis)*time.Millisecond+getRebalanceTimeout(current.request))
	}
	return timeout
}

// releaseClaim follows the removal of the last consumer. Those of a former coordinator join without a
// member ID, so any of them may be absent until rejoinDeadline.
func (g *group) releaseClaim(ctx context.Context) error {
	config := &g.coordinator.config
	if timeout := g.getRejoinTimeout(); timeout >= time.Millisecond {
		_, err := config.Store.ReplaceClaim(ctx, g.claim, config.Name, timeout)
		return err
	}
	return config.Store.DeleteClaim(ctx, g.claim)
}

// getRejoinDeadlineLocked counts from when this member found the claim. It returns the zero time for an absent claim.
func (c *Coordinator) getRejoinDeadlineLocked(claim kafkastate.GroupClaim) time.Time {
	if claim.CoordinatorName == "" {
		return time.Time{}
	}
	return cmp.Or(c.rejoinDeadlines[claim], time.Now().Add(cmp.Or(claim.RejoinTimeout, defaultRejoinTimeout)))
}

// RunClaimExpiry deletes the claims of this member's groups that no consumer joins within the rejoin timeout, until ctx ends.
func (c *Coordinator) RunClaimExpiry(ctx context.Context) {
	ticker := time.NewTicker(claimExpiryInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			deadlines := c.deleteExpiredClaims(ctx)
			c.mutex.Lock()
			c.rejoinDeadlines = deadlines
			c.mutex.Unlock()
		}
	}
}

// deleteExpiredClaims returns the new rejoinDeadlines. They start again after a failure to read
// the claims, because no consumer can join without the replicated state.
func (c *Coordinator) deleteExpiredClaims(ctx context.Context) map[kafkastate.GroupClaim]time.Time {
	// All groups have the same candidates, in different orders.
	if !slices.Contains(c.config.ListCandidates(""), c.config.Name) {
		return nil
	}
	claimsByGroup, err := c.config.Store.ListClaims(ctx)
	if err != nil {
		return nil
	}
	deadlines := map[kafkastate.GroupClaim]time.Time{}
	for name, claim := range claimsByGroup {
		if current := c.lockGroup(name); current != nil {
			current.mutex.Unlock()
			continue
		}
		if c.selectCoordinator(name, claim.CoordinatorName) != c.config.Name {
			continue
		}
		c.mutex.Lock()
		deadlines[claim] = c.getRejoinDeadlineLocked(claim)
		c.mutex.Unlock()
		if time.Now().After(deadlines[claim]) {
			_ = c.config.Store.DeleteClaim(ctx, claim) // The next call repeats it, unless the claim was replaced.
		}
	}
	return deadlines
}
