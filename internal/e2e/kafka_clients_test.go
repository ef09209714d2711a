package e2e

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/credentials"
	"github.com/quorlog/quorlog/internal/kafkaapi"
	"github.com/quorlog/quorlog/internal/localcluster"
	"github.com/quorlog/quorlog/internal/member"
)

const (
	kafkaGroup       = "billing"
	kafkaValuePrefix = "value-"
	// kafkaInterval is that of the consumers' heartbeats and commits.
	kafkaInterval = 200 * time.Millisecond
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
	executable, err := exec.LookPath("quorlog")
	requireNoError(t, err)
	config := localcluster.Config{Executable: executable, Directory: createClusterDirectory(t), VoterCount: 1, FollowerCount: 2, GatewayCount: 2, IsSecure: isSecure}
	config.BasePort = reserveBasePort(t, config.CountMembers())
	return connectToKafka(startPlannedCluster(t, config))
}

func connectToKafka(cluster testCluster) kafkaCluster {
	source := cluster.GetClientSource()
	native, err := client.New(client.Config{Servers: []string{cluster.GetMember("voter-1").Address}, Timeout: waitTimeout, Credentials: source})
	requireNoError(cluster.t, err)
	cluster.t.Cleanup(func() { native.Close() })
	c := kafkaCluster{testCluster: cluster, native: native, credentials: source, seed: cluster.GetMember("gateway-1").KafkaAddress}
	if source.CAFile != "" {
		authorities, err := os.ReadFile(source.CAFile)
		requireNoError(c.t, err)
		c.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		c.tlsConfig.RootCAs.AppendCertsFromPEM(authorities)
		c.token, err = source.ReadToken()
		requireNoError(c.t, err)
	}
	return c
}

