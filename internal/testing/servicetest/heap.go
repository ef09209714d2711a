package servicetest

import (
	"runtime"
	"slices"
	"strings"
	"testing"
)

// TrackHeap returns a function that measures the growth of the live objects that this module allocated.
// It omits the runtime's descriptors of threads and goroutines, which are never freed and whose
// number depends on scheduling. The caller must not be a parallel test.
func TrackHeap(t testing.TB) (measureGrowthBytes func() int) {
	previousRate := runtime.MemProfileRate
	runtime.MemProfileRate = 1
	t.Cleanup(func() { runtime.MemProfileRate = previousRate })
	initialBytes := measureModuleHeapBytes()
	return func() int { return measureModuleHeapBytes() - initialBytes }
}

func measureModuleHeapBytes() (byteCount int) {
	runtime.GC()
	runtime.GC() // Only the second collection empties a sync.Pool.
	var records []runtime.MemProfileRecord
	recordCount, isComplete := 0, false
	for !isComplete {
		records = make([]runtime.MemProfileRecord, 2*recordCount)
		recordCount, isComplete = runtime.MemProfile(records, false)
	}
	for _, record := range records[:recordCount] {
		if slices.ContainsFunc(record.Stack(), isInModule) {
			byteCount += int(record.InUseBytes())
		}
	}
	return byteCount
}

func isInModule(programCounter uintptr) bool {
	return strings.HasPrefix(runtime.FuncForPC(programCounter).Name(), "github.com/quorlog/")
}
