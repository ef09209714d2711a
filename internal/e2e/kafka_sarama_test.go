package e2e

import (
	"context"
	"testing"

	"github.com/IBM/sarama"

	"github.com/quorlog/quorlog/internal/kafkaapi"
	"github.com/quorlog/quorlog/internal/member"
)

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
