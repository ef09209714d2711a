package kafkaapi

import (
	"net"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

const (
	// leaderAliasNodeID stands for whichever gateway is the client's, so that a follower can send it there whatever
	// the follower's own view of the gateways is. Only clients with quirkNeedsListedReplica get it.
	leaderAliasNodeID = 0
	// FollowerNodeID stands for whichever follower is the client's, so that new metadata moves a
	// consumer. With an ID for each follower, franz-go retries a dead one for 30 minutes.
	FollowerNodeID = 1
)

// getNodeID gives a gateway a permanent ID. If a second ID names the address that kafkajs was
// started with, kafkajs sends a Produce without its records.
func getNodeID(member service.Member) int32 {
	if member.Role == service.RoleFollower {
		return FollowerNodeID
	}
	return hashNodeID(member.Name)
}

// hashNodeID stays below 2^30, because older Java clients name their coordinator connections by 2^31-1 minus the ID.
func hashNodeID(text string) int32 { return max(int32(xxh3.HashString(text)>>34), FollowerNodeID+1) }

func formatAddress(listed kmsg.MetadataResponseBroker) string {
	return net.JoinHostPort(listed.Host, strconv.Itoa(int(listed.Port)))
}

// getClientNodeID returns the ID by which the client knows a broker.
func (s *server) getClientNodeID(received *request, listed broker) int32 {
	switch {
	case listed.NodeID <= FollowerNodeID:
		return listed.NodeID
	case received.quirks.has(quirkNeedsShortNodeIDs):
		// Short IDs need to be distinct only among the few brokers of one client.
		return max(listed.NodeID&(1<<24-1), FollowerNodeID+1)
	case received.quirks.has(quirkIgnoresCoordinatorAddress) && s.Store.GetFeatureLevel() >= wire.FeatureLevel4:
		// A gateway that has moved then has an unknown ID, for which the client loads metadata. Release v0.3.0 gives the permanent ID.
		return hashNodeID(formatAddress(listed.MetadataResponseBroker))
	}
	return listed.NodeID
}

// addLeaderAlias takes the result of describeBrokers. The alias is needed only beside a follower that does not lead.
func addLeaderAlias(response *kmsg.MetadataResponse, template *kmsg.MetadataResponseTopicPartition) {
	if template.Leader > FollowerNodeID && slices.Contains(template.Replicas, FollowerNodeID) {
		alias := response.Brokers[0]
		alias.NodeID = leaderAliasNodeID
		response.Brokers, template.Replicas = append(response.Brokers, alias), append(template.Replicas, alias.NodeID)
		template.ISR = template.Replicas
	}
}
