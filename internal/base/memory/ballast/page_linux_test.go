package ballast

import (
	"testing"
	"unsafe"
)

func TestAlignToPageSkipsLessThanOneLargePage(t *testing.T) {
	const pageBytes = 64 << 10
	memory := make([]byte, 3*pageBytes)
	for start := 0; start < pageBytes; start += 8 << 10 {
		aligned := alignToPage(memory[start:], pageBytes)
		if skippedBytes := len(memory) - start - len(aligned); uintptr(unsafe.Pointer(&aligned[0]))%pageBytes != 0 || skippedBytes >= pageBytes {
			t.Errorf("%p was aligned to %p, expected the next multiple of %d", &memory[start], &aligned[0], pageBytes)
		}
	}
}
