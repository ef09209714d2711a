package service

import (
	"context"

	"github.com/quorlog/quorlog/internal/event"
)

// StateEntry is one key of the replicated state.
type StateEntry struct {
	Key string
	// Value is never nil, and must not be modified.
	Value []byte
	// Version is the index of the batch that last wrote the key. Each write raises it.
	Version event.Index
}

// StateWrite changes one key, if its condition holds.
type StateWrite = event.StateWrite

// StateStore is the replicated key-value map that holds everything but events. All its
// operations are linearizable. Package logstate defines the valid keys.
type StateStore interface {
	// PutState deletes the key if value is nil. After any error but problem.OutcomeUnknown,
	// the write never takes effect.
	PutState(ctx context.Context, key string, value []byte) error
	// GetState returns problem.NotFound for an absent key.
	GetState(ctx context.Context, key string) ([]byte, error)
	// ListState returns the entries whose keys start with prefix, sorted by key.
	ListState(ctx context.Context, prefix string) ([]StateEntry, error)
}
