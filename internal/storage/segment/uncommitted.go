package segment

import (
	"cmp"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
)

// uncommittedBoundaries holds, in order, the boundary before each batch that no stored batch
// reports as committed, and the end of the log. Raft truncates only there.
//
// The files cannot supply a boundary between two damaged batches. Nor can a repair come first:
// no member has the batch that is to be truncated.
type uncommittedBoundaries []boundary

// addBatches takes consecutive records of one segment, the first of which starts at position.
func (u *uncommittedBoundaries) addBatches(position int64, batches []event.Batch) {
	for _, batch := range batches {
		position += getRecordBytes(batch)
		*u = append(*u, boundary{logPosition: batch.LogPosition(), position: position})
	}
	committedCount, _ := u.searchIndex(batches[len(batches)-1].CommitIndex())
	*u = (*u)[committedCount:]
}

// setEnd makes end the last boundary.
func (u *uncommittedBoundaries) setEnd(end boundary) {
	keptCount, _ := u.searchIndex(end.logPosition.Index)
	*u = append((*u)[:keptCount], end)
}

// searchIndex returns how many boundaries precede the one after batch index, and whether u has that one.
func (u *uncommittedBoundaries) searchIndex(index event.Index) (int, bool) {
	return slices.BinarySearchFunc(*u, index, func(current boundary, index event.Index) int { return cmp.Compare(current.logPosition.Index, index) })
}
