package kafkagroup

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/budget"
)

// Client describes the sender of a request.
type Client struct{ ID, Host string }

// outcome ends a JoinGroup or SyncGroup request that waits for other consumers.
type outcome struct {
	joined *kmsg.JoinGroupResponse
	synced *kmsg.SyncGroupResponse
	err    error
}

// consumer is what Kafka calls a member of a group.
type consumer struct {
	kafkastate.Member
	// isStored is true from the consumer's first generation. It does not know its ID until then.
	isStored    bool
	isDiscarded bool
	memory      budget.Reservation

	// waiter, unless nil, has capacity for the outcome of its JoinGroup in statePreparing, or of its
	// SyncGroup in stateCompleting. A consumer that waits needs no heartbeat.
	waiter       chan outcome
	sessionEnd   time.Time
	sessionTimer *time.Timer
}

func (c *consumer) renewSession() {
	c.sessionEnd = time.Now().Add(c.SessionTimeout)
	c.sessionTimer.Reset(c.SessionTimeout)
}

func (c *consumer) hasExpired() bool {
	return !c.isDiscarded && !c.isWaiting() && !time.Now().Before(c.sessionEnd)
}

func (c *consumer) isWaiting() bool { return c.waiter != nil }

func (c *consumer) endWait(result outcome) {
	if c.isWaiting() {
		c.waiter <- result
		c.waiter = nil
		c.renewSession()
	}
}

// reserveMemory covers the consumer's fields, and so also their encoding.
func (c *consumer) reserveMemory() bool {
	const consumerOverheadBytes, protocolOverheadBytes = 1024, 64
	byteCount := consumerOverheadBytes + len(c.ClientID) + len(c.Assignment)
	if c.InstanceID != nil {
		byteCount += len(*c.InstanceID)
	}
	for _, protocol := range c.Protocols {
		// The name may also be in the group.
		byteCount += protocolOverheadBytes + 2*len(protocol.Name) + len(protocol.Subscription)
	}
	return c.memory.Resize(byteCount)
}

func (c *consumer) hasInstanceID(instanceID *string) bool {
	return instanceID != nil && c.InstanceID != nil && *instanceID == *c.InstanceID
}

// findSubscription returns what member sent for an assignment protocol.
func findSubscription(member kafkastate.Member, protocol string) (subscription []byte, isSupported bool) {
	index := slices.IndexFunc(member.Protocols, func(offered kafkastate.Protocol) bool { return offered.Name == protocol })
	if index < 0 {
		return nil, false
	}
	return member.Protocols[index].Subscription, true
}
