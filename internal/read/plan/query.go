// Package feedplan makes the decisions of package feed: what a reader may see, which members to
// copy from, and how fast. It does no I/O, reads no clock and is deterministic. Its types are not
// safe for concurrent use.
package feedplan

import (
	"errors"
	"fmt"
	"math"

	"github.com/quorlog/quorlog/internal/base/event"
)

// ErrHistoryMismatch reports batches or log positions that belong to two different histories.
var ErrHistoryMismatch = errors.New("checksum chain mismatch")

// CheckContinuity returns ErrHistoryMismatch unless batch directly follows previous.
func CheckContinuity(previous event.LogPosition, batch event.Batch) error {
	if batch.Follows(previous) {
		return nil
	}
	return fmt.Errorf("%w: batch %d with previous checksum %016x does not follow batch %d with checksum %016x",
		ErrHistoryMismatch, batch.Index(), batch.PreviousChecksum(), previous.Index, previous.Checksum)
}

// CheckLogPositions returns ErrHistoryMismatch if the log positions have the same index and different checksums.
func CheckLogPositions(expected, actual event.LogPosition) error {
	if expected.Index != actual.Index || expected.Checksum == actual.Checksum {
		return nil
	}
	return fmt.Errorf("%w: batch %d has checksum %016x, expected %016x", ErrHistoryMismatch, actual.Index, actual.Checksum, expected.Checksum)
}

// Unit is what a Position counts. Its values are part of the wire format.
type Unit uint8

// The units.
const (
	UnitIndex Unit = iota
	UnitOffset
	UnitTimestamp
)

// Position identifies one batch: the first whose log position reaches it.
type Position struct {
	Unit  Unit
	Value uint64
}

// AtIndex identifies the batch with index.
func AtIndex(index event.Index) Position { return Position{UnitIndex, uint64(index)} }

// AtOffset identifies the batch that holds the event at offset.
func AtOffset(offset event.Offset) Position { return Position{UnitOffset, uint64(offset)} }

// AtTimestamp identifies the first batch whose timestamp is not before timestamp.
func AtTimestamp(timestamp event.Timestamp) Position {
	return Position{UnitTimestamp, uint64(timestamp)}
}

// IsReachedBy reports whether the log that ends at log position holds the position's batch.
func (p Position) IsReachedBy(logPosition event.LogPosition) bool {
	switch p.Unit {
	case UnitOffset:
		return logPosition.EndOffset > event.Offset(p.Value)
	case UnitTimestamp:
		return logPosition.Index > 0 && logPosition.Timestamp >= event.Timestamp(p.Value)
	default:
		return logPosition.Index >= event.Index(p.Value)
	}
}

func (p Position) String() string {
	return fmt.Sprintf("%s %d", [...]string{"batch", "offset", "timestamp"}[p.Unit], p.Value)
}

// Query selects consecutive committed batches. The batch at Start is selected whatever the bounds.
type Query struct {
	Start Position
	// Through is the highest index to select.
	Through event.Index
	// EndOffset excludes the batches that start at or after it.
	EndOffset event.Offset
	MaxBytes  int
}

// NewQuery returns a Query that only maxBytes bounds.
func NewQuery(start Position, maxBytes int) Query {
	return Query{Start: start, Through: math.MaxUint64, EndOffset: math.MaxUint64, MaxBytes: maxBytes}
}

// TrimBatches returns the prefix of batches that is within the query's bounds.
func (q Query) TrimBatches(batches []event.Batch) []event.Batch {
	byteCount := 0
	for i, batch := range batches {
		byteCount += len(batch)
		if i > 0 && (byteCount > q.MaxBytes || batch.Index() > q.Through || batch.FirstOffset() >= q.EndOffset) {
			return batches[:i]
		}
	}
	return batches
}

// CountBytes returns the total length of batches.
func CountBytes(batches []event.Batch) (byteCount int) {
	for _, batch := range batches {
		byteCount += len(batch)
	}
	return byteCount
}

// GetLastLogPosition returns the log position of the last of batches, which must not be empty.
func GetLastLogPosition(batches []event.Batch) event.LogPosition {
	return batches[len(batches)-1].LogPosition()
}
