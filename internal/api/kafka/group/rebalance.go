package kafkagroup

import (
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
)

// setState bounds each phase of a rebalance, and the wait of a group without consumers.
func (g *group) setState(next state) {
	if g.state = next; g.rebalanceTimer != nil {
		g.rebalanceTimer.Stop()
		g.rebalanceTimer = nil
	}
	if next != statePreparing && next != stateCompleting {
		return
	}
	var timeout time.Duration
	for _, current := range g.consumers {
		timeout = max(timeout, current.RebalanceTimeout)
	}
	if len(g.consumers) == 0 {
		timeout = time.Until(g.rejoinDeadline)
	}
	var timer *time.Timer
	timer = g.startTimer(timeout, func() bool { return g.rebalanceTimer == timer }, g.expirePhase, func() { g.setState(next) })
	g.rebalanceTimer = timer
}

// expirePhase removes the consumers that the rebalance still waits for. As in Kafka, a static one that has
// not joined stays until its session ends, and the new generation assigns partitions to it.
func (g *group) expirePhase() {
	isPreparing := g.state == statePreparing
	isLate := func(c *consumer) bool { return !c.isWaiting() && (c.InstanceID == nil || !isPreparing) }
	if isPreparing && slices.ContainsFunc(g.consumers, (*consumer).isWaiting) {
		g.discardConsumers(isLate, kerr.UnknownMemberID)
		_ = g.startGeneration() // The waiting consumers get the error.
		return
	}
	if g.removeConsumers(isLate, "it missed the rebalance timeout") == nil && isPreparing && g.state == statePreparing {
		g.setState(statePreparing)
	}
}

func (g *group) areAllWaiting() bool {
	return !slices.ContainsFunc(g.consumers, func(c *consumer) bool { return !c.isWaiting() })
}

// beginRebalance logs what cause has done.
func (g *group) beginRebalance(cause *consumer, reason string) {
	if g.state == statePreparing {
		return
	}
	if g.state != stateEmpty {
		g.coordinator.config.Logger.Info("rebalancing a Kafka group",
			"group", g.name, "generation", g.generation, "client_id", cause.ClientID, "client", cause.ClientHost, "reason", reason)
	}
	g.setState(statePreparing)
	for _, current := range g.consumers {
		current.endWait(outcome{err: kerr.RebalanceInProgress})
	}
}

// startGeneration stores the generation before any consumer learns of it. A commit of an earlier one
// is therefore either visible to the partition's next owner, or never takes effect. Some consumer must be waiting.
func (g *group) startGeneration() error {
	leaderIndex := slices.IndexFunc(g.consumers, (*consumer).isWaiting)
	g.consumers[0], g.consumers[leaderIndex] = g.consumers[leaderIndex], g.consumers[0]
	g.protocol, _ = g.selectProtocol(g.consumers[0].Member, nil)
	g.generation++
	g.setState(stateCompleting)
	for _, current := range g.consumers {
		current.isStored, current.Assignment = true, nil
		current.reserveMemory() // It only shrinks.
	}
	if err := g.storeGroup(); err != nil {
		return err
	}
	g.coordinator.rebalanceCount.Add(1)
	for _, current := range g.consumers {
		current.endWait(outcome{joined: g.buildJoinResponse(current)})
	}
	return nil
}

// selectProtocol returns the first assignment protocol of member that all consumers but excluded support.
func (g *group) selectProtocol(member kafkastate.Member, excluded *consumer) (name string, exists bool) {
	for _, offered := range member.Protocols {
		if !slices.ContainsFunc(g.consumers, func(c *consumer) bool {
			_, isSupported := findSubscription(c.Member, offered.Name)
			return c != excluded && !isSupported
		}) {
			return offered.Name, true
		}
	}
	return "", false
}

// awaitOutcome runs without the mutex. If the connection ends first, it removes a consumer that cannot return because it
// does not know its ID. Any other keeps its partitions, because the connection also ends when this member stops.
func (g *group) awaitOutcome(ctx context.Context, waiter chan outcome) outcome {
	select {
	case result := <-waiter:
		return result
	case <-ctx.Done():
	}
	g.mutex.Lock()
	defer g.unlock()
	if len(waiter) > 0 {
		return <-waiter
	}
	_ = g.removeConsumers(func(c *consumer) bool { return c.waiter == waiter && !c.isStored }, "its connection ended")
	return outcome{err: kerr.NotCoordinator}
}
