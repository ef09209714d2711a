package kafkagroup

import (
	"bytes"
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	minSessionTimeout = time.Second
	maxSessionTimeout = 30 * time.Minute
	maxConsumerCount  = 256
	maxProtocolCount  = 16
)

// getRebalanceTimeout allows for version 0, which has only a session timeout.
func getRebalanceTimeout(request *kmsg.JoinGroupRequest) time.Duration {
	if request.RebalanceTimeoutMillis <= 0 {
		return time.Duration(request.SessionTimeoutMillis) * time.Millisecond
	}
	return time.Duration(request.RebalanceTimeoutMillis) * time.Millisecond
}

// JoinGroup starts a rebalance, and waits until all consumers have joined it.
func (c *Coordinator) JoinGroup(ctx context.Context, client Client, request *kmsg.JoinGroupRequest) (*kmsg.JoinGroupResponse, error) {
	if timeout := time.Duration(request.SessionTimeoutMillis) * time.Millisecond; timeout < minSessionTimeout || timeout > maxSessionTimeout {
		return nil, kerr.InvalidSessionTimeout
	}
	current, err := c.lockOrCreateGroup(ctx, request.Group)
	if err != nil {
		return nil, err
	}
	waiter := make(chan outcome, 1)
	if err = current.joinConsumer(client, request, waiter); current.state == stateEmpty {
		current.unloadGroup()
	}
	if current.mutex.Unlock(); err != nil {
		return nil, err
	}
	result := current.awaitOutcome(ctx, waiter)
	return result.joined, result.err
}

func (g *group) joinConsumer(client Client, request *kmsg.JoinGroupRequest, waiter chan outcome) error {
	if _, exists := g.selectProtocol(request); !exists || len(request.Protocols) > maxProtocolCount {
		return kerr.InconsistentGroupProtocol
	}
	joined, err := g.findConsumer(request.MemberID, request.InstanceID)
	if request.MemberID == "" {
		g.discardConsumers(func(c *consumer) bool { return c.hasInstanceID(request.InstanceID) }, kerr.FencedInstanceID)
		if len(g.consumers) == maxConsumerCount {
			return kerr.GroupMaxSizeReached
		}
		joined = g.addConsumer(client)
	} else if err != nil {
		return err
	}
	if joined.request = request; !joined.reserveMemory() {
		g.removeConsumers(func(c *consumer) bool { return c == joined })
		return kerr.CoordinatorNotAvailable
	}
	g.beginRebalance()
	joined.endWait(outcome{err: kerr.RebalanceInProgress})
	joined.waiter = waiter
	g.advanceRebalance()
	return nil
}

// awaitOutcome runs without the mutex. It removes a consumer whose connection ends first, because
// the partition would otherwise be assigned to it until its session ends.
func (g *group) awaitOutcome(ctx context.Context, waiter chan outcome) outcome {
	select {
	case result := <-waiter:
		return result
	case <-ctx.Done():
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.removeConsumers(func(c *consumer) bool { return c.waiter == waiter })
		return outcome{err: kerr.NotCoordinator}
	}
}

// SyncGroup returns the sender's assignment, once the group's first consumer has sent all of them.
func (c *Coordinator) SyncGroup(ctx context.Context, sender Sender, assignments []kmsg.SyncGroupRequestGroupAssignment) ([]byte, error) {
	current, synced, err := c.lockSender(ctx, sender)
	if err != nil {
		return nil, err
	}
	waiter := make(chan outcome, 1)
	switch current.state {
	case stateStable:
		waiter <- outcome{assignment: synced.assignment}
	case stateCompleting:
		synced.endWait(outcome{err: kerr.RebalanceInProgress})
		if synced.waiter = waiter; synced == current.consumers[0] {
			current.applyAssignments(assignments)
		}
	default:
		waiter <- outcome{err: kerr.RebalanceInProgress}
	}
	current.mutex.Unlock()
	result := current.awaitOutcome(ctx, waiter)
	return result.assignment, result.err
}

func (g *group) applyAssignments(assignments []kmsg.SyncGroupRequestGroupAssignment) {
	for _, assignment := range assignments {
		if assignee, err := g.findConsumer(assignment.MemberID, nil); err == nil {
			if assignee.assignment = bytes.Clone(assignment.MemberAssignment); !assignee.reserveMemory() {
				g.unloadGroup()
				return
			}
		}
	}
	g.setState(stateStable)
	for _, current := range g.consumers {
		current.endWait(outcome{assignment: current.assignment})
	}
}

// LeaveGroup removes the sender, which its InstanceID names if its MemberID is empty. It ignores the generation.
func (c *Coordinator) LeaveGroup(ctx context.Context, sender Sender) error {
	current := c.lockGroup(sender.GroupName)
	if current == nil {
		return c.explainUnknownGroup(ctx, sender.GroupName)
	}
	defer current.mutex.Unlock()
	if !current.removeConsumers(func(c *consumer) bool {
		return c.id == sender.MemberID || sender.MemberID == "" && c.hasInstanceID(sender.InstanceID)
	}) {
		return kerr.UnknownMemberID
	}
	return nil
}
