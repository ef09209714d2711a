package service

import "github.com/quorlog/quorlog/internal/base/event"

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
