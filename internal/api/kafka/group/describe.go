package kafkagroup

import (
	"cmp"
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
)

// ConsumerProtocolType is the protocol type of ordinary consumer groups, and is reported for a group without consumers.
const ConsumerProtocolType = "consumer"

// Summary is what ListGroups reports of a group.
type Summary struct{ State, ProtocolType string }

func (g *group) getSummary() Summary {
	return Summary{string(g.state), cmp.Or(g.protocolType, ConsumerProtocolType)}
}

// DescribeGroup has subscriptions and assignments only for a stable group, as in Kafka.
func (c *Coordinator) DescribeGroup(ctx context.Context, name string) (kmsg.DescribeGroupsResponseGroup, error) {
	described := kmsg.NewDescribeGroupsResponseGroup()
	current, err := c.lockCurrentGroup(ctx, name)
	if err != nil {
		return described, err
	}
	defer current.unlock()
	summary := current.getSummary()
	described.Group, described.State, described.ProtocolType, described.Protocol = name, summary.State, summary.ProtocolType, current.protocol
	for _, joined := range current.consumers {
		member := kmsg.DescribeGroupsResponseGroupMember{
			MemberID: joined.ID, InstanceID: joined.InstanceID, ClientID: joined.ClientID, ClientHost: joined.ClientHost,
		}
		if current.state == stateStable {
			member.ProtocolMetadata, _ = findSubscription(joined.Member, current.protocol)
			member.MemberAssignment = joined.Assignment
		}
		described.Members = append(described.Members, member)
	}
	return described, nil
}

// ListGroups returns the groups that this member should coordinate, among those with an entry and knownNames.
func (c *Coordinator) ListGroups(ctx context.Context, knownNames []string) (map[string]Summary, error) {
	entriesByGroup, err := c.config.Store.ListGroupEntries(ctx)
	if err != nil {
		return nil, err
	}
	for _, name := range knownNames {
		if _, exists := entriesByGroup[name]; !exists {
			entriesByGroup[name] = kafkastate.GroupEntry{State: EmptyStateName}
		}
	}
	summariesByName := map[string]Summary{}
	for name, entry := range entriesByGroup {
		if c.shouldCoordinate(name, entry) {
			summariesByName[name] = Summary{cmp.Or(entry.State, string(statePreparing)), cmp.Or(entry.ProtocolType, ConsumerProtocolType)}
		}
	}
	// The entry lacks the start of a rebalance.
	c.visitGroups(func(current *group) {
		if current.isCurrent(entriesByGroup[current.name]) {
			summariesByName[current.name] = current.getSummary()
		}
	})
	return summariesByName, nil
}
