package kafkaapi

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/api/metrics"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// newRoutingMembers returns a connection to each member of a cluster, by name.
func newRoutingMembers(configure func(*Config)) map[string]*connection {
	members, connections := append(listMembers(service.RoleGateway, 8), listMembers(service.RoleFollower, 3)...), map[string]*connection{}
	for index := range members {
		members[index].Address = members[index].Name
	}
	for index, member := range members {
		config := newConfig(servicetest.NewLog())
		config.Name, config.Role, config.Registry, config.Consumers = member.Name, member.Role, metrics.NewRegistry(), NewConsumerTracker(member.Role)
		config.Backend.Inspector = servicetest.Member{Status: service.Status{HasQuorum: true}, Members: members}
		config.CheckConsumer = func(_ context.Context, address string, key uint64) (bool, error) {
			return connections[address].Consumers.IsConsumerMissing(key), nil
		}
		config.InspectBroker = func(_ context.Context, address string) (BrokerState, error) {
			return BrokerState{HasLeader: true, SharedKeys: connections[address].SharedKeys.ListKeys()}, nil
		}
		configure(&config)
		connections[member.Name] = &connection{server: newServer(config), clientHost: fmt.Sprint("10.0.0.", index)}
	}
	return connections
}

// listDistinctBrokers returns the distinct answers of the members.
func listDistinctBrokers(connections map[string]*connection, received *request) (answers []string) {
	for _, current := range connections {
		response, _ := current.describeBrokers(received)
		answers = append(answers, fmt.Sprint(response.Brokers))
	}
	return sortDistinct(answers)
}

func TestMembersThatSeeDifferentAddressesAgreeFromLevel4(t *testing.T) {
	for name, configure := range map[string]func(*Config){
		"default": func(*Config) {},
		"level 3": func(config *Config) {
			config.Store.GetFeatureLevel = func() wire.FeatureLevel { return wire.FeatureLevel3 }
		},
	} {
		if answers := listDistinctBrokers(newRoutingMembers(configure), &request{clientID: "rdkafka"}); (len(answers) == 1) != (name == "default") {
			t.Errorf("%s: the members have %d distinct answers", name, len(answers))
		}
	}
}

func TestKeyOfManyHostsIsReportedOnce(t *testing.T) {
	var detector SharedKeyDetector
	for key := range routingKey(maxSharedKeys + 1) {
		for index := range 4 * minSharingHosts {
			if isReported := detector.addHost(key, fmt.Sprint(index/2)); isReported != (index == 2*(minSharingHosts-1)) {
				t.Fatalf("request %d of key %d has isReported=%t", index, key, isReported)
			}
		}
	}
	if keys := detector.ListKeys(); len(keys) != maxSharedKeys || keys[0] != 1 {
		t.Errorf("the shared keys are %v, expected the last %d", keys, maxSharedKeys)
	}
}

func TestOnlyOpenConnectionsCountAsHostsOfAClientID(t *testing.T) {
	for _, test := range []struct {
		clientID         string
		openCount        int
		isSharedExpected bool
	}{{"billing", 0, false}, {"billing", 1, true}, {"rdkafka", 0, false}, {"rdkafka", 1, true}} {
		gateway := newRoutingMembers(func(*Config) {})["gateway-1"]
		for index := range minSharingHosts {
			for connectionIndex := range 2 {
				c := &connection{server: gateway.server, clientHost: fmt.Sprint("10.1.0.", index)}
				c.recordHost(&request{key: kmsg.Produce, clientID: test.clientID})
				if connectionIndex >= test.openCount {
					c.releaseHost()
				}
			}
		}
		if isShared := len(gateway.SharedKeys.ListKeys()) > 0; isShared != test.isSharedExpected {
			t.Errorf("%+v: isShared=%t", test, isShared)
		}
	}
}

