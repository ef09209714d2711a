package kafkagroup

import (
	"context"
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
)

// A coordinator that was paused or unreachable still has its groups in memory. Such a group is outdated
// if another member has replaced its claim meanwhile.

// unlockAndCheckClaim returns nil if the group was not outdated when it was unlocked. It unloads an outdated
// group, and returns kerr.NotCoordinator for one that is unloaded. Any other error means that the claim is unknown.
func (g *group) unlockAndCheckClaim(ctx context.Context) error {
	heldClaim := g.claim
	g.mutex.Unlock()
	storedClaim, err := g.coordinator.config.Store.GetClaim(ctx, g.name)
	if err != nil || storedClaim == heldClaim {
		return err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.claim != heldClaim {
		// The group has replaced heldClaim itself, which succeeds only while that is stored.
		return nil
	}
	if g.state != stateDead {
		g.unloadGroup()
	}
	return kerr.NotCoordinator
}

// checkGroupClaim is unlockAndCheckClaim by name. It returns nil if this member has no such group.
func (c *Coordinator) checkGroupClaim(ctx context.Context, groupName string) error {
	if current := c.lockGroup(groupName); current != nil {
		return current.unlockAndCheckClaim(ctx)
	}
	return nil
}

// unloadOutdatedGroups checks the groups whose claims differ from claimsByGroup, which may be older than they are.
func (c *Coordinator) unloadOutdatedGroups(ctx context.Context, claimsByGroup map[string]kafkastate.GroupClaim) error {
	var names []string
	c.visitGroups(func(current *group) {
		if current.claim != claimsByGroup[current.name] {
			names = append(names, current.name)
		}
	})
	for _, name := range names {
		if err := c.checkGroupClaim(ctx, name); err != nil && !errors.Is(err, kerr.NotCoordinator) {
			return err
		}
	}
	return nil
}
