package kafkagroup

import (
	"context"
	"slices"

	"github.com/quorlog/quorlog/internal/base/notify"
)

// RunReconciliation loads the groups that this member should coordinate and unloads the others, until ctx ends.
// The sessions of consumers that ended together with their coordinator would otherwise never expire.
func (c *Coordinator) RunReconciliation(ctx context.Context) {
	for notify.Sleep(ctx, reconcileInterval) {
		// All groups have the same candidates, in different orders.
		if slices.Contains(c.config.ListCandidates(""), c.config.Name) || c.CountGroups() > 0 {
			c.reconcileGroups(ctx)
		}
	}
}

// unloadIfPartitioned also sends the consumers with waiting requests to another coordinator.
func (c *Coordinator) unloadIfPartitioned() (isPartitioned bool) {
	if isPartitioned = c.config.IsPartitioned != nil && c.config.IsPartitioned(); isPartitioned {
		c.UnloadGroups()
	}
	return isPartitioned
}

// reconcileGroups ignores errors, because the next call repeats the work.
func (c *Coordinator) reconcileGroups(ctx context.Context) {
	entriesByGroup, err := c.config.Store.ListGroupEntries(ctx)
	if err != nil {
		c.unloadIfPartitioned()
		// A session must not end just after the quorum returns, before its consumer has found this member again.
		c.visitGroups((*group).renewSessions)
		return
	}
	c.visitGroups(func(current *group) {
		entry := entriesByGroup[current.name]
		delete(entriesByGroup, current.name)
		if !current.isCurrent(entry) {
			_ = current.unloadIfOutdated(ctx)
		} else if current.state == stateStable && !entry.HasMembership && c.config.Store.StoresMembership() {
			_ = current.storeGroup() // The feature level has risen since the last rebalance.
		}
	})
	for name, entry := range entriesByGroup {
		if c.shouldCoordinate(name, entry) {
			if loaded, err := c.lockCurrentGroup(ctx, name); err == nil {
				loaded.unlock()
			}
		}
	}
}
