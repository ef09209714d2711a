package ballast

import (
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// CollapseHeap puts the heap that exists now on huge pages, and makes it resident. It takes up to 100 ms, so a process calls it before it serves.
//
// A process that wakes for each packet has lost its TLB entries in the meantime, and touches dozens of pages of
// its small heap. journal/decisions/gateway-rounds.md has the gain. Errors are ignored, because a kernel may lack huge pages.
func CollapseHeap() {
	process, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := process.ProcMaps()
	for _, mapping := range mappings {
		// Each element of mappings is on the heap.
		if address := uintptr(unsafe.Pointer(mapping)); mapping.StartAddr <= address && address < mapping.EndAddr {
			// The kernel collapses no range that is entirely absent.
			for _, advice := range []uintptr{unix.MADV_POPULATE_WRITE, unix.MADV_COLLAPSE} {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, advice)
			}
		}
	}
}
