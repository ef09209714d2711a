package kafkaapi

import (
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A member without a quorum cannot confirm its list of all topics. The response has no field for an error, and clients take a topic
// that it omits for deleted, so the member closes the connection, after which clients ask another broker. A client that starts
// with that request knows no other. It gets a response only if it takes that for a redirection, and not for the list.

// incompleteListName is no valid name of a topic.
const incompleteListName = "(incomplete list: this member has no quorum)"

var errStaleTopics = errors.New("the member has no quorum, so its list of all topics may be incomplete")

// redirectClient takes a response whose list of topics may be incomplete.
func (c *connection) redirectClient(received *request, body *kmsg.MetadataRequest, response *kmsg.MetadataResponse) {
	switch {
	case received.quirks.has(quirkTakesOnlyBrokers):
		// The client never leaves a bootstrap server that accepts connections.
		return
	case received.quirks.has(quirkIgnoresEmptyBrokerList) && !body.IncludeTopicAuthorizedOperations:
		response.Brokers, response.Topics = nil, nil
	case received.quirks.has(quirkRetriesUnknownTopic) && c.mayOtherGatewayHaveLeader(received):
		// The client fails if none of the listed brokers has the list.
		response.Topics = append(response.Topics, kmsg.MetadataResponseTopic{Topic: new(incompleteListName), ErrorCode: kerr.UnknownTopicOrPartition.Code})
	default:
		received.fatalError = errStaleTopics
	}
	c.isRedirected = true
}

// mayOtherGatewayHaveLeader is false while the whole cluster lacks a quorum. A redirection would then only replace the client's last complete list.
func (c *connection) mayOtherGatewayHaveLeader(received *request) bool {
	for _, listed := range c.selectClientBrokers(received) {
		if listed.name != c.Name && listed.NodeID != FollowerNodeID && !c.topology.isKnownLeaderless(listed) {
			return true
		}
	}
	return false
}
