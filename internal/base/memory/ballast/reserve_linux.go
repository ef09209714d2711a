package ballast

import (
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
)

// ReserveHeap lets about byteCount of garbage accumulate without a collection or a page fault. Unlike PrepareHeap,
// it returns only once that memory is resident, and uses every thread for it. The caller keeps ballast reachable.
func ReserveHeap(byteCount int) (ballast []byte) {
	ballast = make([]byte, byteCount)
	heapAddress := adviseHugePages(byteCount)
	debug.FreeOSMemory() // See PrepareHeap.
	var claimedBytes atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for end := claimedBytes.Add(prefaultStepBytes); end <= int64(byteCount); end = claimedBytes.Add(prefaultStepBytes) {
				prefaultStep(heapAddress + uintptr(end-prefaultStepBytes))
			}
		})
	}
	workers.Wait()
	return ballast
}
