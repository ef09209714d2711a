package client

import (
	"errors"
	"fmt"

	"github.com/quorlog/quorlog/internal/base/problem"
)

// Every error of an append matches exactly one of these outcomes with errors.Is.
var (
	// ErrRefused means that no attempt of this call was or will be stored. An earlier call may
	// have stored the append, so a retry must keep its request ID.
	ErrRefused = errors.New("refused")
	// ErrOutcomeUnknown means that an attempt may be stored, now or later. Retry with the same
	// request ID until it is acknowledged.
	ErrOutcomeUnknown error = problem.OutcomeUnknown
)

// The error codes of servers, for errors.Is.
var (
	ErrInvalidRequest     error = problem.InvalidRequest
	ErrTooLarge           error = problem.TooLarge
	ErrUnauthenticated    error = problem.Unauthenticated
	ErrForbidden          error = problem.Forbidden
	ErrNotFound           error = problem.NotFound
	ErrPredecessorMissing error = problem.PredecessorMissing
	ErrRequestIDConflict  error = problem.RequestIDConflict
	ErrFenced             error = problem.Fenced
	ErrOverloaded         error = problem.Overloaded
	ErrQuotaExceeded      error = problem.QuotaExceeded
	ErrNoQuorum           error = problem.NoQuorum
	ErrLagging            error = problem.Lagging
	ErrStorageFull        error = problem.StorageFull
	ErrTrimmed            error = problem.Trimmed
	ErrSuperseded         error = problem.Superseded
)

// Errors that arise in the client, for errors.Is.
var (
	// ErrUnreachable means that no server accepted a connection, or that the connection failed.
	ErrUnreachable = errors.New("no server is reachable")
	// ErrHistoryMismatch means that a server's log is not the one that this client has used.
	// Offsets from before the error do not apply to it.
	ErrHistoryMismatch = errors.New("the server has a different history")
	// ErrProducerFailed means that an earlier append of the same Producer failed.
	ErrProducerFailed = errors.New("an earlier append of this producer failed")
	// ErrClosed means that the Client or Producer was closed.
	ErrClosed = errors.New("the client or producer is closed")
)

// newAppendError adds the outcome to the error that ended an append.
func newAppendError(requestID string, hasUnknownAttempt bool, cause error) error {
	if !hasUnknownAttempt {
		return fmt.Errorf("append %.255q %w: %w", requestID, ErrRefused, cause)
	}
	return &unknownOutcomeError{requestID: requestID, cause: cause}
}

type unknownOutcomeError struct {
	requestID string
	cause     error
}

func (e *unknownOutcomeError) Error() string {
	return fmt.Sprintf("%v: append %q may be stored, so retry it with the same request ID: %v", ErrOutcomeUnknown, e.requestID, e.cause)
}

// Is hides the code of a refusal that followed an unknown attempt, because a caller that tests
// for ErrNoQuorum would conclude that nothing was stored. A conflict stays visible: no retry cures it.
func (e *unknownOutcomeError) Is(target error) bool {
	if code, isCode := target.(problem.Code); isCode && code != problem.RequestIDConflict {
		return code == problem.OutcomeUnknown
	}
	return errors.Is(e.cause, target)
}

// isRefusal reports whether err, the result of a sent attempt, proves that it is never stored.
func isRefusal(err error) bool {
	answer, isAnswer := errors.AsType[*problem.Error](err)
	return isAnswer && answer.Code != problem.OutcomeUnknown
}

// isServerFailure reports whether another server may succeed after err.
func isServerFailure(err error) bool {
	return errors.Is(err, ErrUnreachable) || errors.Is(err, ErrNoQuorum) || errors.Is(err, ErrLagging) || errors.Is(err, ErrOutcomeUnknown)
}

// isExcess reports whether err asks for fewer appends.
func isExcess(err error) bool {
	return errors.Is(err, ErrOverloaded) || errors.Is(err, ErrQuotaExceeded)
}

// isRetryable adds an excess, which is first retried on the same connection: reconnecting would add load.
func isRetryable(err error) bool {
	return isServerFailure(err) && !errors.Is(err, errNeverConnected) || isExcess(err)
}
