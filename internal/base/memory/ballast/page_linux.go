package ballast

import "unsafe"

// alignToPage returns memory from its first page boundary, which madvise requires. Go aligns large
// allocations to 8 KiB, and arm64 kernels may have pages of 16 or 64 KiB.
func alignToPage(memory []byte, pageBytes int) []byte {
	return memory[-uintptr(unsafe.Pointer(&memory[0]))%uintptr(pageBytes):]
}
