// Package kafkagroup coordinates Kafka consumer groups with the classic protocol.
//
// A group's entry in the replicated state names its coordinator, and has its generation, members and assignments.
// The coordinator caches the entry, and adds only timers and waiting requests. Three rules keep an outdated cache harmless:
//
//  1. A change is stored by compare-and-set before any consumer learns of it.
//  2. An answer from the cache follows a leader read of the entry's version. Only a heartbeat may succeed without one.
//  3. A commit is conditional on that version.
//
// Gossip therefore decides only who should coordinate, and a coordinator may unload a group at any time.
// Below feature level 4 an entry has no members, and they join again after an unload.
//
// A consumer belongs to the token name in the context of its JoinGroup, as a cursor does.
//
// Errors wrap a *kerr.Error or problem.Forbidden, or else come from the replicated state and are transient.
package kafkagroup

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kerr"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/problem"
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
	Logger        *slog.Logger
}

// Coordinator is safe for concurrent use. Without groups it has no timer but that of RunReconciliation.
type Coordinator struct {
	config         Config
	memory         budget.Budget
	rebalanceCount atomic.Int64

	// mutex is taken after that of a group.
	mutex  sync.Mutex
	groups map[string]*group
}

// NewCoordinator returns a Coordinator without groups.
func NewCoordinator(config Config) *Coordinator {
	return &Coordinator{
		config: config, groups: map[string]*group{},
		memory: budget.Budget{Limit: kafkastate.MaxMembershipBytes, Granularity: 1, EvictionAge: math.MaxInt64},
	}
}

// FindCoordinator returns the member that the group's entry names while that is a candidate, and otherwise the best candidate.
func (c *Coordinator) FindCoordinator(ctx context.Context, groupName string) (name string, entry kafkastate.GroupEntry, err error) {
	if service.ValidateCursorName(groupName) != nil {
		return "", entry, kerr.InvalidGroupID
	}
	if entry, err = c.config.Store.GetGroupEntry(ctx, groupName); err != nil {
		return "", entry, err
	}
	if name = c.selectCoordinator(groupName, entry); name == "" {
		return "", entry, kerr.CoordinatorNotAvailable
	}
	return name, entry, nil
}

// NameCoordinator is FindCoordinator for a client. While the whole cluster lacks a quorum, it names the likeliest member,
// which answers only for a group that it has loaded. This prevents:
//  1. A commit fails for lack of a quorum, so the consumer forgets its coordinator.
//  2. It can find none, so its heartbeats fail, and it gives its partitions up.
//  3. It may join again only after each commit that it has queued meanwhile.
func (c *Coordinator) NameCoordinator(ctx context.Context, groupName string) (string, error) {
	name, _, err := c.FindCoordinator(ctx, groupName)
	if !errors.Is(err, problem.NoQuorum) || c.config.IsPartitioned != nil && c.config.IsPartitioned() {
		return name, err
	}
	var assumed kafkastate.GroupEntry
	c.mutex.Lock()
	if c.groups[groupName] != nil {
		assumed.CoordinatorName = c.config.Name
	}
	c.mutex.Unlock()
	if name = c.selectCoordinator(groupName, assumed); name == "" {
		return "", err
	}
	return name, nil
}

// selectCoordinator is FindCoordinator for a known entry. It returns "" if there is no candidate.
func (c *Coordinator) selectCoordinator(groupName string, entry kafkastate.GroupEntry) string {
	switch candidates := c.config.ListCandidates(groupName); {
	case len(candidates) == 0:
		return ""
	case slices.Contains(candidates, entry.CoordinatorName):
		return entry.CoordinatorName
	default:
		return candidates[0]
	}
}

func (c *Coordinator) shouldCoordinate(groupName string, entry kafkastate.GroupEntry) bool {
	return c.selectCoordinator(groupName, entry) == c.config.Name
}

// lockCachedGroup returns nil if this member has no such group. The group may be outdated.
func (c *Coordinator) lockCachedGroup(name string) *group {
	c.mutex.Lock()
	found := c.groups[name]
	c.mutex.Unlock()
	if found == nil {
		return nil
	}
	found.mutex.Lock()
	if found.state == stateDead {
		found.mutex.Unlock()
		return nil
	}
	return found
}

// lockCurrentGroup returns a group that was current at some time during the call, and loads it if necessary.
// It fails with kerr.NotCoordinator unless this member should coordinate the group.
func (c *Coordinator) lockCurrentGroup(ctx context.Context, name string) (*group, error) {
	for {
		_, entry, err := c.FindCoordinator(ctx, name)
		if err != nil {
			return nil, err
		}
		current := c.lockCachedGroup(name)
		if current == nil {
			if current = c.addLockedGroup(name); current == nil {
				continue
			}
			err = current.loadGroup(ctx, entry)
		} else if !current.isCurrent(entry) {
			err = current.unloadIfOutdated(ctx)
		}
		if err == nil && current.state != stateDead {
			return current, nil
		}
		if current.unlock(); err != nil {
			return nil, err
		}
	}
}

// addLockedGroup returns nil if the group exists.
func (c *Coordinator) addLockedGroup(name string) *group {
	added := &group{coordinator: c, name: name, state: stateEmpty}
	added.mutex.Lock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.groups[name] != nil {
		return nil
	}
	c.groups[name] = added
	return added
}

// visitGroups calls visit for each cached group, with its mutex.
func (c *Coordinator) visitGroups(visit func(*group)) {
	c.mutex.Lock()
	names := slices.Collect(maps.Keys(c.groups))
	c.mutex.Unlock()
	for _, name := range names {
		if current := c.lockCachedGroup(name); current != nil {
			visit(current)
			current.unlock()
		}
	}
}

// CountGroups counts the groups that have consumers at this member.
func (c *Coordinator) CountGroups() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.groups)
}

// CountRebalances counts the generations that this Coordinator has started.
func (c *Coordinator) CountRebalances() int64 { return c.rebalanceCount.Load() }

// UnloadGroups stops the timers of all groups, and changes no entry.
func (c *Coordinator) UnloadGroups() {
	c.visitGroups(func(current *group) { _ = current.unloadGroup(kerr.NotCoordinator) })
}
