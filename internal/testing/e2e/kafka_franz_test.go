package e2e

import (
	"context"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/quorlog/quorlog/internal/server/member"
)

func TestKafkaWithFranz(t *testing.T) {
	testKafkaLibrary(t, kafkaLibrary{produceValues: produceWithFranz, startConsumer: startFranzConsumer})
}

func (c kafkaCluster) newFranzClient(options ...kgo.Opt) *kgo.Client {
	defaults := []kgo.Opt{kgo.SeedBrokers(c.seed), kgo.DefaultProduceTopic(c.topic), kgo.AllowAutoTopicCreation()}
	if c.tlsConfig != nil {
		defaults = append(defaults, kgo.DialTLSConfig(c.tlsConfig), kgo.SASL(plain.Auth{User: "franz", Pass: c.token}.AsMechanism()))
	}
	created, err := kgo.NewClient(append(defaults, options...)...)
	requireNoError(c.t, err)
	c.t.Cleanup(created.Close)
	return created
}

func produceWithFranz(t *testing.T, c kafkaCluster, codec string, values []string) {
	codecs := map[string]kgo.CompressionCodec{"gzip": kgo.GzipCompression(), "snappy": kgo.SnappyCompression(), "lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression()}
	var records []*kgo.Record
	for _, value := range values {
		record := newIdentifiedRecord(value, value)
		if record.Key = []byte(getKafkaKey(value)); !c.hasRequestIDs {
			record.Headers = nil
		}
		records = append(records, record)
	}
	requireNoError(t, c.newFranzClient(kgo.ProducerBatchCompression(codecs[codec])).ProduceSync(newWaitContext(t), records...).FirstErr())
}

func startFranzConsumer(_ *testing.T, c kafkaCluster) func() []string {
	consumer := c.newFranzClient(kgo.ConsumeTopics(c.topic), kgo.ConsumerGroup(kafkaGroup),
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
