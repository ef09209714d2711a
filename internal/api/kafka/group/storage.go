package kafkagroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/problem"
)

var errMemoryExhausted = fmt.Errorf("the subscriptions and assignments of this coordinator's groups would exceed %d bytes; "+
	"use fewer consumers, or subscribe each to fewer topics", kafkastate.MaxMembershipBytes)

// loadGroup fills a new group, and unloads it after an error. Every session starts anew.
func (g *group) loadGroup(ctx context.Context, entry kafkastate.GroupEntry) (err error) {
	var membership kafkastate.Membership
	config := &g.coordinator.config
	if entry.HasMembership && g.coordinator.shouldCoordinate(g.name, entry) {
		if entry, membership, err = config.Store.GetGroup(ctx, g.name); err != nil {
			return g.unloadGroup(err)
		}
	}
	g.entry = entry
	switch {
	case !g.coordinator.shouldCoordinate(g.name, entry):
		return g.unloadGroup(kerr.NotCoordinator)
	case entry.CoordinatorName == "":
		return nil
	case len(membership.Members) == 0:
		g.rejoinDeadline = time.Now().Add(cmp.Or(entry.RejoinTimeout, maxSessionTimeout))
		g.setState(statePreparing)
		return nil
	}
	g.generation, g.protocolType, g.protocol = membership.Generation, entry.ProtocolType, membership.Protocol
	for _, member := range membership.Members {
		loaded := g.addConsumer(member)
		if loaded.isStored = true; !loaded.reserveMemory() {
			return g.unloadGroup(g.wrapError(kerr.CoordinatorNotAvailable, errMemoryExhausted))
		}
	}
	g.setState(state(entry.State))
	if entry.CoordinatorName == config.Name {
		return nil
	}
	// The former coordinator gets no more heartbeats, and could otherwise remove the consumers.
	return g.storeGroup()
}

// storeGroup omits the consumers that wait for their first generation. It unloads the group after an error.
// No request can cancel the write, because other consumers wait for it too.
func (g *group) storeGroup() error {
	config := &g.coordinator.config
	entry := kafkastate.GroupEntry{
		CoordinatorName: config.Name, Fence: g.entry.Fence, HasMembership: g.entry.HasMembership,
		State: string(g.state), ProtocolType: g.protocolType, RejoinTimeout: time.Until(g.rejoinDeadline),
	}
	membership := kafkastate.Membership{Generation: g.generation, Protocol: g.protocol}
	for _, current := range g.consumers {
		if current.isStored {
			membership.Members = append(membership.Members, current.Member)
			entry.RejoinTimeout = max(entry.RejoinTimeout, current.SessionTimeout+current.RebalanceTimeout)
		}
	}
	stored, err := config.Store.ReplaceGroup(context.Background(), entry, membership)
	switch {
	case errors.Is(err, problem.TooLarge):
		return g.unloadGroup(g.refuseAsTooLarge(err))
	case err != nil:
		return g.unloadGroup(g.wrapError(kerr.NotCoordinator, err))
	}
	g.entry = stored
	return nil
}

// deleteGroup follows the removal of the last consumer.
func (g *group) deleteGroup() (err error) {
	if time.Now().Before(g.rejoinDeadline) {
		g.setState(statePreparing)
		return nil
	}
	if g.entry.CoordinatorName != "" {
		err = g.coordinator.config.Store.DeleteGroup(context.Background(), g.entry)
	}
	return g.unloadGroup(err)
}

// isCurrent compares the group with the result of a leader read.
func (g *group) isCurrent(entry kafkastate.GroupEntry) bool {
	return entry.Fence == g.entry.Fence && g.coordinator.shouldCoordinate(g.name, entry)
}

// unloadIfOutdated reads the entry with the mutex, so that a difference is none of the group's own writes.
func (g *group) unloadIfOutdated(ctx context.Context) error {
	entry, err := g.coordinator.config.Store.GetGroupEntry(ctx, g.name)
	if err == nil && !g.isCurrent(entry) {
		_ = g.unloadGroup(kerr.NotCoordinator)
	}
	return err
}

// unloadGroup fails the waiting requests with cause, which it returns. It does not change the entry.
func (g *group) unloadGroup(cause error) error {
	g.discardConsumers(func(*consumer) bool { return true }, cause)
	g.setState(stateDead)
	g.coordinator.mutex.Lock()
	defer g.coordinator.mutex.Unlock()
	delete(g.coordinator.groups, g.name)
	return cause
}

// refuseAsTooLarge returns an error that clients report to the application. They would retry a transient one without a message.
func (g *group) refuseAsTooLarge(cause error) error {
	return g.wrapError(kerr.GroupMaxSizeReached, cause)
}

// wrapError keeps cause for the log, because the responses have only a code.
func (g *group) wrapError(code *kerr.Error, cause error) error {
	return fmt.Errorf("group %q: %w: %w", g.name, cause, code)
}
