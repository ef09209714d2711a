package e2e

import (
	"fmt"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func TestKafkaClientLeavesADrainingGateway(t *testing.T) {
	t.Parallel()
	cluster := connectToKafka(startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 1, GatewayCount: 2})))
	requireNoError(t, cluster.RestartWithFlags([]string{"--drain-timeout", "1h"}, "gateway-1", "gateway-2"))
	cluster.waitUntilReady()
	defer func() { requireNoError(t, cluster.Kill("gateway-1", "gateway-2")) }()
	franz, recordCount := cluster.newFranzClient(kgo.ConsumeTopics(cluster.topic)), 0
	produceAndConsume := func() (leaderID int32) {
		value := strconv.Itoa(recordCount)
		requireNoError(t, franz.ProduceSync(newWaitContext(t), &kgo.Record{Topic: cluster.topic, Value: []byte(value)}).FirstErr())
		if records := pollRecords(t, franz, 1); len(records) != 1 || string(records[0].Value) != value {
			t.Fatalf("the consumer got %d records from %q, expected only %q", len(records), records[0].Value, value)
		}
		recordCount++
		leaderID, _, err := franz.PartitionLeader(cluster.topic, 0)
		requireNoError(t, err)
		return leaderID
	}
	firstID := produceAndConsume()
	brokers, err := new(kmsg.MetadataRequest).RequestWith(newWaitContext(t), cluster.newFranzClient())
	requireNoError(t, err)
	for _, member := range cluster.ListMembers() {
		if slices.ContainsFunc(brokers.Brokers, func(broker kmsg.MetadataResponseBroker) bool {
			return broker.NodeID == firstID && fmt.Sprint(broker.Host, ":", broker.Port) == member.KafkaAddress
		}) {
			// Without a load balancer's recent probe, the gateway would exit as soon as the client has left.
			waitForBody(t, member.HTTPURL+"/readyz", "true")
			requireNoError(t, syscall.Kill(member.PID, syscall.SIGTERM))
		}
	}
	waitUntil(t, func() error {
		if produceAndConsume() == firstID {
			return fmt.Errorf("the client still uses broker %d", firstID)
		}
		return nil
	})
}
