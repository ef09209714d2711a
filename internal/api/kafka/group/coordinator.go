// Package kafkagroup coordinates Kafka consumer groups with the classic protocol.
//
// A group's consumers are only in its coordinator's memory. Each generation replaces the group's
// claim in the replicated state, and each commit is conditional on that claim. Gossip therefore
// decides only who should coordinate: if two members do, the commits of one of them fail.
// A claim outlasts its coordinator, and the group is not empty until the claim has expired.
//
// A consumer belongs to the token name in the context of its JoinGroup, as a cursor does.
//
// Errors are *kerr.Error or problem.Forbidden, or else come from the replicated state and are transient.
package kafkagroup

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/service"
)

// Config holds a Coordinator's parameters.
type Config struct {
	// Name is this member's.
	Name  string
	Store kafkastate.Store
	// ListCandidates returns the names of the members that may coordinate a group, best first.
	ListCandidates func(groupName string) []string
	// IsPartitioned, unless nil, reports whether other candidates reach a leader that this member does not.
	IsPartitioned func() bool
}

// Coordinator is safe for concurrent use. Without groups it has no timer but that of RunClaimExpiry.
type Coordinator struct {
	config         Config
	memory         budget.Budget
	rebalanceCount atomic.Int64

	// mutex is taken after that of a group.
	mutex  sync.Mutex
	groups map[string]*group
	// rejoinDeadlines has the claims whose groups this member should coordinate, and that are not in groups.
	rejoinDeadlines map[kafkastate.GroupClaim]time.Time
}

// NewCoordinator returns a Coordinator without groups.
func NewCoordinator(config Config) *Coordinator {
	return &Coordinator{config: config, groups: map[string]*group{}, memory: budget.Budget{Limit: maxMemoryBytes, Granularity: 1, EvictionAge: math.MaxInt64}}
}

// FindCoordinator returns the holder of the group's claim while it is a candidate, and otherwise the best candidate.
func (c *Coordinator) FindCoordinator(ctx context.Context, groupName string) (name string, claim kafkastate.GroupClaim, err error) {
	if service.ValidateCursorName(groupName) != nil {
		return "", claim, kerr.InvalidGroupID
	}
	if claim, err = c.config.Store.GetClaim(ctx, groupName); err != nil {
		return "", claim, err
	}
	if name = c.selectCoordinator(groupName, claim.CoordinatorName); name == "" {
		return "", claim, kerr.CoordinatorNotAvailable
	}
	return name, claim, nil
}

// selectCoordinator is FindCoordinator for a group whose claim holderName has. It returns "" if there is no candidate.
func (c *Coordinator) selectCoordinator(groupName, holderName string) string {
	switch candidates := c.config.ListCandidates(groupName); {
	case len(candidates) == 0:
		return ""
	case slices.Contains(candidates, holderName):
		return holderName
	default:
		return candidates[0]
	}
}

// getReplaceableClaim fails unless this member should coordinate the group.
func (c *Coordinator) getReplaceableClaim(ctx context.Context, groupName string) (kafkastate.GroupClaim, error) {
	name, claim, err := c.FindCoordinator(ctx, groupName)
	if err == nil && name != c.config.Name {
		err = kerr.NotCoordinator
	}
	return claim, err
}

// lockGroup returns nil if this member has no such group.
func (c *Coordinator) lockGroup(name string) *group {
	c.mutex.Lock()
	found := c.groups[name]
	c.mutex.Unlock()
	if found == nil {
		return nil
	}
	if found.mutex.Lock(); found.state == stateDead {
		found.mutex.Unlock()
		return nil
	}
	return found
}

func (c *Coordinator) lockOrCreateGroup(ctx context.Context, name string) (*group, error) {
	for {
		if found := c.lockGroup(name); found != nil {
			return found, nil
		}
		claim, err := c.getReplaceableClaim(ctx, name)
		if err != nil {
			return nil, err
		}
		c.mutex.Lock()
		if c.groups[name] == nil {
			c.groups[name] = &group{coordinator: c, name: name, state: stateEmpty, claim: claim, rejoinDeadline: c.getRejoinDeadlineLocked(claim)}
		}
		c.mutex.Unlock()
	}
}

// visitGroups calls visit for each group, with its mutex.
func (c *Coordinator) visitGroups(visit func(*group)) {
	c.mutex.Lock()
	names := slices.Collect(maps.Keys(c.groups))
	c.mutex.Unlock()
	for _, name := range names {
		if current := c.lockGroup(name); current != nil {
			visit(current)
			current.mutex.Unlock()
		}
	}
}

// ListGroupStates maps this member's groups to their states. Besides those with consumers or a claim,
// it has the ones among knownNames that this member should coordinate.
func (c *Coordinator) ListGroupStates(ctx context.Context, knownNames []string) (map[string]string, error) {
	claimsByGroup, err := c.config.Store.ListClaims(ctx)
	if err != nil {
		return nil, err
	}
	if err := c.unloadOutdatedGroups(ctx, claimsByGroup); err != nil {
		return nil, err
	}
	statesByName := map[string]string{}
	for _, name := range slices.AppendSeq(slices.Clip(knownNames), maps.Keys(claimsByGroup)) {
		if claim := claimsByGroup[name]; statesByName[name] == "" && c.selectCoordinator(name, claim.CoordinatorName) == c.config.Name {
			statesByName[name] = string(getUnloadedState(claim))
		}
	}
	c.visitGroups(func(current *group) { statesByName[current.name] = string(current.state) })
	return statesByName, nil
}

// CountGroups counts the groups that have consumers at this member.
func (c *Coordinator) CountGroups() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.groups)
}

// CountRebalances counts the generations that this Coordinator has started.
func (c *Coordinator) CountRebalances() int64 { return c.rebalanceCount.Load() }

// Close stops the timers of all groups. No other call may be in progress.
func (c *Coordinator) Close() { c.visitGroups((*group).unloadGroup) }
