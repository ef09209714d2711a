// Package segment stores batches in checksummed files: durably in a voter's Log, and without
// guarantees in a follower's Cache.
//
// A directory holds segment files, whose names describe the log before them, and a
// subdirectory of sparse indexes, which are derived and rebuilt on demand. Opening lists the
// names and reads only the tail. Every segment but the last is sealed: it is replaced by
// rename and never modified, so replicas may share it through hard links. File names and record
// positions depend only on the batches and the segment size.
//
// Log and Cache have one writer and any number of concurrent readers. No lock is held during
// I/O, so a stalled fsync delays no reader. The package starts no goroutine and reads no clock.
package segment

import (
	"errors"
	"fmt"
	"math"

	"github.com/quorlog/quorlog/internal/base/event"
)

const maxIndex event.Index = math.MaxUint64

var (
	// ErrNotStored means that the requested batch is beyond the log position or in a hole of a Cache.
	ErrNotStored = errors.New("batch is not stored")
	// ErrDamaged is wrapped when a Log stored the requested batch but cannot verify it.
	ErrDamaged = errors.New("stored data is damaged")
)

// Range is the batches from First through Last. The zero value is empty.
type Range struct {
	First event.Index `json:"first_index"`
	Last  event.Index `json:"last_index"`
}

func (r Range) String() string { return fmt.Sprintf("batches %d to %d", r.First, r.Last) }

func (r Range) isEmpty() bool { return r.First == 0 }

// findGap returns the batches that are missing or wrong when the intact records end at found
// and their successor follows expected.
func findGap(found, expected event.LogPosition) Range {
	if found.Index == expected.Index && found.Checksum == expected.Checksum {
		return Range{}
	}
	return Range{First: min(found.Index+1, expected.Index), Last: expected.Index}
}

// CheckContinuity returns an error unless batches directly extend the log that ends at previous.
func CheckContinuity(previous event.LogPosition, batches []event.Batch) error {
	for _, batch := range batches {
		if !batch.Follows(previous) {
			return fmt.Errorf("%w: batch %d with previous checksum %#x does not follow batch %d with checksum %#x",
				event.ErrCorruptBatch, batch.Index(), batch.PreviousChecksum(), previous.Index, previous.Checksum)
		}
		previous = batch.LogPosition()
	}
	return nil
}
