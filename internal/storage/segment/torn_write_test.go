package segment

import (
	"bytes"
	"slices"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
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
	batches = append(batches, BuildBatch(batches[0].LogPosition(), 1, 1, bytes.Repeat([]byte{'x'}, 2*vfs.SectorBytes)))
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
		if log, recovery := openTestLog(t, memory, segmentBytes); log.LogPosition() != batches[0].LogPosition() || recovery.HasLostBatches {
			t.Fatalf("tip is %+v and HasLostBatches is %t without the sector at %d", log.LogPosition(), recovery.HasLostBatches, position)
		}
	}
}

// buildZeroPaddedLog returns a short batch, and then one batch for each of zeroCounts whose event ends in that many zeros.
func buildZeroPaddedLog(zeroCounts ...int) []event.Batch {
	batches := ExtendLog(nil, 1, 1, 0)
	for _, zeroCount := range zeroCounts {
		batches = append(batches, BuildBatch(GetLogPosition(batches), 1, 1, slices.Concat([]byte("payment"), make([]byte, zeroCount))))
	}
	return batches
}

func TestDamageToAWriteWithZerosIsNoTornWrite(t *testing.T) {
	const segmentBytes = 8 << 10
	// The loop below puts the end of the write at every position in a sector.
	groups := [][]int{{2 * vfs.SectorBytes, 0}, {0, 2 * vfs.SectorBytes}}
	for zeroCount := range 2 * vfs.SectorBytes {
		groups = append(groups, []int{zeroCount})
	}
	for _, zeroCounts := range groups {
		batches := buildZeroPaddedLog(zeroCounts...)
		original, log := writeTestLog(t, segmentBytes, batches[:1])
		RequireNoError(t, log.Append(batches[1:]))
		path, end := ListPaths(t, original, testDirectory, ".seg")[0], headerBytes+getRecordBytes(batches[0])
		for _, batch := range batches[1:] {
			end += getRecordBytes(batch)
			memory := original.Clone()
			RequireNoError(t, memory.FlipBit(path, 8*(end-int64(len(batch))+event.BatchHeaderBytes)))
			if _, recovery := openTestLog(t, memory, segmentBytes); !recovery.HasLostBatches {
				t.Fatalf("HasLostBatches is false after a flipped bit in batch %d of a write with %v zeros", batch.Index(), zeroCounts)
			}
		}
	}
}

func TestInterruptedWriteWithZerosIsNoLoss(t *testing.T) {
	const segmentBytes = 8 << 10
	for seed := range uint64(600) {
		random := NewRandom(seed)
		batches := buildZeroPaddedLog(random.IntN(3*vfs.SectorBytes), 2*vfs.SectorBytes, random.IntN(3*vfs.SectorBytes))
		memory, log := writeTestLog(t, segmentBytes, batches[:1])
		remainingCount := seed % 5
		memory.SetFaultHook(func(vfs.Operation, string) error {
			if remainingCount == 0 {
				return syscall.EINTR
			}
			remainingCount--
			return nil
		})
		err := log.Append(batches[1:])
		memory.SetFaultHook(nil)
		memory.Crash(random)
		log, recovery := openTestLog(t, memory, segmentBytes)
		if recovery.HasLostBatches || err == nil && log.LogPosition() != GetLogPosition(batches) {
			t.Fatalf("seed %d: HasLostBatches is %t and the tip is %+v after Append returned %v", seed, recovery.HasLostBatches, log.LogPosition(), err)
		}
		RequireNoError(t, log.Append(batches[log.LogPosition().Index:]))
		RequireStored(t, log, batches)
	}
}
