package kafkagroup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/auth"
)

// minSkipAssignmentVersion is the first JoinGroup that can name the sender as the leader without making it assign.
const minSkipAssignmentVersion = 9

var errTooManyConsumers = fmt.Errorf("the group already has the limit of %d consumers; use fewer", maxConsumerCount)

// JoinGroup returns the current generation if the sender changes nothing. Otherwise it starts a rebalance,
// and waits until all consumers have joined that.
func (c *Coordinator) JoinGroup(ctx context.Context, client Client, request *kmsg.JoinGroupRequest) (*kmsg.JoinGroupResponse, error) {
	switch timeout := time.Duration(request.SessionTimeoutMillis) * time.Millisecond; {
	case timeout < minSessionTimeout || timeout > maxSessionTimeout:
		return nil, kerr.InvalidSessionTimeout
	case len(request.Protocols) > maxProtocolCount || len(request.ProtocolType) > maxProtocolTypeBytes:
		return nil, kerr.InconsistentGroupProtocol
	}
	current, err := c.lockCurrentGroup(ctx, request.Group)
	if err != nil {
		return nil, err
	}
	waiter := make(chan outcome, 1)
	err = current.joinConsumer(ctx, newMember(ctx, client, request), request, waiter)
	if current.unlock(); err != nil {
		return nil, err
	}
	result := current.awaitOutcome(ctx, waiter)
	return result.joined, result.err
}

// newMember copies what aliases the frame of request, whose padding no reservation covers.
func newMember(ctx context.Context, client Client, request *kmsg.JoinGroupRequest) kafkastate.Member {
	member := kafkastate.Member{
		ID: cmp.Or(request.MemberID, rand.Text()), InstanceID: request.InstanceID,
		ClientID: client.ID, ClientHost: client.Host, TokenName: auth.GetGrant(ctx).GetTokenName(),
		SessionTimeout: time.Duration(request.SessionTimeoutMillis) * time.Millisecond,
	}
	// Version 0 has only a session timeout.
	member.RebalanceTimeout = cmp.Or(time.Duration(max(request.RebalanceTimeoutMillis, 0))*time.Millisecond, member.SessionTimeout)
	for _, protocol := range request.Protocols {
		member.Protocols = append(member.Protocols, kafkastate.Protocol{Name: protocol.Name, Subscription: bytes.Clone(protocol.Metadata)})
	}
	return member
}

// findJoiner returns the consumer that sent request, or the static one that the sender replaces. It returns nil for a new consumer.
func (g *group) findJoiner(request *kmsg.JoinGroupRequest) (*consumer, error) {
	if request.MemberID != "" {
		return g.findConsumer(request.MemberID, request.InstanceID)
	}
	found := g.findFirstConsumer(func(c *consumer) bool { return c.hasInstanceID(request.InstanceID) })
	if found == nil && len(g.consumers) >= maxConsumerCount {
		return nil, g.refuseAsTooLarge(errTooManyConsumers)
	}
	return found, nil
}

func (g *group) joinConsumer(ctx context.Context, member kafkastate.Member, request *kmsg.JoinGroupRequest, waiter chan outcome) error {
	if err := g.authorizeSender(ctx, request.MemberID, request.InstanceID); err != nil {
		return err
	}
	joined, err := g.findJoiner(request)
	if err != nil {
		return err
	}
	hasOtherType := request.ProtocolType != g.protocolType
	hasOthers := slices.ContainsFunc(g.consumers, func(c *consumer) bool { return c != joined })
	if _, exists := g.selectProtocol(member, joined); !exists || hasOtherType && hasOthers {
		return kerr.InconsistentGroupProtocol
	}
	if joined == nil {
		joined = g.addConsumer(member)
	}
	previous := joined.Member
	member.InstanceID, member.Assignment = previous.InstanceID, previous.Assignment
	isReplacement := member.ID != previous.ID
	if isReplacement {
		joined.endWait(outcome{err: kerr.FencedInstanceID})
	}
	joined.endWait(outcome{err: kerr.RebalanceInProgress})
	if joined.Member = member; !joined.reserveMemory() {
		refusal := g.refuseAsTooLarge(errMemoryExhausted)
		return cmp.Or(g.removeConsumers(func(c *consumer) bool { return c == joined }, "its subscription is too large"), refusal)
	}
	joined.renewSession()
	g.protocolType = request.ProtocolType
	switch {
	case !joined.isStored || hasOtherType:
	case isReplacement && g.canReplaceInGeneration(previous, member):
		return g.answerReplacement(joined, previous.ID, request.Version, waiter)
	case !isReplacement && g.isRepeatedJoin(previous, joined):
		waiter <- outcome{joined: g.buildJoinResponse(joined)}
		return nil
	}
	reason := "it joined"
	if request.Reason != nil && *request.Reason != "" {
		reason = fmt.Sprintf("it joined: %.255s", *request.Reason)
	}
	g.beginRebalance(joined, reason)
	if joined.waiter = waiter; g.areAllWaiting() {
		return g.startGeneration()
	}
	return nil
}

// isRepeatedJoin is true for a consumer that has only missed its response, or changed its coordinator.
// The leader of a stable group joins to ask for a rebalance, as when a topic has appeared.
func (g *group) isRepeatedJoin(previous kafkastate.Member, joined *consumer) bool {
	isUnchanged := slices.EqualFunc(previous.Protocols, joined.Protocols, func(a, b kafkastate.Protocol) bool {
		return a.Name == b.Name && bytes.Equal(a.Subscription, b.Subscription)
	})
	return isUnchanged && (g.state == stateCompleting || g.state == stateStable && joined != g.consumers[0])
}

// canReplaceInGeneration reports whether a restarted static consumer can take the assignment of its predecessor.
func (g *group) canReplaceInGeneration(predecessor, successor kafkastate.Member) bool {
	if protocol, _ := g.selectProtocol(g.consumers[0].Member, nil); g.state != stateStable || protocol != g.protocol {
		return false
	}
	previous, _ := findSubscription(predecessor, g.protocol)
	next, _ := findSubscription(successor, g.protocol)
	return g.protocolType != ConsumerProtocolType || keepsAssignment(previous, next, predecessor.Assignment)
}

// answerReplacement stores the new member ID first, which fences the commits of the predecessor.
func (g *group) answerReplacement(joined *consumer, previousID string, version int16, waiter chan outcome) error {
	if err := g.storeGroup(); err != nil {
		return err
	}
	response := g.buildJoinResponse(joined)
	if joined == g.consumers[0] && version >= minSkipAssignmentVersion {
		response.SkipAssignment = true
	} else if joined == g.consumers[0] {
		response.LeaderID, response.Members = previousID, nil
	}
	waiter <- outcome{joined: response}
	return nil
}

func (g *group) buildJoinResponse(receiver *consumer) *kmsg.JoinGroupResponse {
	leader := g.consumers[0]
	response := &kmsg.JoinGroupResponse{
		Generation: g.generation, ProtocolType: new(g.protocolType), Protocol: new(g.protocol), LeaderID: leader.ID, MemberID: receiver.ID,
	}
	if receiver != leader {
		return response
	}
	for _, current := range g.consumers {
		subscription, _ := findSubscription(current.Member, g.protocol)
		response.Members = append(response.Members, kmsg.JoinGroupResponseMember{
			MemberID: current.ID, InstanceID: current.InstanceID, ProtocolMetadata: subscription,
		})
	}
	return response
}
