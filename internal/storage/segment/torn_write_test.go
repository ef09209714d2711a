package segment

import (
	"bytes"
	"testing"

	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// zeroSector clears the sector at position in the only segment, as if its write had not reached the disk.
func zeroSector(t T, memory *vfs.Memory, position int64) {
	t.Helper()
	position = position / vfs.SectorBytes * vfs.SectorBytes
	zeroRange(t, memory, position, position+vfs.SectorBytes)
}

func zeroRange(t T, memory *vfs.Memory, start, end int64) {
	t.Helper()
	path := ListPaths(t, memory, testDirectory, ".seg")[0]
	contents := ReadFile(t, memory, path)
	clear(contents[start:end])
	RequireNoError(t, vfs.WriteFile(memory, path, contents))
}

func TestLastRecordIsLostUnlessATornWriteExplainsIt(t *testing.T) {
	const segmentBytes = 8 << 10
	batches := ExtendLog(nil, 1, 1, 0)
	batches = append(batches, BuildBatch(batches[0].Tip(), 1, 1, bytes.Repeat([]byte{'x'}, 2*vfs.SectorBytes)))
	original, _ := writeTestLog(t, segmentBytes, batches)
	path, start := ListPaths(t, original, testDirectory, ".seg")[0], headerBytes+getRecordBytes(batches[0])
	end := start + getRecordBytes(batches[1])
	for position := start; position < end+minRecordBytes; position++ {
		memory := original.Clone()
		RequireNoError(t, memory.FlipBit(path, 8*position+position%8))
		if _, recovery := openTestLog(t, memory, segmentBytes); recovery.HasLostBatches != (position < end) {
			t.Fatalf("HasLostBatches is %t after a flipped bit at %d; the last record spans %d to %d", recovery.HasLostBatches, position, start, end)
		}
	}
	for position := start / vfs.SectorBytes * vfs.SectorBytes; position < end; position += vfs.SectorBytes {
		memory := original.Clone()
		zeroRange(t, memory, max(start, position), position+vfs.SectorBytes)
		if log, recovery := openTestLog(t, memory, segmentBytes); log.Tip() != batches[0].Tip() || recovery.HasLostBatches {
			t.Fatalf("tip is %+v and HasLostBatches is %t without the sector at %d", log.Tip(), recovery.HasLostBatches, position)
		}
	}
}
