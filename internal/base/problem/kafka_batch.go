package problem

import "errors"

// The leader's refusals of a Kafka batch that a gateway handles differently from other PredecessorMissing errors.
// Members match these Details, so they are part of the protocol.
const (
	abandonedBatchDetail        = "this Kafka producer has continued without this batch"
	unreadablePredecessorDetail = "the leader cannot read the preceding batch of this Kafka producer; send this one again once that is acknowledged"
)

var (
	// ErrAbandonedBatch refuses a batch below its producer's fence.
	ErrAbandonedBatch = Errorf(PredecessorMissing, abandonedBatchDetail)
	// ErrUnreadablePredecessor is not resent by the member, which decides how the producer's retry is ordered.
	ErrUnreadablePredecessor = Errorf(PredecessorMissing, unreadablePredecessorDetail)
)

// IsAbandonedBatch reports whether err is ErrAbandonedBatch, also from another process.
func IsAbandonedBatch(err error) bool { return hasDetail(err, abandonedBatchDetail) }

// IsUnreadablePredecessor reports whether err is ErrUnreadablePredecessor, also from another process.
func IsUnreadablePredecessor(err error) bool { return hasDetail(err, unreadablePredecessorDetail) }

func hasDetail(err error, detail string) bool {
	converted, ok := errors.AsType[*Error](err)
	return ok && converted.Detail == detail
}
