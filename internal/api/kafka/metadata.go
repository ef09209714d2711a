package kafkaapi

import (
	"cmp"
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// serveMetadata names the client's own gateway as the leader of every partition, and all its other brokers as replicas.
func (c *connection) serveMetadata(ctx context.Context, received *request, body *kmsg.MetadataRequest) kmsg.Response {
	topics := c.findRequestedTopics(ctx, received, body)
	response, template := c.describeBrokers(received)
	// An admin client loads the brokers without topics, and would get the groups of one gateway twice.
	if len(topics) > 0 && received.quirks.has(quirkNeedsListedReplica) {
		addLeaderAlias(response, &template)
	}
	response.AuthorizedOperations = clusterOperations.encodeOperations(received.grant, body.IncludeClusterAuthorizedOperations)
	// All topics share one array of partitions.
	var partitions []kmsg.MetadataResponseTopicPartition
	for _, found := range topics {
		result := kmsg.MetadataResponseTopic{Topic: &found.Name, TopicID: found.id, ErrorCode: received.reportError(metadataErrors, found.err)}
		if len(body.Topics) > 0 && !c.metadataDelay.recordResult(found.Name, result.ErrorCode) {
			received.namesNewTopic = true
		}
		operations := operationTable{}
		if found.err == nil {
			for template.Partition = int32(len(partitions)); len(partitions) < found.PartitionCount; template.Partition++ {
				partitions = append(partitions, template)
			}
			result.TopicID, result.Partitions, operations = getTopicID(found.Name), partitions[:found.PartitionCount], topicOperations
			// Patterns omit internal topics. One that matched the whole log would get each record twice.
			result.IsInternal = found.Name == event.WholeLogTopic || event.IsReservedTopic(found.Name)
		}
		result.AuthorizedOperations = operations.encodeOperations(received.grant, body.IncludeTopicAuthorizedOperations)
		response.Topics = append(response.Topics, result)
	}
	if received.hasStaleTopics {
		c.redirectClient(received, body, response)
	}
	return response
}

func (c *connection) serveDescribeCluster(_ context.Context, received *request, body *kmsg.DescribeClusterRequest) kmsg.Response {
	response := kmsg.NewPtrDescribeClusterResponse()
	described, _ := c.describeBrokers(received)
	switch {
	case body.EndpointType != response.EndpointType:
		response.ErrorCode = received.reportError(adminErrors, kerr.MismatchedEndpointType)
	case described.ClusterID == nil:
		response.ErrorCode = received.reportError(adminErrors, kerr.BrokerNotAvailable)
	default:
		response.ClusterID, response.ControllerID = *described.ClusterID, described.ControllerID
		response.ClusterAuthorizedOperations = clusterOperations.encodeOperations(received.grant, body.IncludeClusterAuthorizedOperations)
		response.Brokers = mapSlice(described.Brokers, func(listed kmsg.MetadataResponseBroker) kmsg.DescribeClusterResponseBroker {
			return kmsg.DescribeClusterResponseBroker{NodeID: listed.NodeID, Host: listed.Host, Port: listed.Port}
		})
	}
	return response
}

// describeBrokers returns a response without topics, and the description that fits every partition.
func (c *connection) describeBrokers(received *request) (*kmsg.MetadataResponse, kmsg.MetadataResponseTopicPartition) {
	clusterID := c.Backend.HistoryGuard.FindClusterID()
	response, template := kmsg.NewPtrMetadataResponse(), kmsg.NewMetadataResponseTopicPartition()
	for _, listed := range c.bypassUnreachableFollower(received, c.selectClientBrokers(received)) {
		listed.NodeID = c.getClientNodeID(received, listed)
		// A redirected client would keep sending its requests to this member.
		isOmitted := received.hasStaleTopics && listed.name == c.Name && len(response.Brokers) > 0
		if !isOmitted && !slices.Contains(template.Replicas, listed.NodeID) {
			response.Brokers, template.Replicas = append(response.Brokers, listed.MetadataResponseBroker), append(template.Replicas, listed.NodeID)
		}
	}
	if len(response.Brokers) == 0 || clusterID.IsZero() {
		template.Leader, template.ErrorCode = -1, kerr.LeaderNotAvailable.Code
		return response, template
	}
	// Without a gateway the leader is a follower, so that consumers continue.
	template.Leader, template.ISR = template.Replicas[0], template.Replicas
	response.ClusterID, response.ControllerID = new(clusterID.String()), template.Leader
	if !received.quirks.has(quirkTrustsLeaderEpoch) {
		template.LeaderEpoch = getLeaderEpoch(clusterID)
	}
	return response, template
}

// selectClientBrokers returns the partition's leader first. A broker may occur more than once.
func (c *connection) selectClientBrokers(received *request) []broker {
	for {
		if brokers := c.selectUncheckedBrokers(received); c.topology.checkBrokers(brokers, c.Name) {
			return c.topology.preferGatewayWithLeader(brokers)
		}
	}
}

func (c *connection) selectUncheckedBrokers(received *request) []broker {
	view, key := c.topology.getTopology(), c.getRoutingKey(received)
	gateways, followers := view.selectGateways(key), selectBrokers(view.followers, key, 1)
	if received.quirks.has(quirkKeepsReadReplica) && len(followers) == 0 {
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

// boundMetadataBytes returns an upper bound of the frame of a Metadata response in any version, and 0 for another response.
func boundMetadataBytes(response kmsg.Response) int {
	// These cover the fields of fixed length, and the lengths of the others.
	const frameBytes, brokerBytes, topicBytes, partitionBytes, nodeIDBytes = 128, 24, 32, 26, 4
	metadata, isMetadata := response.(*kmsg.MetadataResponse)
	if !isMetadata {
		return 0
	}
	byteCount := frameBytes
	for _, listed := range metadata.Brokers {
		byteCount += brokerBytes + len(listed.Host) + len(*cmp.Or(listed.Rack, new("")))
	}
	for _, topic := range metadata.Topics {
		byteCount += topicBytes + len(*cmp.Or(topic.Topic, new("")))
		for i := range topic.Partitions {
			partition := &topic.Partitions[i]
			byteCount += partitionBytes + nodeIDBytes*(len(partition.Replicas)+len(partition.ISR)+len(partition.OfflineReplicas))
		}
	}
	return byteCount
}
