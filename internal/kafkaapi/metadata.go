package kafkaapi

import (
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// kafkaJSMetadataVersion identifies kafkajs, which keeps a preferred replica for 5 minutes whatever
// happens to the leader. It starts over only if that replica is listed and refuses connections.
const kafkaJSMetadataVersion = 6

// serveMetadata names the client's own gateway as the partition's leader, and all its other brokers as replicas.
func (c *connection) serveMetadata(_ context.Context, received *request, body *kmsg.MetadataRequest) kmsg.Response {
	view, key, clusterID := c.topology.getTopology(), c.getRoutingKey(received), c.Backend.HistoryGuard.FindClusterID()
	brokers := slices.Concat(view.selectGateways(key), selectBrokers(view.followers, key, 1), view.coordinators)
	if body.Version == kafkaJSMetadataVersion && len(view.followers) == 0 {
		brokers = append(brokers, selectBrokers(view.unreachableFollowers, key, 1)...)
	}
	// A member that is cut off takes all others for dead, and its clients would then know only that member.
	if !c.Backend.GetStatus().HasQuorum {
		brokers = append(brokers, selectBrokers(view.unreachableGateways, key, gatewaysPerClient)...)
	}
	response, partition := kmsg.NewPtrMetadataResponse(), kmsg.NewMetadataResponseTopicPartition()
	for _, listed := range brokers {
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
