package client

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// Conditions must hold at an append's position in the log. Both are optional.
// They are not part of the content, so a retry may state others.
type Conditions struct {
	// Fence must be the latest epoch of its writer.
	Fence Fence
	// Cursor must be at From. The commit that stores the append moves it to To.
	Cursor CursorMove
}

// Fence is an epoch of a writer, from [Client.StartWriter]. It holds until a later epoch starts. The zero value is no fence.
type Fence = struct {
	Name  string `json:"name"`
	Epoch uint64 `json:"epoch"`
}

// CursorMove changes the next offset of the cursor with Name. The zero value is no move.
type CursorMove = struct {
	Name     string
	From, To Offset
}

// Writer is the latest epoch of a name. A token other than its Owner gets [ErrForbidden] when it starts or deletes it.
type Writer = struct {
	Fence
	// Owner is the token name that may start and delete the writer, besides admins. If it is empty, any may.
	Owner string `json:"owner,omitempty"`
}

// ReadLast returns the newest event of key in topic, or in the whole log if topic is empty. It sees every append acknowledged
// before the call. Without such an event it returns [ErrNotFound] and the zero Record, whose Version 0 is that of a new key.
// If a trim has removed the event of a versioned topic, it returns [ErrTrimmed] and a Record with only the Version.
func (c *Client) ReadLast(ctx context.Context, topic string, key []byte) (Record, error) {
	page, err := c.Read(ctx, ReadRequest{Filter: Filter{Topic: topic, Key: key}, IsLast: true})
	if err != nil {
		return Record{Event: Event{Version: problem.GetTrimmedVersion(err)}}, err
	} else if len(page.Records) == 0 {
		return Record{}, problem.Errorf(problem.NotFound, "the key %.100q has no event", key)
	}
	return page.Records[0], nil
}

// StartWriter starts a new epoch of name, for [Conditions]. Once it has returned, no append with an earlier epoch is stored
// any more, and leader reads include all that were. Epochs rise, but are not consecutive. It can be repeated after any error:
// a call takes effect at most once, and never after a later one.
func (c *Client) StartWriter(ctx context.Context, name string) (Fence, error) {
	var started Writer
	err := c.queryWriter(ctx, clientproto.Request{Kind: clientproto.KindStartWriter}, name, &started)
	return started.Fence, err
}

// DeleteWriter ends the latest epoch of name, and frees the name. It also succeeds if the writer does not exist.
func (c *Client) DeleteWriter(ctx context.Context, name string) error {
	return c.queryWriter(ctx, clientproto.Request{Kind: clientproto.KindDeleteWriter}, name, new(any))
}

func (c *Client) queryWriter(ctx context.Context, request clientproto.Request, name string, document any) error {
	if err := event.ValidateWriterName(name); err != nil {
		return err
	}
	request.Cursor = &service.CursorWrite{Name: name}
	ctx, cancel := c.applyTimeout(ctx, 0)
	defer cancel()
	attempt := newTicketedRequest(request, document)
	return c.runLeaderQuery(ctx, func(current *session) error { return attempt(ctx, current) })
}

// ListWriters returns the writers that the client's token may use, sorted by name.
func (c *Client) ListWriters(ctx context.Context) (writers []Writer, err error) {
	err = c.queryDocument(ctx, clientproto.Request{Kind: clientproto.KindListWriters}, &writers)
	return writers, err
}
