package kafkaapi

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

func (c *testConn) fetchMetadata() (*kmsg.MetadataResponse, int32) {
	response := c.roundTrip(&kmsg.MetadataRequest{}).(*kmsg.MetadataResponse)
	return response, response.Topics[0].Partitions[0].Leader
}

func TestClientsSpreadOverALargeClusterAndMoveOnlyWithTheirGateway(t *testing.T) {
	config, members := newConfig(servicetest.NewLog()), append(listMembers(service.RoleGateway, 600), listMembers(service.RoleFollower, 30)...)
	config.Backend.Inspector = servicetest.Member{Status: service.Status{HasQuorum: true}, Members: slices.Clone(members)}
	before := dialNewServer(t, config)
	members[0].State = service.Suspect
	config.Backend.Inspector = servicetest.Member{Status: service.Status{HasQuorum: true}, Members: members}
	after := dialNewServer(t, config)
	clientCounts := map[string]int{}
	for index := range 3000 {
		before.clientID, after.clientID = fmt.Sprint(index), fmt.Sprint(index)
		response, leader := before.fetchMetadata()
		if _, nextLeader := after.fetchMetadata(); (nextLeader != leader) != (response.Brokers[0].Host == members[0].Name) || len(response.Brokers) > 6 {
			t.Fatalf("a client with the brokers %+v moved from %d to %d", response.Brokers, leader, nextLeader)
		}
		for _, listed := range response.Brokers {
			if listed.NodeID == leader || listed.NodeID == FollowerNodeID {
				clientCounts[listed.Host]++
			}
		}
	}
	for _, member := range members {
		if limit := map[service.Role]int{service.RoleGateway: 20, service.RoleFollower: 150}[member.Role]; clientCounts[member.Name] > limit {
			t.Errorf("%s has %d clients, expected at most %d", member.Name, clientCounts[member.Name], limit)
		}
	}
}

func TestMetadataOmitsSlowGatewaysUnlessTheyAreTheMajority(t *testing.T) {
	for slowCount, expectedCount := range []int{3, 2, 3, 3} {
		members := listMembers(service.RoleGateway, 3)
		// Another member's report does not count.
		members[2].Impairments = []service.Impairment{{Cause: service.ImpairmentSlow, Reporter: members[0].Name}}
		for index := range slowCount {
			members[index].Impairments = []service.Impairment{{Cause: service.ImpairmentSlow, Reporter: members[index].Name}}
		}
		config := newConfig(servicetest.NewLog())
		config.Backend.Inspector = servicetest.Member{Status: service.Status{HasQuorum: true}, Members: members}
		response, _ := dialNewServer(t, config).fetchMetadata()
		isFirstListed := slices.ContainsFunc(response.Brokers, func(listed kmsg.MetadataResponseBroker) bool { return listed.Host == members[0].Name })
		if len(response.Brokers) != expectedCount || isFirstListed != (slowCount != 1) {
			t.Errorf("with %d slow gateways the brokers are %+v, expected %d", slowCount, response.Brokers, expectedCount)
		}
	}
}

func TestConfluentClientsGetNodeIDsWhoseHighestByteIsZero(t *testing.T) {
	fullID := getNodeID(listMembers(service.RoleGateway, 1)[0])
	if fullID < 1<<24 {
		t.Fatalf("the gateway has node ID %d, expected one of over 24 bits", fullID)
	}
	for softwareName, expectedID := range map[string]int32{"confluent-kafka-python": fullID % (1 << 24), javaSoftwareName: fullID} {
		conn := dialNewServer(t, newConfig(servicetest.NewLog()))
		conn.roundTrip(&kmsg.ApiVersionsRequest{ClientSoftwareName: softwareName})
		response, leader := conn.fetchMetadata()
		found := conn.roundTrip(&kmsg.FindCoordinatorRequest{CoordinatorKeys: []string{"billing"}}).(*kmsg.FindCoordinatorResponse)
		ids := []int32{response.ControllerID, response.Brokers[0].NodeID, leader, found.Coordinators[0].NodeID}
		if slices.Min(ids) != expectedID || slices.Max(ids) != expectedID {
			t.Errorf("%s got the node IDs %v, expected only %d", softwareName, ids, expectedID)
		}
	}
}

