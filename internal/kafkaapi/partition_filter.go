package kafkaapi

import (
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
)

var (
	errUnknownPartition  = fmt.Errorf("use partition 0 of the topic %q: %w", Topic, kerr.UnknownTopicOrPartition)
	errRepeatedPartition = fmt.Errorf("the request names the partition more than once: %w", kerr.InvalidRequest)
)

// partitionFilter admits the first mention of the log's partition in a request, so that one
// request causes one append or read at most.
type partitionFilter struct{ hasAdmitted bool }

func (f *partitionFilter) admitPartition(received *request, topic string, partition int32) error {
	switch {
	case received.authorizationError != nil:
		return received.authorizationError
	case topic != Topic || partition != 0:
		return errUnknownPartition
	case f.hasAdmitted:
		return errRepeatedPartition
	}
	f.hasAdmitted = true
	return nil
}
