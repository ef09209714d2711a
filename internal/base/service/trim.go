package service

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// TrimRequest removes a prefix of the log. Exactly one of BeforeOffset and BeforeTime is set.
type TrimRequest = struct {
	BeforeOffset *event.Offset `json:"before_offset,omitzero"`
	BeforeTime   time.Time     `json:"before_time,omitzero"`
	// PassCursors names the cursors and Kafka groups whose unread events may be removed. The trim stops at any other.
	PassCursors []string `json:"pass_cursors,omitempty"`
	// IsDryRun returns the result and changes nothing.
	IsDryRun bool `json:"dry_run,omitzero"`
}

// TrimResult describes a trim.
type TrimResult = struct {
	// StartOffset is the first offset that can be read afterwards. It is the first of a batch.
	StartOffset event.Offset `json:"start_offset"`
	// EventCount events are removed, whose stored size is about ByteCount.
	EventCount uint64 `json:"event_count"`
	ByteCount  int64  `json:"byte_count"`
	// PassedCursors are those of TrimRequest.PassCursors whose readers lose events.
	PassedCursors []PassedCursor `json:"passed_cursors"`
	// BlockingCursors are the others before the requested start, lowest first. The trim stops at the first.
	BlockingCursors []PassedCursor `json:"blocking_cursors"`
	IsDryRun        bool           `json:"dry_run"`
}

// PassedCursor is a cursor before the start that a trim requests.
type PassedCursor = struct {
	Name       string       `json:"name"`
	NextOffset event.Offset `json:"next_offset"`
}

// Trimmer removes a prefix of the log. Members other than voters return problem.InvalidRequest.
type Trimmer interface {
	// TrimLog can be repeated: a request at or before the start of the log removes nothing. ticket is like CursorWrite.Ticket.
	TrimLog(ctx context.Context, request TrimRequest, ticket event.IdempotencyToken) (TrimResult, error)
}

// GetStartOffset returns the first offset of the log as this member knows it, which may be stale.
func (b *Backend) GetStartOffset() event.Offset {
	if b.GetLogStart == nil {
		return 0
	}
	return b.GetLogStart().EndOffset
}

// GetStartOffset is problem.GetStartOffset.
func GetStartOffset(err error) (_ event.Offset, isTrimmed bool) {
	startOffset, isTrimmed := problem.GetStartOffset(err)
	return event.Offset(startOffset), isTrimmed
}
