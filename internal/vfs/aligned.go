package vfs

import "unsafe"

// BlockBytes is the alignment of the offset, length and memory of direct I/O.
const BlockBytes = 4096

// NewAlignedBuffer returns zeroed memory that starts at a multiple of BlockBytes.
func NewAlignedBuffer(length int) []byte {
	buffer := make([]byte, length+BlockBytes)
	start := (BlockBytes - getMisalignment(buffer)) % BlockBytes
	return buffer[start : start+length : start+length]
}

func getMisalignment(buffer []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % BlockBytes)
}
