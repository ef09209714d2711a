package kafkagroup

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/budget"
)

// Client describes the sender of a request.
type Client struct{ ID, Host string }

// outcome ends a JoinGroup or SyncGroup request that waits for other consumers.
type outcome struct {
	joined     *kmsg.JoinGroupResponse
	assignment []byte
	err        error
}

// consumer is what Kafka calls a member of a group.
type consumer struct {
	id        string
	client    Client
	tokenName string
	// request is its latest JoinGroup.
	request    *kmsg.JoinGroupRequest
	assignment []byte
	memory     budget.Reservation

	// waiter, unless nil, has capacity for the outcome of its JoinGroup in statePreparing, or of its
	// SyncGroup in stateCompleting. A consumer that waits needs no heartbeat.
	waiter       chan outcome
	sessionEnd   time.Time
	sessionTimer *time.Timer
}

func (c *consumer) renewSession() {
	timeout := time.Duration(c.request.SessionTimeoutMillis) * time.Millisecond
	c.sessionEnd = time.Now().Add(timeout)
	c.sessionTimer.Reset(timeout)
}

func (c *consumer) isWaiting() bool { return c.waiter != nil }

func (c *consumer) endWait(result outcome) {
	if c.isWaiting() {
		c.waiter <- result
		c.waiter = nil
		c.renewSession()
	}
}

// reserveMemory covers request, the assignment and the consumer's own fields.
func (c *consumer) reserveMemory() bool {
	const consumerOverheadBytes, protocolOverheadBytes = 1024, 64
	byteCount := consumerOverheadBytes + len(c.client.ID) + len(c.request.AppendTo(nil)) + protocolOverheadBytes*len(c.request.Protocols)
	return c.memory.Resize(byteCount + len(c.assignment))
}

func (c *consumer) hasInstanceID(instanceID *string) bool {
	return instanceID != nil && c.request.InstanceID != nil && *instanceID == *c.request.InstanceID
}

// findSubscription returns what the consumer sent for an assignment protocol.
func (c *consumer) findSubscription(protocol string) (metadata []byte, isSupported bool) {
	index := slices.IndexFunc(c.request.Protocols, func(offered kmsg.JoinGroupRequestProtocol) bool { return offered.Name == protocol })
	if index < 0 {
		return nil, false
	}
	return c.request.Protocols[index].Metadata, true
}
