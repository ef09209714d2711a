package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// ErrVersionConflict means that a key does not have the expected version, that another client has changed the cursor,
// or that a topic exists with other properties.
var ErrVersionConflict error = problem.VersionConflict

// Cursor is a reader's named position, stored in the cluster.
type Cursor struct {
	Name string `json:"name"`
	// NextOffset is the first offset that the reader has not processed.
	NextOffset Offset `json:"next_offset"`
	// Version rises with each write, and is never reused.
	Version Index `json:"version"`
	// Owner is the token name that may change the cursor, besides admins. Others get [ErrForbidden]. If it is empty, any may.
	Owner string `json:"owner,omitempty"`
	// HasNoKafkaOffset means that the last commit was Kafka's -1, so that Kafka consumers apply their reset policy. Other readers use NextOffset.
	HasNoKafkaOffset bool `json:"has_no_kafka_offset,omitempty"`
}

// CursorStatus is a Cursor with its Lag: the number of events from it to the end of the log, or to that of its Kafka partition.
type CursorStatus struct {
	Cursor
	Lag uint64 `json:"lag"`
	// HasConsumers means that the cursor's Kafka group has consumers. Only ListCursors sets it.
	HasConsumers bool `json:"has_consumers,omitempty"`
	// MovesWithAppends means that an append's [CursorMove] has set NextOffset, so the worker may be running although it saves nothing.
	MovesWithAppends bool `json:"moves_with_appends,omitempty"`
	// IsPassedByTrim means that a trim has removed events that the cursor had not read, and that it has not been saved since. It needs feature level 5.
	IsPassedByTrim bool `json:"passed_by_trim,omitempty"`
}

// GetCursor sees every write acknowledged before the call. If the cursor does not exist, it
// returns [ErrNotFound] and a Cursor with only the name, which [Client.AdvanceCursor] creates.
func (c *Client) GetCursor(ctx context.Context, name string) (Cursor, error) {
	cursor := Cursor{Name: name}
	if err := service.ValidateCursorName(name); err != nil {
		return cursor, err
	}
	err := c.queryDocument(ctx, clientproto.Request{Kind: clientproto.KindGetCursor, Cursor: &service.CursorWrite{Name: name}}, &cursor)
	return cursor, err
}

// ListCursors returns the cursors whose names start with prefix, sorted by name.
func (c *Client) ListCursors(ctx context.Context, prefix string) (cursors []CursorStatus, err error) {
	err = c.queryDocument(ctx, clientproto.Request{Kind: clientproto.KindListCursors, Cursor: &service.CursorWrite{Name: prefix}}, &cursors)
	return cursors, err
}

// SaveCursor durably sets or creates a cursor. nextOffset may be lower than before, but not
// beyond the end of the log. An error matches either [ErrRefused] or [ErrOutcomeUnknown]. A write
// with an unknown outcome never overwrites a later one.
func (c *Client) SaveCursor(ctx context.Context, name string, nextOffset Offset) (Cursor, error) {
	return c.writeCursor(ctx, service.CursorWrite{Name: name, NextOffset: nextOffset})
}

// AdvanceCursor is [Client.SaveCursor] on the condition that the cursor still has the version of
// current. Otherwise it fails with [ErrVersionConflict].
func (c *Client) AdvanceCursor(ctx context.Context, current Cursor, nextOffset Offset) (Cursor, error) {
	return c.writeCursor(ctx, service.CursorWrite{Name: current.Name, NextOffset: nextOffset, ExpectedVersion: &current.Version})
}

// SetCursorOwner gives a cursor to the token name owner, or to all tokens if owner is empty. It
// needs an admin token, and has the condition of [Client.AdvanceCursor].
func (c *Client) SetCursorOwner(ctx context.Context, current Cursor, owner string) (Cursor, error) {
	return c.writeCursor(ctx, service.CursorWrite{Name: current.Name, NextOffset: current.NextOffset, ExpectedVersion: &current.Version, Owner: &owner})
}

