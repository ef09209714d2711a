package kafkaapi

import (
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
)

type topicID = [16]byte

// getTopicID depends only on the name, because a topic is never deleted and created again.
func getTopicID(name string) topicID { return xxh3.HashString128(name).Bytes() }

func validateTopicName(name string) error {
	return addKafkaError(event.ValidateTopic(name), kerr.InvalidTopicException)
}

func (r *request) authorizeTopic(name string) error {
	return addKafkaError(r.grant.AuthorizeTopic(name), kerr.TopicAuthorizationFailed)
}

// addKafkaError selects the code that clients get for err, unless that is nil.
func addKafkaError(err error, kafkaError *kerr.Error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", err, kafkaError)
}
