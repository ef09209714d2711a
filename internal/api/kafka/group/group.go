package kafkagroup

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/auth"
)

// The states of a group without consumers, and of one that does not exist.
const (
	EmptyStateName = "Empty"
	DeadStateName  = "Dead"
)

// state has the names that DescribeGroups reports.
type state string

const (
	stateEmpty state = EmptyStateName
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
	// rejoinDeadline is when the consumers of the claim that the group was created with can no longer be expected to join.
	rejoinDeadline time.Time
	protocol       string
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

func (g *group) addConsumer(ctx context.Context, client Client) *consumer {
	added := &consumer{id: rand.Text(), client: client, tokenName: auth.GetGrant(ctx).GetTokenName(), memory: g.coordinator.memory.NewReservation(nil)}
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

// authorizeSender refuses a request in the name of another token's consumer. DescribeGroups shows every member ID.
func (g *group) authorizeSender(ctx context.Context, id string, instanceID *string) (err error) {
	for _, current := range g.consumers {
		if current.id == id || current.hasInstanceID(instanceID) {
			err = cmp.Or(err, auth.GetGrant(ctx).AuthorizeCursorOwner(g.name, current.tokenName))
		}
	}
	return err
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

// unloadGroup makes the consumers find the coordinator and join again, after which they resume from the cursors.
func (g *group) unloadGroup() {
	g.discardConsumers(func(*consumer) bool { return true }, kerr.NotCoordinator)
	g.setState(stateDead)
	g.coordinator.mutex.Lock()
	defer g.coordinator.mutex.Unlock()
	delete(g.coordinator.groups, g.name)
}
