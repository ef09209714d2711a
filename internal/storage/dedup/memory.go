package dedup

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const wordBytes = 8

// wordArray is zeroed memory. A large one is outside the Go heap, where it would double the
// garbage collector's target. The largest are on huge pages, which the kernel frees quickly when
// the process is killed. Pages are allocated on first use.
type wordArray struct {
	words []uint64
	// mapping is nil for an array on the Go heap.
	mapping []byte
}

func allocateWords(wordCount int) wordArray {
	if wordCount*wordBytes < minMappedBytes {
		return wordArray{words: make([]uint64, wordCount)}
	}
	mapping, err := unix.Mmap(-1, 0, wordCount*wordBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		panic(fmt.Sprintf("dedup: out of memory mapping %d bytes: %v", wordCount*wordBytes, err))
	}
	advice := unix.MADV_NOHUGEPAGE
	if len(mapping) >= minHugePageBytes {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(mapping, advice) // Advisory: a kernel may lack huge pages.
	return wordArray{words: unsafe.Slice((*uint64)(unsafe.Pointer(&mapping[0])), wordCount), mapping: mapping}
}

// prefaultPages allocates all pages now. Otherwise searches would wait for each page in turn.
func (a wordArray) prefaultPages() wordArray {
	for i := 0; i < len(a.mapping); i += os.Getpagesize() {
		a.mapping[i] = 0
	}
	return a
}

// releaseFrom returns the pages after the first wordCount words to the kernel.
func (a wordArray) releaseFrom(wordCount int) {
	pageSize := os.Getpagesize()
	if start := divideRoundingUp(wordCount*wordBytes, pageSize) * pageSize; start < len(a.mapping) {
		_ = unix.Madvise(a.mapping[start:], unix.MADV_DONTNEED) // Fails only for an invalid range.
	}
}

func (a wordArray) free() {
	if a.mapping != nil {
		_ = unix.Munmap(a.mapping) // Fails only for an invalid range.
	}
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
