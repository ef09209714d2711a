package service

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
)

// KeyVersion describes the newest event of a key in a versioned topic. A key without events has
// the Version 0, and an Offset that none of its later events precedes.
type KeyVersion struct {
	Version uint64
	Offset  event.Offset
}

// ConditionStore holds what the conditions of appends refer to. Its operations are linearizable,
// and limited by the auth.Grant of their context. A write's ticket is like CursorWrite.Ticket.
type ConditionStore interface {
	// GetKeyVersion also knows keys whose events are trimmed. It returns problem.NotFound unless the topic is versioned.
	GetKeyVersion(ctx context.Context, topic string, key []byte) (KeyVersion, error)
	// StartWriter returns a new epoch of name. No append with an earlier one is stored afterwards.
	StartWriter(ctx context.Context, name string, ticket event.IdempotencyToken) (Writer, error)
	// DeleteWriter ends the latest epoch of name. Deleting an absent writer succeeds.
	DeleteWriter(ctx context.Context, name string, ticket event.IdempotencyToken) error
	// ListWriters returns the writers, sorted by name.
	ListWriters(ctx context.Context) ([]Writer, error)
}

// Writer is the latest epoch of a name.
type Writer = struct {
	event.Fence
	// Owner is the token name that may start and delete the writer, besides admins. If it is empty, any may.
	Owner string `json:"owner,omitempty"`
}
