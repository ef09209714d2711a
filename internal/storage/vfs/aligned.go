package vfs

import "unsafe"

// BlockBytes is the alignment of the offset, length and memory of direct I/O.
const BlockBytes = 4096

// RoundDownToBlock returns the start of the block that holds position.
func RoundDownToBlock(position int64) int64 { return position &^ (BlockBytes - 1) }

// RoundUpToBlock returns the first multiple of BlockBytes at or after position.
func RoundUpToBlock(position int64) int64 { return RoundDownToBlock(position + BlockBytes - 1) }

// NewAlignedBuffer returns zeroed memory that starts at a multiple of BlockBytes.
func NewAlignedBuffer(length int) []byte {
	buffer := make([]byte, length+BlockBytes)
	start := (BlockBytes - getMisalignment(buffer)) % BlockBytes
	return buffer[start : start+length : start+length]
}

func getMisalignment(buffer []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % BlockBytes)
}

func isAligned(buffer []byte, offset int64) bool {
	return getMisalignment(buffer) == 0 && len(buffer)%BlockBytes == 0 && offset%BlockBytes == 0
}
