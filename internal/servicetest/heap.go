package servicetest

import "runtime"

// MeasureHeapBytes returns the live heap. Its caller must not be a parallel test.
func MeasureHeapBytes() int {
	runtime.GC()
	runtime.GC() // Only the second collection empties a sync.Pool.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}
