package kafkaapi

import (
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/quorlog/quorlog/internal/base/problem"
)

// transactionError has a message without its code's description, which would mislead.
type transactionError struct{ code *kerr.Error }

func (e transactionError) Unwrap() error { return e.code }
func (e transactionError) Error() string {
	return "transactions are unsupported in quorlog; remove transactional.id, and use the header quorlog-expected-version or quorlog-request-id"
}

func newTransactionError(quirks quirkSet) error {
	if quirks.has(quirkRetriesUnsupportedTransaction) {
		return transactionError{kerr.TransactionalIDAuthorizationFailed}
	}
	return transactionError{kerr.UnsupportedVersion}
}

// errorTable translates errors for one family of requests.
type errorTable struct {
	byCode map[problem.Code]*kerr.Error
	// defaultError is for all other errors, which include the transient ones.
	defaultError *kerr.Error
}

var (
	// The transient codes of produceErrors make clients resend under the same producer ID, epoch and
	// sequence. After a sequence or epoch error some take a new epoch, which would repeat a stored batch.
	produceErrors = errorTable{defaultError: kerr.NotEnoughReplicas, byCode: map[problem.Code]*kerr.Error{
		// Java, librdkafka and sarama reload no metadata after NOT_ENOUGH_REPLICAS, so they would stay
		// with a gateway that is partitioned from the voters.
		problem.NoQuorum:        kerr.NotLeaderForPartition,
		problem.OutcomeUnknown:  kerr.RequestTimedOut,
		problem.TooLarge:        kerr.MessageTooLarge,
		problem.InvalidRequest:  kerr.InvalidRecord,
		problem.VersionConflict: kerr.InvalidRecord,
		problem.Forbidden:       kerr.TopicAuthorizationFailed,
	}}
	producerIDErrors = errorTable{defaultError: kerr.CoordinatorLoadInProgress, byCode: map[problem.Code]*kerr.Error{
		problem.Forbidden: kerr.ClusterAuthorizationFailed,
	}}
	// The transient code of readErrors keeps a consumer's position, and returns it to its gateway.
	readErrors = errorTable{defaultError: kerr.NotLeaderForPartition, byCode: map[problem.Code]*kerr.Error{
		problem.Forbidden: kerr.TopicAuthorizationFailed,
	}}
	metadataErrors = errorTable{defaultError: kerr.LeaderNotAvailable, byCode: map[problem.Code]*kerr.Error{
		problem.Forbidden: kerr.TopicAuthorizationFailed,
		problem.TooLarge:  kerr.PolicyViolation,
	}}
	// After the transient code of adminErrors, clients load metadata and so find a gateway with a quorum.
	adminErrors = errorTable{defaultError: kerr.NotController, byCode: map[problem.Code]*kerr.Error{
		problem.Forbidden:      kerr.TopicAuthorizationFailed,
		problem.TooLarge:       kerr.PolicyViolation,
		problem.InvalidRequest: kerr.InvalidRequest,
	}}
	groupErrors = errorTable{defaultError: kerr.CoordinatorNotAvailable, byCode: map[problem.Code]*kerr.Error{
		problem.Forbidden: kerr.GroupAuthorizationFailed,
	}}
	// The Java client 3.6 throws an exception from `poll` if an OffsetFetch gets COORDINATOR_NOT_AVAILABLE.
	offsetFetchErrors = errorTable{defaultError: kerr.NotCoordinator, byCode: groupErrors.byCode}
	commitErrors      = errorTable{defaultError: kerr.CoordinatorNotAvailable, byCode: map[problem.Code]*kerr.Error{
		problem.Forbidden:      kerr.GroupAuthorizationFailed,
		problem.InvalidRequest: kerr.OffsetOutOfRange,
		problem.TooLarge:       kerr.InvalidCommitOffsetSize,
	}}
)

// getCode returns 0 for nil.
func (t errorTable) getCode(err error) int16 {
	if err == nil {
		return 0
	}
	if specific, isSpecific := errors.AsType[*kerr.Error](err); isSpecific {
		return specific.Code
	}
	if translated, exists := t.byCode[problem.Convert(err, problem.NoQuorum).Code]; exists {
		return translated.Code
	}
	return t.defaultError.Code
}

// reportError returns the code of err for the response to r. The metrics and the log get the first that is not 0.
func (r *request) reportError(table errorTable, err error) int16 {
	code := table.getCode(err)
	if r.firstErrorCode == 0 {
		r.firstErrorCode, r.firstError = code, err
	}
	return code
}

func getErrorName(code int16) string {
	if code == 0 {
		return "NONE"
	}
	return kerr.TypedErrorForCode(code).Message
}

func getErrorMessage(err error) *string {
	if err == nil {
		return nil
	}
	return new(err.Error())
}
