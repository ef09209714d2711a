package kafkaload

import (
	"context"
	"crypto/rand"

	"github.com/twmb/franz-go/pkg/kgo"
)

// RunAbandonedSession produces under a new producer ID, and consumes in a new group, until ctx ends.
// It then disconnects without leaving the group. It does not use config.Reference.
func RunAbandonedSession(ctx context.Context, config Config) error {
	name := rand.Text()
	connection, err := config.newClient(ctx, name, kgo.DefaultProduceTopic(partitionedTopic), kgo.ProducerLinger(0),
		kgo.ConsumeTopics(partitionedTopic), kgo.ConsumeResetOffset(kgo.NewOffset().AtEnd()),
		kgo.ConsumerGroup(name), kgo.DisableAutoCommit(), kgo.SessionTimeout(sessionTimeout), kgo.HeartbeatInterval(heartbeatInterval))
	if err != nil {
		return err
	}
	defer connection.Close()
	connection.Produce(ctx, kgo.StringRecord(name), nil)
	for ctx.Err() == nil {
		connection.PollFetches(ctx)
	}
	return nil
}
