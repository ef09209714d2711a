package e2e

import (
	"crypto/tls"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/credentials"
	"github.com/quorlog/quorlog/internal/localcluster"
)

// kafkaCluster is a cluster with what a Kafka client needs to reach it.
type kafkaCluster struct {
	testCluster
	native *client.Client
	seed   string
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
	c := kafkaCluster{testCluster: cluster, native: native, credentials: source, seed: cluster.GetMember("gateway-1").KafkaAddress}
	if source.CAFile != "" {
		token, err := source.ReadToken()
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

func (c kafkaCluster) waitForGroupCursor(expected int) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		stored, err := c.native.GetCursor(c.t.Context(), kafkaGroup)
		if err == nil && int(stored.NextOffset) != expected {
			err = fmt.Errorf("the group's cursor is at %d, expected %d", stored.NextOffset, expected)
		}
		return err
	})
}
