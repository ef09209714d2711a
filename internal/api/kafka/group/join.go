package kafkagroup

import (
	"bytes"
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// JoinGroup starts a rebalance, and waits until all consumers have joined it.
func (c *Coordinator) JoinGroup(ctx context.Context, client Client, request *kmsg.JoinGroupRequest) (*kmsg.JoinGroupResponse, error) {
	if timeout := time.Duration(request.SessionTimeoutMillis) * time.Millisecond; timeout < minSessionTimeout || timeout > maxSessionTimeout {
		return nil, kerr.InvalidSessionTimeout
	}
	if err := c.checkGroupClaim(ctx, request.Group); err != nil {
		return nil, err
	}
	current, err := c.lockOrCreateGroup(ctx, request.Group)
	if err != nil {
		return nil, err
	}
	waiter := make(chan outcome, 1)
	if err = current.joinConsumer(ctx, client, request, waiter); current.state == stateEmpty {
		current.unloadGroup()
	}
	if current.mutex.Unlock(); err != nil {
		return nil, err
	}
	result := current.awaitOutcome(ctx, waiter)
	return result.joined, result.err
}

// copyJoinRequest omits what aliases the frame of request, whose padding no reservation covers.
func copyJoinRequest(request *kmsg.JoinGroupRequest) *kmsg.JoinGroupRequest {
	copied := *request
	copied.UnknownTags, copied.Protocols = kmsg.Tags{}, make([]kmsg.JoinGroupRequestProtocol, len(request.Protocols))
	for i, protocol := range request.Protocols {
		copied.Protocols[i] = kmsg.JoinGroupRequestProtocol{Name: protocol.Name, Metadata: bytes.Clone(protocol.Metadata)}
	}
	return &copied
}

func (g *group) joinConsumer(ctx context.Context, client Client, request *kmsg.JoinGroupRequest, waiter chan outcome) error {
	if err := g.authorizeSender(ctx, request.MemberID, request.InstanceID); err != nil {
		return err
	}
	if _, exists := g.selectProtocol(request); !exists || len(request.Protocols) > maxProtocolCount {
		return kerr.InconsistentGroupProtocol
	}
	joined, err := g.findConsumer(request.MemberID, request.InstanceID)
	if request.MemberID == "" {
		g.discardConsumers(func(c *consumer) bool { return c.hasInstanceID(request.InstanceID) }, kerr.FencedInstanceID)
		if len(g.consumers) == maxConsumerCount {
			return kerr.GroupMaxSizeReached
		}
		joined = g.addConsumer(ctx, client)
	} else if err != nil {
		return err
	}
	if joined.request = copyJoinRequest(request); !joined.reserveMemory() {
		g.removeConsumers(func(c *consumer) bool { return c == joined })
		return kerr.CoordinatorNotAvailable
	}
	g.beginRebalance()
	joined.endWait(outcome{err: kerr.RebalanceInProgress})
	joined.waiter = waiter
	g.advanceRebalance()
	return nil
}
