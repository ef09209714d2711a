package ballast

import (
	"os"
	"runtime/debug"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// PrepareHeap makes garbage collections rare, and puts the heap on huge pages. byteCount is added to the garbage
// that accumulates between two collections; unlike a higher GOGC, it does not multiply a heap that is large already.
// The caller keeps ballast reachable; it is never written, so it occupies no memory. journal/decisions/commit-path.md has the measurements.
//
// With coversPeak, twice byteCount becomes resident at once, and the heap beyond it gets no advice,
// because faults of huge pages delay commits even from another thread. See journal/measurements/huge-page-faults.md.
func PrepareHeap(byteCount int, coversPeak bool) (ballast []byte) {
	// The runtime zeroes all of an allocation that starts on a used page, and a collection could leave one behind the ballast.
	gcPercent := debug.SetGCPercent(-1)
	ballast = make([]byte, byteCount)
	// This exceeds a voter's heap under overload.
	advisedBytes, leadBytes := byteCount/3*8, prefaultLeadBytes
	if coversPeak {
		// This covers the heap that a leader touches at peak load.
		advisedBytes, leadBytes = 2*byteCount, 2*byteCount
	}
	heapAddress := adviseHugePages(advisedBytes)
	debug.SetGCPercent(gcPercent)
	// After a mere collection, the runtime would release the range later, with its prefaulted pages.
	debug.FreeOSMemory()
	isPrefaultingPeak.Store(coversPeak)
	go func() {
		defer isPrefaultingPeak.Store(false)
		prefaultHeap(heapAddress, advisedBytes, leadBytes, byteCount)
	}()
	return ballast
}

// isPrefaultingPeak is global because the process has one heap.
var isPrefaultingPeak atomic.Bool

// IsPrefaultingPeak reports whether PrepareHeap was called with coversPeak, and that heap is not resident yet.
func IsPrefaultingPeak() bool { return isPrefaultingPeak.Load() }

// adviseHugePages returns the address of garbage that has that advice. The runtime reuses the lowest
// free addresses first, so later allocations inherit it. A killed leader looks paused until the kernel
// has freed its memory, which takes 130 ms a gigabyte on small pages.
//
// If it were inlined, the compiler could keep the pointer, and the range would stay live.
//
//go:noinline
func adviseHugePages(byteCount int) uintptr {
	heap := alignToPage(make([]byte, byteCount), os.Getpagesize())
	_ = unix.Madvise(heap, unix.MADV_HUGEPAGE) // Advisory: a kernel may lack huge pages.
	return uintptr(unsafe.Pointer(&heap[0]))
}
