package voterstore

import (
	"iter"
	"slices"
)

// ListMissingChunks returns the start of each chunk that is missing at the time of the call, in
// the order that WriteChunk expects. Every chunk has chunkBytes, except the last one of a file.
func (c *CheckpointCopy) ListMissingChunks(chunkBytes int64) iter.Seq[CheckpointPosition] {
	stagedBytes := slices.Clone(c.stagedBytes)
	return func(yield func(CheckpointPosition) bool) {
		for i, file := range c.checkpoint.Files {
			for offset := stagedBytes[i]; offset < file.Size; offset += chunkBytes {
				if !yield(CheckpointPosition{FileIndex: i, Offset: offset}) {
					return
				}
			}
		}
	}
}
