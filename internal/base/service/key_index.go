package service

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/event"
)

// OffsetSpan is the events with offsets in [From, End).
type OffsetSpan struct{ From, End event.Offset }

// Candidates locates the events of one key. They may include events with other keys.
type Candidates struct {
	// Spans ascend, do not overlap, and contain every event of the key from the requested offset to End.
	// A range that is not indexed is one span.
	Spans []OffsetSpan
	// End is where the search stopped, at most the end of the committed log.
	End event.Offset
}

// KeyIndex lets a read by key skip most of the log. It is safe for concurrent use.
type KeyIndex interface {
	// FindCandidates searches from the offset from, and stops after about limit spans or when it has
	// taken long. After an error, or an End that does not exceed from, the caller scans one page of the log.
	FindCandidates(ctx context.Context, key []byte, from event.Offset, limit int) (Candidates, error)
}
