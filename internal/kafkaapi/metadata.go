package kafkaapi

import (
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/service"
)

// kafkaJSMetadataVersion identifies kafkajs, which keeps a preferred replica for 5 minutes whatever
// happens to the leader. It restarts its consumer only if that replica is listed and refuses connections.
const kafkaJSMetadataVersion = 6

// serveMetadata names the client's own gateway as the partition's leader, and all its other brokers as replicas.
func (c *connection) serveMetadata(_ context.Context, received *request, body *kmsg.MetadataRequest) kmsg.Response {
	clusterID := c.Backend.HistoryGuard.FindClusterID()
	response, partition := kmsg.NewPtrMetadataResponse(), kmsg.NewMetadataResponseTopicPartition()
	for _, listed := range c.selectClientBrokers(received) {
		if !slices.Contains(partition.Replicas, listed.NodeID) {
			response.Brokers, partition.Replicas = append(response.Brokers, listed.MetadataResponseBroker), append(partition.Replicas, listed.NodeID)
		}
	}
	if len(response.Brokers) == 0 || clusterID.IsZero() {
		partition.Leader, partition.ErrorCode = -1, kerr.LeaderNotAvailable.Code
	} else {
		// Without a gateway the leader is a follower, so that consumers continue.
		partition.Leader, partition.LeaderEpoch, partition.ISR = partition.Replicas[0], getLeaderEpoch(clusterID), partition.Replicas
		response.ClusterID, response.ControllerID = new(clusterID.String()), partition.Leader
	}
	requested := body.Topics
	if requested == nil || body.Version == 0 && len(requested) == 0 {
		requested = []kmsg.MetadataRequestTopic{{Topic: new(Topic)}}
	}
	for _, current := range requested {
		topic := kmsg.NewMetadataResponseTopic()
		if topic.Topic = current.Topic; *current.Topic == Topic {
			topic.Partitions = []kmsg.MetadataResponseTopicPartition{partition}
		} else {
			topic.ErrorCode = kerr.UnknownTopicOrPartition.Code
		}
		response.Topics = append(response.Topics, topic)
	}
	return response
}

// selectClientBrokers returns the partition's leader first. A broker may occur more than once.
func (c *connection) selectClientBrokers(received *request) []broker {
	view, key := c.topology.getTopology(), c.getRoutingKey(received)
	gateways, followers := view.selectGateways(key), selectBrokers(view.followers, key, 1)
	if received.version == kafkaJSMetadataVersion && len(followers) == 0 {
		followers = selectBrokers(view.unreachableFollowers, key, 1)
	}
	if c.Backend.GetStatus().HasQuorum {
		return slices.Concat(gateways, followers, view.coordinators)
	}
	// A partitioned member lists all others as dead, and its clients would then know only that member.
	unreachable := selectBrokers(view.unreachableGateways, key, gatewaysPerClient)
	if c.Role == service.RoleFollower {
		return slices.Concat(gateways, followers, view.coordinators, unreachable)
	}
	// If this gateway named itself as the leader, a client that loads metadata from it would never move.
	otherGateways := slices.DeleteFunc(slices.Concat(gateways, unreachable), func(other broker) bool { return other.name == c.Name })
	return slices.Concat(otherGateways, gateways, followers, view.coordinators)
}
