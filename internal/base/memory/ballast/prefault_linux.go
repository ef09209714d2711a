package ballast

import (
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

// prefaultHeap keeps leadBytes above the heap's used part resident, until the range of
// advisedBytes at startAddress is. On a virtual machine the first touch of a huge page can take
// tens of milliseconds, which a new leader would otherwise spend on the commit path.
func prefaultHeap(startAddress uintptr, advisedBytes, leadBytes, permanentBytes int) {
	objects := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	for residentBytes := 0; residentBytes < advisedBytes; time.Sleep(prefaultInterval) {
		metrics.Read(objects)
		targetBytes := min(int(objects[0].Value.Uint64())-permanentBytes+leadBytes, advisedBytes)
		for ; residentBytes < targetBytes; residentBytes += prefaultStepBytes {
			prefaultStep(startAddress + uintptr(residentBytes))
		}
	}
}

// prefaultStep makes prefaultStepBytes at address resident, and changes no contents.
// It is advisory, and kernels before 5.14 reject it.
func prefaultStep(address uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, prefaultStepBytes, unix.MADV_POPULATE_WRITE)
}