func TestMembersSpreadAKeyOnceItsGatewayHasSeenManyHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connections, received := newRoutingMembers(func(*Config) {}), &request{key: kmsg.Produce, clientID: "rdkafka"}
		connectHosts := func(member *connection) {
			for index := range minSharingHosts {
				(&connection{server: member.server, clientHost: fmt.Sprint("10.1.0.", index)}).recordHost(received)
			}
			time.Sleep(brokerCheckLifetime + time.Second)
		}
		countAnswers := func() int {
			var answers []string
			for index := range 20 {
				for _, current := range connections {
					current.clientHost = fmt.Sprint("10.1.0.", index)
				}
				if answers = append(answers, listDistinctBrokers(connections, received)...); len(answers) != index+1 {
					t.Fatalf("the members disagree about host %d: %v", index, answers[index:])
				}
			}
			return len(sortDistinct(answers))
		}
		brokers := connections["gateway-1"].selectClientBrokers(received)
		if connectHosts(connections[brokers[1].name]); countAnswers() != 1 {
			t.Error("the hosts that another gateway has seen have changed the key")
		}
		if connectHosts(connections[brokers[0].name]); countAnswers() < 10 {
			t.Errorf("20 hosts get %d distinct answers, expected at least 10", countAnswers())
		}
	})
}

func TestAllMembersBypassTheFollowerOfAConsumerThatDoesNotArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connections, received := newRoutingMembers(func(*Config) {}), &request{clientID: "billing", quirks: quirkStaysWithReplica}
		brokers := connections["gateway-1"].selectClientBrokers(received)
		followerIndex := slices.IndexFunc(brokers, func(listed broker) bool { return listed.NodeID == FollowerNodeID })
		gateway, follower := connections[brokers[0].name], connections[brokers[followerIndex].name]
		expectReplicaAfter := func(delay time.Duration, expected *connection) {
			t.Helper()
			time.Sleep(delay)
			response, _ := gateway.describeBrokers(received)
			if answers := listDistinctBrokers(connections, received); len(answers) != 1 || response.Brokers[followerIndex].Host != expected.Name {
				t.Fatalf("the members answer %v, expected the address of %s for node %d", answers, expected.Name, FollowerNodeID)
			}
		}
		// A producer is never redirected.
		expectReplicaAfter(0, follower)
		expectReplicaAfter(followerArrivalTimeout, follower)
		gateway.trackFetch(received, 0, true)
		expectReplicaAfter(followerArrivalTimeout, follower)
		expectReplicaAfter(followerArrivalTimeout, gateway)
		// The consumer tries its follower again, and arrives.
		expectReplicaAfter(followerBypassDuration+time.Second, follower)
		for range 3 {
			follower.trackFetch(received, time.Minute, false)
			expectReplicaAfter(time.Minute, follower)
		}
		// The port is blocked while it fetches there.
		expectReplicaAfter(followerArrivalTimeout, follower)
		expectReplicaAfter(followerArrivalTimeout, gateway)
	})
}

func TestGatewayStandsInForTheLastFollowerAfterItsFailure(t *testing.T) {
	members := append(listMembers(service.RoleGateway, 2), listMembers(service.RoleFollower, 1)...)
	members[2].State = service.Dead
	gateway := newRoutingMembers(func(config *Config) {
		config.Backend.Inspector, config.InspectBroker = servicetest.Member{Status: service.Status{HasQuorum: true}, Members: members}, nil
	})["gateway-1"]
	for quirks, expectedCount := range map[quirkSet]int{0: 2, quirkStaysWithReplica: 3} {
		response, _ := gateway.describeBrokers(&request{quirks: quirks})
		last := response.Brokers[len(response.Brokers)-1]
		if len(response.Brokers) != expectedCount || quirks != 0 && (last.NodeID != FollowerNodeID || last.Host != response.Brokers[0].Host) {
			t.Errorf("with the quirks %b the brokers are %+v, expected %d", quirks, response.Brokers, expectedCount)
		}
	}
}
