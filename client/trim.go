package client

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// TrimRequest removes a prefix of the log. Exactly one of BeforeOffset and BeforeTime is set.
type TrimRequest = struct {
	BeforeOffset *Offset   `json:"before_offset,omitzero"`
	BeforeTime   time.Time `json:"before_time,omitzero"`
	// PassCursors names the cursors and Kafka groups whose unread events may be removed. The trim stops at any other.
	PassCursors []string `json:"pass_cursors,omitempty"`
	// IsDryRun returns the result and changes nothing.
	IsDryRun bool `json:"dry_run,omitzero"`
}

// TrimResult describes a trim.
type TrimResult = struct {
	// StartOffset is the first offset that can be read afterwards. It is the first of a batch.
	StartOffset Offset `json:"start_offset"`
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
	Name       string `json:"name"`
	NextOffset Offset `json:"next_offset"`
}

// Trim removes a prefix of the log, which cannot be undone. It needs the admin scope. It finds a voter
// through any server, and does not retry. After any error it can be repeated.
func (c *Client) Trim(ctx context.Context, request TrimRequest) (result TrimResult, err error) {
	err = c.requestFromVoter(ctx, clientproto.Request{Kind: clientproto.KindTrim, Trim: &request}, &result)
	return result, err
}

// GetStartOffset returns the first offset of the log if err matches [ErrTrimmed].
func GetStartOffset(err error) (_ Offset, isTrimmed bool) { return service.GetStartOffset(err) }
