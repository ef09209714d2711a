package kafkagroup

import (
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/service"
)

// getRebalanceTimeout allows for version 0, which has only a session timeout.
func getRebalanceTimeout(request *kmsg.JoinGroupRequest) time.Duration {
	if request.RebalanceTimeoutMillis <= 0 {
		return time.Duration(request.SessionTimeoutMillis) * time.Millisecond
	}
	return time.Duration(request.RebalanceTimeoutMillis) * time.Millisecond
}

// setState bounds each phase of a rebalance: the consumers that it still waits for are then removed.
func (g *group) setState(next state) {
	if g.state = next; g.rebalanceTimer != nil {
		g.rebalanceTimer.Stop()
	}
	if next != statePreparing && next != stateCompleting {
		return
	}
	generation, timeout := g.generation, time.Duration(0)
	for _, current := range g.consumers {
		timeout = max(timeout, getRebalanceTimeout(current.request))
	}
	g.rebalanceTimer = g.startTimer(timeout, func() {
		if g.state == next && g.generation == generation {
			g.removeConsumers(func(c *consumer) bool { return !c.isWaiting() })
		}
	})
}

// advanceRebalance follows each change of the consumers.
func (g *group) advanceRebalance() {
	ctx, cancel := context.WithTimeout(context.Background(), service.DefaultTimeout)
	defer cancel()
	if len(g.consumers) == 0 {
		_ = g.releaseClaim(ctx) // A claim that remains expires.
		g.unloadGroup()
		return
	}
	g.beginRebalance()
	if !slices.ContainsFunc(g.consumers, func(c *consumer) bool { return !c.isWaiting() }) {
		g.startGeneration(ctx)
	}
}

func (g *group) beginRebalance() {
	if g.state != statePreparing {
		g.setState(statePreparing)
		for _, current := range g.consumers {
			current.endWait(outcome{err: kerr.RebalanceInProgress})
		}
	}
}

// startGeneration replaces the claim before any consumer learns of the generation. A commit of an
// earlier one is therefore either visible to the partition's next owner, or never takes effect.
func (g *group) startGeneration(ctx context.Context) {
	config := &g.coordinator.config
	claim, err := config.Store.ReplaceClaim(ctx, g.claim, config.Name, g.getRejoinTimeout())
	if err != nil {
		g.unloadGroup()
		return
	}
	leader := g.consumers[0]
	protocol, _ := g.selectProtocol(leader.request)
	g.claim, g.generation, g.protocol = claim, g.generation+1, protocol
	g.setState(stateCompleting)
	g.coordinator.rebalanceCount.Add(1)
	var subscriptions []kmsg.JoinGroupResponseMember
	for _, current := range g.consumers {
		metadata, _ := current.findSubscription(protocol)
		subscriptions = append(subscriptions, kmsg.JoinGroupResponseMember{MemberID: current.id, InstanceID: current.request.InstanceID, ProtocolMetadata: metadata})
	}
	for _, current := range g.consumers {
		response := &kmsg.JoinGroupResponse{Generation: g.generation, ProtocolType: &leader.request.ProtocolType, Protocol: &protocol, LeaderID: leader.id, MemberID: current.id}
		if current.assignment = nil; current == leader {
			response.Members = subscriptions
		}
		current.endWait(outcome{joined: response})
	}
}

// selectProtocol returns the first assignment protocol of request that all other consumers support.
func (g *group) selectProtocol(request *kmsg.JoinGroupRequest) (name string, exists bool) {
	for _, offered := range request.Protocols {
		if !slices.ContainsFunc(g.consumers, func(c *consumer) bool {
			_, isSupported := c.findSubscription(offered.Name)
			isSender := c.id == request.MemberID || c.hasInstanceID(request.InstanceID)
			return !isSender && (!isSupported || c.request.ProtocolType != request.ProtocolType)
		}) {
			return offered.Name, true
		}
	}
	return "", false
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