// DeleteCursor also succeeds if the cursor does not exist.
func (c *Client) DeleteCursor(ctx context.Context, name string) error {
	_, err := c.writeCursor(ctx, service.CursorWrite{Name: name, IsDeletion: true})
	return err
}

// DeleteCursorIfUnchanged is [Client.DeleteCursor] with the condition of [Client.AdvanceCursor].
func (c *Client) DeleteCursorIfUnchanged(ctx context.Context, current Cursor) error {
	_, err := c.writeCursor(ctx, service.CursorWrite{Name: current.Name, IsDeletion: true, ExpectedVersion: &current.Version})
	return err
}

// DeleteCursorIfUnused is [Client.DeleteCursorIfUnchanged] that also fails with [ErrVersionConflict] while the
// cursor's Kafka group may have consumers.
func (c *Client) DeleteCursorIfUnused(ctx context.Context, current Cursor) error {
	_, err := c.writeCursor(ctx, service.CursorWrite{Name: current.Name, IsDeletion: true, ExpectedVersion: &current.Version, RequiresNoConsumers: true})
	return err
}

// ReplaceCursorOwner is [Client.SetCursorOwner] for an existing cursor of any version. It keeps the position that a running reader saves meanwhile.
func (c *Client) ReplaceCursorOwner(ctx context.Context, name, owner string) (written Cursor, err error) {
	err = c.runCursorWrite(ctx, name, &ticketedWrite{reservedCursor: name, send: func(ctx context.Context, current *session, ticket event.IdempotencyToken) error {
		var stored Cursor
		if err := current.requestDocument(ctx, clientproto.Request{Kind: clientproto.KindGetCursor, Cursor: &service.CursorWrite{Name: name}}, &stored); err != nil {
			return err
		}
		write := service.CursorWrite{Name: name, NextOffset: stored.NextOffset, ExpectedVersion: &stored.Version, Owner: &owner, Ticket: ticket}
		err := current.requestDocument(ctx, clientproto.Request{Kind: clientproto.KindWriteCursor, Cursor: &write}, &written)
		if errors.Is(err, ErrVersionConflict) {
			return problem.StaleTicket
		}
		return err
	}})
	return written, err
}

func (c *Client) writeCursor(ctx context.Context, write service.CursorWrite) (written Cursor, err error) {
	ticketed := ticketedWrite{
		checkSession: func(ctx context.Context, current *session) error {
			return c.checkPosition(ctx, current, write.NextOffset)
		},
		send: func(ctx context.Context, current *session, ticket event.IdempotencyToken) error {
			write.Ticket = ticket
			return current.requestDocument(ctx, clientproto.Request{Kind: clientproto.KindWriteCursor, Cursor: &write}, &written)
		},
	}
	// A conditional write conflicts with the other writers instead.
	if write.ExpectedVersion == nil {
		ticketed.reservedCursor = write.Name
	}
	err = c.runCursorWrite(ctx, write.Name, &ticketed)
	return written, err
}

// runCursorWrite returns an error that matches either ErrRefused or ErrOutcomeUnknown.
func (c *Client) runCursorWrite(ctx context.Context, name string, write *ticketedWrite) error {
	ctx, cancel := c.applyTimeout(ctx, 0)
	defer cancel()
	err := service.ValidateCursorName(name)
	if err == nil {
		err = c.runLeaderQuery(ctx, func(current *session) error { return write.runAttempt(ctx, current) })
	}
	switch {
	case err == nil:
		return nil
	case write.hasUnknownAttempt:
		return fmt.Errorf("%w: the write of cursor %q may have taken effect: %s", ErrOutcomeUnknown, name, err.Error())
	}
	return fmt.Errorf("write of cursor %.255q %w: %w", name, ErrRefused, err)
}

func (c *Client) queryDocument(ctx context.Context, request clientproto.Request, document any) error {
	ctx, cancel := c.applyTimeout(ctx, 0)
	defer cancel()
	return c.runLeaderQuery(ctx, func(current *session) error { return current.requestDocument(ctx, request, document) })
}
