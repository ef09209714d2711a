package client

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

type (
	// Conditions must hold at an append's position in the log. Its Fence and its Cursor are both optional.
	Conditions = event.Conditions
	// Fence is the Name and an Epoch of a writer. It holds until a later epoch starts.
	Fence = event.Fence
	// CursorMove holds while the cursor with Name is at the offset From. The commit that stores the append moves it to To.
	CursorMove = event.CursorMove
	// Writer is the latest Fence of a name, and the token name that is its Owner. Another token, unless
	// it is an admin's, gets [ErrForbidden] when it starts or deletes the writer.
	Writer = service.Writer
)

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
// any more, and leader reads include all that were. Epochs rise, but are not consecutive. It can be repeated after any error.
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
	return c.queryDocument(ctx, request, document)
}

// ListWriters returns the writers that the client's token may use, sorted by name.
func (c *Client) ListWriters(ctx context.Context) (writers []Writer, err error) {
	err = c.queryDocument(ctx, clientproto.Request{Kind: clientproto.KindListWriters}, &writers)
	return writers, err
}
