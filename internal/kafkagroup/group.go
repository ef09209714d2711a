package kafkagroup

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/kafkastate"
	"github.com/quorlog/quorlog/internal/service"
)

// DeadStateName is the state of a group that does not exist.
const DeadStateName = "Dead"

// state has the names that DescribeGroups reports.
type state string

const (
	stateEmpty state = "Empty"
	// statePreparing waits for every consumer's JoinGroup.
	statePreparing state = "PreparingRebalance"
	// stateCompleting waits for the assignments in the SyncGroup of the first consumer.
	stateCompleting state = "CompletingRebalance"
	stateStable     state = "Stable"
	stateDead       state = DeadStateName
)

// group has methods that require mutex. It is held during writes of the claim, so that the claim
// and the generation change together.
type group struct {
	coordinator *Coordinator
	name        string

	mutex      sync.Mutex
	state      state
	generation int32
	claim      kafkastate.GroupClaim
	protocol   string
	// consumers is ordered by age. The first one computes the assignments.
	consumers      []*consumer
	rebalanceTimer *time.Timer
}

// startTimer calls expire with the mutex, unless the group is dead by then.
func (g *group) startTimer(timeout time.Duration, expire func()) *time.Timer {
	return time.AfterFunc(timeout, func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.state != stateDead {
			expire()
		}
	})
}

func (g *group) addConsumer(client Client) *consumer {
	added := &consumer{id: rand.Text(), client: client, memory: g.coordinator.memory.NewReservation(nil)}
	added.sessionTimer = g.startTimer(maxSessionTimeout, func() {
		g.removeConsumers(func(c *consumer) bool { return !c.isWaiting() && !time.Now().Before(c.sessionEnd) })
	})
	g.consumers = append(g.consumers, added)
	return added
}

func (g *group) findConsumer(id string, instanceID *string) (*consumer, error) {
	if index := slices.IndexFunc(g.consumers, func(c *consumer) bool { return c.id == id }); index >= 0 {
		return g.consumers[index], nil
	}
	if slices.ContainsFunc(g.consumers, func(c *consumer) bool { return c.hasInstanceID(instanceID) }) {
		return nil, kerr.FencedInstanceID
	}
	return nil, kerr.UnknownMemberID
}

// discardConsumers fails the waiting requests of the selected consumers with cause, and reports whether there were any.
func (g *group) discardConsumers(isSelected func(*consumer) bool, cause error) bool {
	previousCount := len(g.consumers)
	g.consumers = slices.DeleteFunc(g.consumers, func(c *consumer) bool {
		if !isSelected(c) {
			return false
		}
		c.endWait(outcome{err: cause})
		c.sessionTimer.Stop()
		c.memory.Release()
		return true
	})
	return len(g.consumers) < previousCount
}

// removeConsumers rebalances the others.
func (g *group) removeConsumers(isSelected func(*consumer) bool) (hasRemoved bool) {
	if hasRemoved = g.discardConsumers(isSelected, kerr.UnknownMemberID); hasRemoved {
		g.advanceRebalance()
	}
	return hasRemoved
}

// unloadGroup makes the consumers find the coordinator and join again, after which they resume from the cursor.
func (g *group) unloadGroup() {
	g.discardConsumers(func(*consumer) bool { return true }, kerr.NotCoordinator)
	g.setState(stateDead)
	g.coordinator.mutex.Lock()
	defer g.coordinator.mutex.Unlock()
	delete(g.coordinator.groups, g.name)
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
		_ = g.coordinator.config.Store.DeleteClaim(ctx, g.claim) // A claim that remains is replaced or evicted.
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
	claim, err := config.Store.ReplaceClaim(ctx, g.claim, config.Name)
	if err != nil {
		g.unloadGroup()
		return
	}
	leader := g.consumers[0]
	protocol, _ := g.selectProtocol(leader.request)
	g.claim, g.generation, g.protocol = claim, g.generation+1, protocol
	g.setState(stateCompleting)
	var subscriptions []kmsg.JoinGroupResponseMember
	for _, current := range g.consumers {
		metadata, _ := current.findSubscription(protocol)
		subscriptions = append(subscriptions, kmsg.JoinGroupResponseMember{MemberID: current.id, InstanceID: current.request.InstanceID, ProtocolMetadata: metadata})
	}
	for _, current := range g.consumers {
		response := &kmsg.JoinGroupResponse{Generation: g.generation, Protocol: &protocol, LeaderID: leader.id, MemberID: current.id}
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
