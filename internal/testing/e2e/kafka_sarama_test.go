package e2e

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/IBM/sarama"

	kafkarecord "github.com/quorlog/quorlog/internal/api/kafka/record"
	"github.com/quorlog/quorlog/internal/server/member"
)

// saramaLibrary negotiates versions unless isPinned.
type saramaLibrary struct{ isPinned bool }

func TestKafkaWithSarama(t *testing.T) {
	var library saramaLibrary
	testKafkaLibrary(t, kafkaLibrary{produceValues: library.produceValues, startConsumer: library.startConsumer})
}

// A pinned client needs Metadata 11, and a flexible version of most other APIs.
func TestKafkaWithSaramaPinnedToKafka4(t *testing.T) {
	library := saramaLibrary{isPinned: true}
	testKafkaLibrary(t, kafkaLibrary{produceValues: library.produceValues, startConsumer: library.startConsumer})
}

func (s saramaLibrary) newConfig(c kafkaCluster) *sarama.Config {
	config := sarama.NewConfig()
	if s.isPinned {
		config.Version, config.ApiVersionsRequest = sarama.V4_0_0_0, false
	}
	if c.tlsConfig != nil {
		config.Net.TLS.Enable, config.Net.TLS.Config = true, c.tlsConfig
		config.Net.SASL.Enable, config.Net.SASL.User, config.Net.SASL.Password = true, "sarama", c.token
	}
	return config
}

func (s saramaLibrary) produceValues(t *testing.T, c kafkaCluster, codec string, values []string) {
	config := s.newConfig(c)
	config.Producer.Idempotent, config.Producer.RequiredAcks, config.Producer.Return.Successes, config.Net.MaxOpenRequests = true, sarama.WaitForAll, true, 1
	if c.hasRequestIDs {
		// sarama closes its new connection if it is still compressing for the broken one. The case of hang-161 keeps the default backoff.
		config.Producer.Retry.Backoff = 3 * time.Second
	}
	requireNoError(t, config.Producer.Compression.UnmarshalText([]byte(codec)))
	producer, err := sarama.NewSyncProducer([]string{c.seed}, config)
	requireNoError(t, err)
	defer producer.Close()
	var messages []*sarama.ProducerMessage
	for _, value := range values {
		message := &sarama.ProducerMessage{Topic: c.topic, Key: sarama.StringEncoder(getKafkaKey(value)), Value: sarama.StringEncoder(value)}
		if c.hasRequestIDs {
			message.Headers = []sarama.RecordHeader{{Key: []byte(kafkarecord.RequestIDHeader), Value: []byte(value)}}
		}
		messages = append(messages, message)
	}
	err = producer.SendMessages(messages)
	if failures, isList := errors.AsType[sarama.ProducerErrors](err); isList {
		t.Fatalf("%v The first error is: %v", err, failures[0].Err)
	}
	requireNoError(t, err)
}

type saramaHandler struct {
	mutex  sync.Mutex
	values []string
}

func (*saramaHandler) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (*saramaHandler) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (h *saramaHandler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		h.mutex.Lock()
		h.values = append(h.values, string(message.Value))
		h.mutex.Unlock()
		session.MarkMessage(message, "")
	}
	return nil
}

func (s saramaLibrary) startConsumer(t *testing.T, c kafkaCluster) func() []string {
	config, handler := s.newConfig(c), new(saramaHandler)
	config.Consumer.Offsets.Initial, config.Consumer.Retry.Backoff = sarama.OffsetOldest, kafkaInterval
	config.Consumer.Offsets.AutoCommit.Interval, config.Consumer.Group.Heartbeat.Interval = kafkaInterval, kafkaInterval
	group, err := sarama.NewConsumerGroup([]string{c.seed}, kafkaGroup, config)
	requireNoError(t, err)
	stopConsuming := member.StartComponent(func(ctx context.Context) {
		defer group.Close()
		for ctx.Err() == nil {
			if err := group.Consume(ctx, []string{c.topic}, handler); err != nil {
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

// kafka-python 2.0 has only this version.
func TestKafkaLoginWithVersion0OfTheSASLHandshake(t *testing.T) {
	t.Parallel()
	cluster := startKafkaCluster(t, true)
	for token, isValid := range map[string]bool{cluster.token: true, "invalid": false} {
		config := saramaLibrary{isPinned: true}.newConfig(cluster)
		config.Net.SASL.Version, config.Net.SASL.Password = sarama.SASLHandshakeV0, token
		connected, err := sarama.NewClient([]string{cluster.seed}, config)
		if (err == nil) != isValid {
			t.Fatalf("the token %.10q got the error %v", token, err)
		} else if isValid {
			requireNoError(t, connected.Close())
		}
	}
}
