package e2e

import (
	"fmt"
	"net"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/client"
)

// testKafkaCoordinatorFailure kills the coordinator of two consumers, which must stay the group's members.
func testKafkaCoordinatorFailure(t *testing.T, library kafkaLibrary) {
	const valueCount = 50
	cluster := startKafkaCluster(t, false)
	cluster.topic, cluster.seed = kafkaTopic, cluster.GetMember("follower-1").KafkaAddress
	var expected []string
	appendValues := func() []client.Record {
		var events []client.Event
		for range valueCount {
			value := formatKafkaValue(len(expected), "")
			expected, events = append(expected, value), append(events, client.Event{Topic: kafkaTopic, Key: []byte(getKafkaKey(value)), Data: []byte(value)})
		}
		receipt, err := cluster.native.Append(t.Context(), fmt.Sprint(len(expected)), events...)
		requireNoError(t, err)
		page, err := cluster.native.Read(t.Context(), client.ReadRequest{From: receipt.Offset, Limit: valueCount, Consistency: client.ConsistencyLeader})
		requireNoError(t, err)
		return page.Records
	}
	listMemberIDs := func() (ids []string) {
		cluster.waitForGroupSize(2)
		response, err := (&kmsg.DescribeGroupsRequest{Groups: []string{kafkaGroup}}).RequestWith(newWaitContext(t), cluster.newFranzClient())
		requireNoError(t, err)
		for _, member := range response.Groups[0].Members {
			ids = append(ids, member.MemberID)
		}
		return slices.Sorted(slices.Values(ids))
	}
	records := appendValues()
	stopFirst := library.startConsumer(t, cluster)
	cluster.waitForGroupCursors(records)
	stopSecond := library.startConsumer(t, cluster)
	memberIDs := listMemberIDs()
	cluster.waitForGroupCursors(appendValues())

	found, err := (&kmsg.FindCoordinatorRequest{CoordinatorKey: kafkaGroup}).RequestWith(newWaitContext(t), cluster.newFranzClient())
	requireNoError(t, err)
	coordinatorName := "gateway-1"
	if cluster.GetMember(coordinatorName).KafkaAddress != net.JoinHostPort(found.Host, fmt.Sprint(found.Port)) {
		coordinatorName = "gateway-2"
	}
	requireNoError(t, cluster.Kill(coordinatorName))
	cluster.waitForGroupCursors(appendValues())
	if ids := listMemberIDs(); !slices.Equal(ids, memberIDs) && !library.restartsWithoutCoordinator {
		t.Errorf("the members are %q, expected %q", ids, memberIDs)
	}
	// A library that rejoins after an error reads its uncommitted values again.
	if consumed := slices.Compact(slices.Sorted(slices.Values(append(stopFirst(), stopSecond()...)))); !slices.Equal(consumed, slices.Sorted(slices.Values(expected))) {
		t.Errorf("the group read %d distinct values, expected %d", len(consumed), len(expected))
	}
}