func TestMetadataListsAnAddressOnceWithTheNodeIDOfItsLiveMember(t *testing.T) {
	for _, role := range []service.Role{service.RoleGateway, service.RoleFollower} {
		for _, hasQuorum := range []bool{false, true} {
			gateway := listMembers(service.RoleGateway, 1)[0]
			former := service.Member{Name: "former", Role: role, State: service.Dead, KafkaAddress: gateway.KafkaAddress}
			for _, members := range [][]service.Member{{former, gateway}, {gateway, former}} {
				config := newConfig(servicetest.NewLog())
				config.Backend.Inspector = servicetest.Member{Status: service.Status{HasQuorum: hasQuorum}, Members: members}
				conn := dialNewServer(t, config)
				conn.version = kafkaJSMetadataVersion
				if response, leader := conn.fetchMetadata(); len(response.Brokers) != 1 || leader != getNodeID(gateway) {
					t.Errorf("with a former %s and hasQuorum=%t, the brokers are %+v, expected only node %d", role, hasQuorum, response.Brokers, getNodeID(gateway))
				}
			}
		}
	}
}

func TestMetadataOmitsGatewaysThatRefuseConnectionsBeforeGossipListsThemAsDead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gatewayCount, survivorCount = 40, 4
		members := listMembers(service.RoleGateway, gatewayCount)
		for i := range members {
			members[i].Address = strconv.Itoa(i)
		}
		var runningCount atomic.Int64
		inspector := servicetest.Member{Status: service.Status{HasQuorum: true}, Members: members}
		c := connection{server: &server{Config: newConfig(servicetest.NewLog())}}
		c.Backend.Inspector = inspector
		c.topology.inspector = inspector
		c.topology.inspectBroker = func(_ context.Context, address string) (BrokerState, error) {
			if index, _ := strconv.ParseInt(address, 10, 64); index >= runningCount.Load() {
				return BrokerState{}, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
			}
			return BrokerState{}, nil
		}
		for _, expectedCount := range []int{gatewayCount, survivorCount, gatewayCount} {
			runningCount.Store(int64(expectedCount))
			time.Sleep(2 * brokerCheckLifetime)
			named := map[string]bool{}
			for index := range 1000 {
				for _, listed := range c.selectClientBrokers(&request{clientID: strconv.Itoa(index)}) {
					named[listed.name] = true
				}
				synctest.Wait()
			}
			if len(named) != expectedCount || slices.ContainsFunc(members[:expectedCount], func(running service.Member) bool { return !named[running.Name] }) {
				t.Errorf("metadata names %v, expected the first %d gateways", slices.Sorted(maps.Keys(named)), expectedCount)
			}
		}
	})
}

// crash-3095
func TestBoundOfAMetadataResponseCoversEveryVersion(t *testing.T) {
	partition := kmsg.MetadataResponseTopicPartition{Replicas: make([]int32, 200), ISR: make([]int32, 200)}
	response := &kmsg.MetadataResponse{
		ClusterID: new(strings.Repeat("f", 32)),
		Brokers:   slices.Repeat([]kmsg.MetadataResponseBroker{{Host: strings.Repeat("h", 253)}}, 200),
		Topics:    slices.Repeat([]kmsg.MetadataResponseTopic{{Topic: new(strings.Repeat("t", 249)), Partitions: []kmsg.MetadataResponseTopicPartition{partition}}}, 200),
	}
	for version := range response.MaxVersion() + 1 {
		if length := len(encodeResponse(nil, &request{key: kmsg.Metadata, version: version, isFlexible: true}, response)); length > boundMetadataBytes(response) {
			t.Errorf("version %d has %d bytes, and the bound is %d", version, length, boundMetadataBytes(response))
		}
	}
}
