package e2e

import (
	"crypto/tls"
	"fmt"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/security/credentials"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// kafkaCluster is a cluster with what a Kafka client needs to reach it.
type kafkaCluster struct {
	testCluster
	native *client.Client
	seed   string
	topic  string
	// hasRequestIDs makes a kafkaLibrary use each value as its request ID.
	hasRequestIDs bool
	// tlsConfig is nil unless the cluster is secure.
	tlsConfig   *tls.Config
	token       string
	credentials credentials.ClientSource
}

func startKafkaCluster(t testing.TB, isSecure bool) kafkaCluster {
	config := planCluster(t, localcluster.Config{VoterCount: 1, FollowerCount: 2, GatewayCount: 2, IsSecure: isSecure})
	return connectToKafka(startPlannedCluster(t, config))
}

func connectToKafka(cluster testCluster) kafkaCluster {
	source := cluster.GetClientSource()
	native := connectClient(cluster.t, client.Config{Servers: []string{cluster.GetMember("voter-1").Address}, Credentials: source})
	c := kafkaCluster{testCluster: cluster, native: native, credentials: source, topic: event.WholeLogTopic, seed: cluster.GetMember("gateway-1").KafkaAddress}
	if source.CAFile != "" {
		token, err := credentials.ReadToken(source)
		requireNoError(c.t, err)
		c.tlsConfig, c.token = cluster.loadTLSConfig(), token
	}
	return c
}

func (c kafkaCluster) waitForGroupSize(expected int) {
	c.t.Helper()
	inspector := c.newFranzClient()
	waitUntil(c.t, func() error {
		response, err := (&kmsg.DescribeGroupsRequest{Groups: []string{kafkaGroup}}).RequestWith(c.t.Context(), inspector)
		if err != nil {
			return err
		}
		if group := response.Groups[0]; len(group.Members) != expected || group.State != "Stable" && group.State != "Empty" {
			return fmt.Errorf("the group is %q with %d consumers, expected %d", group.State, len(group.Members), expected)
		}
		return nil
	})
}

// waitForGroupCursors waits until the group has committed records.
func (c kafkaCluster) waitForGroupCursors(records []client.Record) {
	c.t.Helper()
	for _, record := range slices.Backward(records) {
		name := kafkaGroup
		if c.topic != event.WholeLogTopic {
			name = fmt.Sprintf("%s@%s:%d", kafkaGroup, c.topic, record.GetPartition(service.DefaultPartitionCount))
		}
		waitUntil(c.t, func() error {
			stored, err := c.native.GetCursor(c.t.Context(), name)
			if err == nil && stored.NextOffset <= record.Offset {
				err = fmt.Errorf("the cursor %s is at %d, expected above %d", name, stored.NextOffset, record.Offset)
			}
			return err
		})
	}
}

func (c kafkaCluster) fetchTopicID(name string) [16]byte {
	response, err := (&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: &name}}}).RequestWith(newWaitContext(c.t), c.newFranzClient())
	requireNoError(c.t, err)
	return response.Topics[0].TopicID
}
