package client

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

type (
	// TrimRequest has either BeforeOffset or BeforeTime. PassCursors names the cursors and Kafka groups that may lose unread events.
	// With IsDryRun nothing changes.
	TrimRequest = service.TrimRequest
	// TrimResult has the log's new StartOffset, the EventCount and approximate ByteCount that are removed, the PassedCursors that lose
	// events, and the BlockingCursors, at the first of which the trim has stopped.
	TrimResult = service.TrimResult
	// PassedCursor is the Name and NextOffset of a cursor before the start that a trim requests.
	PassedCursor = service.PassedCursor
)

// Trim removes a prefix of the log, which cannot be undone. It needs the admin scope. It finds a voter
// through any server, and does not retry. After any error it can be repeated.
func (c *Client) Trim(ctx context.Context, request TrimRequest) (result TrimResult, err error) {
	err = c.requestFromVoter(ctx, clientproto.Request{Kind: clientproto.KindTrim, Trim: &request}, &result)
	return result, err
}

// GetStartOffset returns the first offset of the log if err matches [ErrTrimmed].
func GetStartOffset(err error) (_ Offset, isTrimmed bool) { return service.GetStartOffset(err) }
