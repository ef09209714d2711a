package service

import (
	"context"
	"sync/atomic"
)

// ReadSupport is what the reads of all of a member's clients share besides the Reader. The zero value is ready to use.
type ReadSupport struct {
	// KeyIndex is nil if reads by key must scan the log.
	KeyIndex KeyIndex
	// AdvanceLogTime, unless nil, commits a batch without events, which gives an idle log a current timestamp.
	AdvanceLogTime func(ctx context.Context) error
	// FilteredTailCount is the number of open tails that have a filter.
	FilteredTailCount atomic.Int64
}
