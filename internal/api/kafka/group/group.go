package kafkagroup

import (
	"cmp"
	"context"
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

// state has the names that DescribeGroups reports. They are part of an entry's format.
type state string

const (
	stateEmpty state = EmptyStateName
	// statePreparing waits for every consumer's JoinGroup.
	statePreparing state = "PreparingRebalance"
	// stateCompleting waits for the assignments in the SyncGroup of the first consumer.
	stateCompleting state = "CompletingRebalance"
	stateStable     state = "Stable"
	// stateDead means that the group is unloaded.
	stateDead state = DeadStateName
)

// group has methods that require mutex. It is held during writes of the entry, so no request sees a change that is not stored.
type group struct {
	coordinator *Coordinator
	name        string

	mutex sync.Mutex
	// entry is the one that the group was loaded from, or has last written.
	entry                  kafkastate.GroupEntry
	state                  state
	generation             int32
	protocolType, protocol string
	// consumers starts with the one that computes the assignments.
	consumers      []*consumer
	rebalanceTimer *time.Timer
	// rejoinDeadline is zero unless the group was loaded from an entry without members. Those may join until then.
	rejoinDeadline time.Time
}

// unlock keeps no empty group in memory.
func (g *group) unlock() {
	if g.state == stateEmpty {
		_ = g.unloadGroup(nil)
	}
	g.mutex.Unlock()
}

// startTimer calls expire with the mutex if isDue is true then. It calls restart instead while
// the replicated state is unreachable, because consumers cannot find their coordinator without it.
func (g *group) startTimer(timeout time.Duration, isDue func() bool, expire, restart func()) *time.Timer {
	return time.AfterFunc(timeout, func() {
		time.Sleep(timeoutGracePeriod)
		g.mutex.Lock()
		defer g.unlock()
		if g.state == stateDead || !isDue() {
			return
		}
		if err := g.unloadIfOutdated(context.Background()); err != nil {
			restart()
		} else if g.state != stateDead {
			expire()
		}
	})
}

// addConsumer starts the session of member.
func (g *group) addConsumer(member kafkastate.Member) *consumer {
	added := &consumer{Member: member, memory: g.coordinator.memory.NewReservation(nil)}
	added.sessionTimer = g.startTimer(member.SessionTimeout, added.hasExpired, func() {
		_ = g.removeConsumers(func(c *consumer) bool { return c == added }, "its session expired")
	}, g.renewSessions)
	added.renewSession()
	g.consumers = append(g.consumers, added)
	return added
}

func (g *group) renewSessions() {
	for _, current := range g.consumers {
		current.renewSession()
	}
}

// findFirstConsumer returns nil if no consumer is selected.
func (g *group) findFirstConsumer(isSelected func(*consumer) bool) *consumer {
	if index := slices.IndexFunc(g.consumers, isSelected); index >= 0 {
		return g.consumers[index]
	}
	return nil
}

// findConsumer requires both IDs to match, unless instanceID is nil. An empty id is not that of a replaced consumer:
// librdkafka commits with it after its own session timeout, and exits if it is fenced.
func (g *group) findConsumer(id string, instanceID *string) (*consumer, error) {
	switch found := g.findFirstConsumer(func(c *consumer) bool { return c.hasInstanceID(instanceID) || instanceID == nil && c.ID == id }); {
	case found == nil || id == "":
		return nil, kerr.UnknownMemberID
	case found.ID != id:
		return nil, kerr.FencedInstanceID
	default:
		return found, nil
	}
}

// authorizeSender refuses a request in the name of another token's consumer. DescribeGroups shows every member ID.
func (g *group) authorizeSender(ctx context.Context, id string, instanceID *string) (err error) {
	for _, current := range g.consumers {
		if current.ID == id || current.hasInstanceID(instanceID) {
			err = cmp.Or(err, auth.GetGrant(ctx).AuthorizeCursorOwner(g.name, current.TokenName))
		}
	}
	return err
}

// discardConsumers fails the waiting requests of the selected consumers with cause, and returns those consumers.
func (g *group) discardConsumers(isSelected func(*consumer) bool, cause error) (discarded []*consumer) {
	g.consumers = slices.DeleteFunc(g.consumers, func(c *consumer) bool {
		if !isSelected(c) {
			return false
		}
		c.endWait(outcome{err: cause})
		c.sessionTimer.Stop()
		c.memory.Release()
		c.isDiscarded, discarded = true, append(discarded, c)
		return true
	})
	return discarded
}

// removeConsumers stores the removal, and rebalances the others.
func (g *group) removeConsumers(isSelected func(*consumer) bool, reason string) error {
	removed := g.discardConsumers(isSelected, kerr.UnknownMemberID)
	if len(g.consumers) == 0 {
		return g.deleteGroup()
	}
	wasStored := slices.ContainsFunc(removed, func(c *consumer) bool { return c.isStored })
	if wasStored {
		g.beginRebalance(removed[0], reason)
	}
	switch {
	case g.state == statePreparing && g.areAllWaiting():
		return g.startGeneration()
	case wasStored:
		return g.storeGroup()
	}
	return nil
}
