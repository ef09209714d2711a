// Package problem defines the errors that users see, with the same stable codes in every API.
package problem

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// Code is the stable name of a kind of error. It is also an error, so that
// errors.Is(err, problem.NoQuorum) matches any Error with that code.
type Code string

// The codes of docs/api.md.
const (
	InvalidRequest     Code = "invalid_request"
	TooLarge           Code = "too_large"
	Unauthenticated    Code = "unauthenticated"
	Forbidden          Code = "forbidden"
	NotFound           Code = "not_found"
	PredecessorMissing Code = "predecessor_missing"
	RequestIDConflict  Code = "request_id_conflict"
	HistoryMismatch    Code = "history_mismatch"
	Overloaded         Code = "overloaded"
	QuotaExceeded      Code = "quota_exceeded"
	NoQuorum           Code = "no_quorum"
	Lagging            Code = "lagging"
	StorageFull        Code = "storage_full"
	Trimmed            Code = "trimmed"
	Superseded         Code = "superseded"
	VersionConflict    Code = "version_conflict"
	Fenced             Code = "fenced"
	// StaleTicket never reaches a user: the holder of an event.IdempotencyToken retries with a new one.
	StaleTicket Code = "stale_ticket"
	// OutcomeUnknown is the only code after which the append attempt may still be stored.
	OutcomeUnknown Code = "outcome_unknown"
	// NotLeader passes only between members: the receiver did not order this copy of the
	// request and never will, so the sender tries the current leader.
	NotLeader Code = "not_leader"
)

func (c Code) Error() string { return string(c) }

// Error is a Code with a Detail that names the cause and the remedy.
type Error struct {
	Code   Code
	Detail string
	// RetryDelay, unless 0, is how long the client should wait after Overloaded or QuotaExceeded. Encode omits it.
	RetryDelay time.Duration
}

// Errorf returns an Error with a formatted detail.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Detail }

// Unwrap returns the code.
func (e *Error) Unwrap() error { return e.Code }

// archiveFailurePrefix begins a Detail. Clients match it, so it is part of the protocol.
const archiveFailurePrefix = "this member cannot obtain the events from the archive ("

// NewArchiveFailure returns the Lagging error which states that the events are archived, and that reading them there failed with cause.
func NewArchiveFailure(cause string) error {
	return Errorf(Lagging, "%s%s); retry, or use another member", archiveFailurePrefix, cause)
}

// IsArchiveFailure reports whether err came from NewArchiveFailure, also in another process.
func IsArchiveFailure(err error) bool {
	converted, ok := errors.AsType[*Error](err)
	return ok && converted.Code == Lagging && strings.HasPrefix(converted.Detail, archiveFailurePrefix)
}

// Convert returns the Error in err's chain, or err's text under defaultCode.
// Append paths must pass OutcomeUnknown as defaultCode.
func Convert(err error, defaultCode Code) *Error {
	if converted, ok := errors.AsType[*Error](err); ok {
		return converted
	}
	if code, ok := errors.AsType[Code](err); ok {
		defaultCode = code
	}
	return &Error{Code: defaultCode, Detail: err.Error()}
}

// GetRetryDelay returns the RetryDelay of the Error in err's chain, or 0.
func GetRetryDelay(err error) time.Duration {
	if converted, ok := errors.AsType[*Error](err); ok {
		return converted.RetryDelay
	}
	return 0
}

// ConvertForUser is Convert for an error that leaves the cluster: NotLeader becomes NoQuorum.
func ConvertForUser(err error, defaultCode Code) *Error {
	converted := Convert(err, defaultCode)
	if converted.Code == NotLeader {
		return &Error{Code: NoQuorum, Detail: converted.Detail}
	}
	return converted
}

// Encode writes the code and the detail as two strings.
func (e *Error) Encode(encoder *wire.Encoder) {
	encoder.PutString(string(e.Code))
	encoder.PutString(e.Detail)
}

// Decode reads what Encode wrote.
func Decode(decoder *wire.Decoder) *Error {
	return &Error{Code: Code(decoder.ReadString()), Detail: decoder.ReadString()}
}
