package kafkaapi

import (
	"context"
	"encoding/binary"
	"io"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// partitionedRegistry has seen no topic.
type partitionedRegistry struct{ leaderlessRegistry }

func (partitionedRegistry) GetTopic(context.Context, string) (service.Topic, error) {
	return service.Topic{}, problem.NoQuorum
}

// newPartitionedConfig describes the first of two gateways.
func newPartitionedConfig() Config {
	config := newConfig(servicetest.NewLog())
	config.Backend.TopicRegistry, config.Backend.Inspector = partitionedRegistry{}, servicetest.Member{Members: listMembers(service.RoleGateway, 2)}
	return config
}

func TestSaramaIsNotRedirectedToAGatewayWithoutALeader(t *testing.T) {
	config := newPartitionedConfig()
	config.InspectBroker = func(context.Context, string) (BrokerState, error) { return BrokerState{}, nil }
	conn := dialNewServer(t, config)
	conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: saramaSoftwareName})
	conn.sendRequest(&kmsg.MetadataRequest{})
	conn.expectClose()
}

func TestKafkaPythonGetsTheControllerButNoTopicsWithoutAQuorum(t *testing.T) {
	config := newPartitionedConfig()
	starting, listing := dialNewServer(t, config), dialNewServer(t, config)
	for _, conn := range []*testConn{starting, listing} {
		conn.version = kafkaPythonMetadataVersion
		conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: kafkaPythonSoftwareName})
	}
	expectedID := getNodeID(listMembers(service.RoleGateway, 2)[1])
	if response := starting.roundTrip(&kmsg.MetadataRequest{}).(*kmsg.MetadataResponse); response.ControllerID != expectedID || len(response.Brokers)+len(response.Topics) > 0 {
		t.Errorf("got %+v, expected only the controller %d", response, expectedID)
	}
	starting.sendRequest(&kmsg.MetadataRequest{})
	starting.expectClose()
	listing.sendRequest(&kmsg.MetadataRequest{IncludeTopicAuthorizedOperations: true})
	listing.expectClose()
}

func TestKafkaJSLearnsOtherBrokersFromASeedThatLacksItsTopic(t *testing.T) {
	conn := dialNewServer(t, newPartitionedConfig())
	conn.version = kafkaJSMetadataVersion
	_, err := conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, &kmsg.ApiVersionsRequest{Version: kafkaJSAPIVersionsVersion}, 1))
	requireNoError(t, err)
	var length int32
	requireNoError(t, binary.Read(conn, binary.BigEndian, &length))
	_, err = io.CopyN(io.Discard, conn, int64(length))
	requireNoError(t, err)
	body := &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new("scans")}}}
	if response := conn.roundTrip(body).(*kmsg.MetadataResponse); len(response.Topics) > 0 || len(response.Brokers) != 1 || response.Brokers[0].Host != "gateway-2" {
		t.Errorf("got %+v, expected only gateway-2", response)
	}
	requireCode(t, conn.roundTrip(body).(*kmsg.MetadataResponse).Topics[0].ErrorCode, kerr.LeaderNotAvailable)
}
