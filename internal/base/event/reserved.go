package event

import (
	"strings"

	"github.com/quorlog/quorlog/internal/base/problem"
)

// KafkaIDPrefix starts the request IDs that members derive for Kafka producers.
const KafkaIDPrefix = "~kafka/"

// MaxKafkaAppendEvents replaces MaxAppendEvents under KafkaIDPrefix. Kafka clients bound a batch
// only in bytes, and their default of 1 MiB holds fewer records than this.
const MaxKafkaAppendEvents = 1 << 17

func (a Append) getMaxEventCount() int {
	if strings.HasPrefix(a.RequestID, KafkaIDPrefix) {
		return MaxKafkaAppendEvents
	}
	return MaxAppendEvents
}

// CheckUnreserved returns a *problem.Error if users may not append under requestID. Such an append
// could make a Kafka producer's batch look like a duplicate, or stand in for its predecessor.
func CheckUnreserved(requestID string) error {
	if strings.HasPrefix(requestID, KafkaIDPrefix) {
		return problem.Errorf(problem.InvalidRequest, "request ID %.300q starts with %q, which is reserved for Kafka producers; use another prefix", requestID, KafkaIDPrefix)
	}
	return nil
}