func (c kafkaCluster) newFranzClient(options ...kgo.Opt) *kgo.Client {
	defaults := []kgo.Opt{kgo.SeedBrokers(c.seed), kgo.DefaultProduceTopic(kafkaapi.Topic)}
	if c.tlsConfig != nil {
		defaults = append(defaults, kgo.DialTLSConfig(c.tlsConfig), kgo.SASL(plain.Auth{User: "franz", Pass: c.token}.AsMechanism()))
	}
	created, err := kgo.NewClient(append(defaults, options...)...)
	requireNoError(c.t, err)
	c.t.Cleanup(created.Close)
	return created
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

// kafkaLibrary drives one client library.
type kafkaLibrary struct {
	// produceValues uses an idempotent producer.
	produceValues func(t *testing.T, c kafkaCluster, codec string, values []string)
	// startConsumer joins kafkaGroup. stop leaves it, and returns the values that it has read.
	startConsumer func(t *testing.T, c kafkaCluster) (stop func() []string)
}

func testKafkaLibrary(t *testing.T, library kafkaLibrary) {
	t.Parallel()
	t.Run("retries", func(t *testing.T) {
		t.Parallel()
		testKafkaRetries(t, library)
	})
	for _, isSecure := range []bool{false, true} {
		t.Run(fmt.Sprint("secure=", isSecure), func(t *testing.T) {
			t.Parallel()
			testKafkaGroup(t, startKafkaCluster(t, isSecure), library)
		})
	}
}

func testKafkaGroup(t *testing.T, cluster kafkaCluster, library kafkaLibrary) {
	var expected []string
	produceValues := func(codec string) {
		values := make([]string, 50)
		for i := range values {
			values[i] = fmt.Sprint(kafkaValuePrefix, len(expected)+i, strings.Repeat(codec, 20))
		}
		library.produceValues(t, cluster, codec, values)
		expected = append(expected, values...)
		page, err := cluster.native.Read(t.Context(), client.ReadRequest{Limit: 1, Consistency: client.ConsistencyLeader})
		if int(page.EndOffset) != len(expected) {
			t.Fatalf("the log ends at offset %d after the codec %s, expected %d; error %v", page.EndOffset, codec, len(expected), err)
		}
	}
	produceValues("none")
	stopFirst := library.startConsumer(t, cluster)
	cluster.waitForGroupCursor(len(expected))

	stopSecond := library.startConsumer(t, cluster)
	cluster.waitForGroupSize(2)
	produceValues("gzip")
	cluster.waitForGroupCursor(len(expected))
	consumed := stopFirst()
	cluster.waitForGroupSize(1)
	produceValues("snappy")
	cluster.waitForGroupCursor(len(expected))
	consumed = append(consumed, stopSecond()...)
	cluster.waitForGroupSize(0)

	produceValues("lz4")
	stopThird := library.startConsumer(t, cluster)
	cluster.waitForGroupCursor(len(expected))
	for _, name := range []string{"follower-1", "follower-2"} {
		requireNoError(t, cluster.Kill(name))
		produceValues("zstd")
		cluster.waitForGroupCursor(len(expected))
	}
	if consumed = append(consumed, stopThird()...); !slices.Equal(consumed, expected) {
		t.Errorf("the group read %d values, expected %d in order: %.12q", len(consumed), len(expected), consumed)
	}
}

func TestKafkaWithFranz(t *testing.T) {
	testKafkaLibrary(t, kafkaLibrary{produceWithFranz, startFranzConsumer})
}

func produceWithFranz(t *testing.T, c kafkaCluster, codec string, values []string) {
	codecs := map[string]kgo.CompressionCodec{"gzip": kgo.GzipCompression(), "snappy": kgo.SnappyCompression(), "lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression()}
	var records []*kgo.Record
	for _, value := range values {
		records = append(records, kgo.StringRecord(value))
	}
	requireNoError(t, c.newFranzClient(kgo.ProducerBatchCompression(codecs[codec])).ProduceSync(newWaitContext(t), records...).FirstErr())
}

func startFranzConsumer(_ *testing.T, c kafkaCluster) func() []string {
	consumer := c.newFranzClient(kgo.ConsumeTopics(kafkaapi.Topic), kgo.ConsumerGroup(kafkaGroup),
		kgo.HeartbeatInterval(kafkaInterval), kgo.AutoCommitInterval(kafkaInterval), kgo.MetadataMinAge(kafkaInterval))
	var values []string
	stopPolling := member.StartComponent(func(ctx context.Context) {
		for fetches := consumer.PollFetches(ctx); ctx.Err() == nil && !fetches.IsClientClosed(); fetches = consumer.PollFetches(ctx) {
			fetches.EachRecord(func(record *kgo.Record) { values = append(values, string(record.Value)) })
		}
	})
	return func() []string {
		stopPolling()
		consumer.Close()
		return values
	}
}

func TestKafkaWithSarama(t *testing.T) {
	testKafkaLibrary(t, kafkaLibrary{produceWithSarama, startSaramaConsumer})
}

func (c kafkaCluster) newSaramaConfig() *sarama.Config {
	config := sarama.NewConfig()
	if c.tlsConfig != nil {
		config.Net.TLS.Enable, config.Net.TLS.Config = true, c.tlsConfig
		config.Net.SASL.Enable, config.Net.SASL.User, config.Net.SASL.Password = true, "sarama", c.token
	}
	return config
}

func produceWithSarama(t *testing.T, c kafkaCluster, codec string, values []string) {
	config := c.newSaramaConfig()
	config.Producer.Idempotent, config.Producer.RequiredAcks, config.Producer.Return.Successes, config.Net.MaxOpenRequests = true, sarama.WaitForAll, true, 1
	requireNoError(t, config.Producer.Compression.UnmarshalText([]byte(codec)))
	producer, err := sarama.NewSyncProducer([]string{c.seed}, config)
	requireNoError(t, err)
	defer producer.Close()
	var messages []*sarama.ProducerMessage
	for _, value := range values {
		messages = append(messages, &sarama.ProducerMessage{Topic: kafkaapi.Topic, Value: sarama.StringEncoder(value)})
	}
	requireNoError(t, producer.SendMessages(messages))
}

type saramaHandler struct{ values []string }

func (*saramaHandler) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (*saramaHandler) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (h *saramaHandler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		h.values = append(h.values, string(message.Value))
		session.MarkMessage(message, "")
	}
	return nil
}

func startSaramaConsumer(t *testing.T, c kafkaCluster) func() []string {
	config, handler := c.newSaramaConfig(), new(saramaHandler)
	config.Consumer.Offsets.Initial, config.Consumer.Retry.Backoff = sarama.OffsetOldest, kafkaInterval
	config.Consumer.Offsets.AutoCommit.Interval, config.Consumer.Group.Heartbeat.Interval = kafkaInterval, kafkaInterval
	group, err := sarama.NewConsumerGroup([]string{c.seed}, kafkaGroup, config)
	requireNoError(t, err)
	stopConsuming := member.StartComponent(func(ctx context.Context) {
		defer group.Close()
		for ctx.Err() == nil {
			if err := group.Consume(ctx, []string{kafkaapi.Topic}, handler); err != nil {
				t.Log(err)
			}
		}
	})
	t.Cleanup(stopConsuming)
	return func() []string {
		stopConsuming()
		return handler.values
	}
}
