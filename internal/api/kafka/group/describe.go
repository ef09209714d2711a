package kafkagroup

import (
	"context"
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// ConsumerProtocolType is the protocol type of ordinary consumer groups.
const ConsumerProtocolType = "consumer"

// DescribeGroup omits the consumers that have not joined at this member yet.
func (c *Coordinator) DescribeGroup(ctx context.Context, name string) (kmsg.DescribeGroupsResponseGroup, error) {
	described := kmsg.NewDescribeGroupsResponseGroup()
	described.Group, described.ProtocolType = name, ConsumerProtocolType
	if err := c.checkGroupClaim(ctx, name); err != nil && !errors.Is(err, kerr.NotCoordinator) {
		return described, err
	}
	current := c.lockGroup(name)
	if current == nil {
		claim, err := c.getReplaceableClaim(ctx, name)
		described.State = string(getUnloadedState(claim))
		return described, err
	}
	defer current.mutex.Unlock()
	described.State, described.Protocol = string(current.state), current.protocol
	for _, joined := range current.consumers {
		metadata, _ := joined.findSubscription(current.protocol)
		described.ProtocolType = joined.request.ProtocolType
		described.Members = append(described.Members, kmsg.DescribeGroupsResponseGroupMember{
			MemberID: joined.id, InstanceID: joined.request.InstanceID, ClientID: joined.client.ID, ClientHost: joined.client.Host,
			ProtocolMetadata: metadata, MemberAssignment: joined.assignment,
		})
	}
	return described, nil
}
