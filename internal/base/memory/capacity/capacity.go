// Package capacity releases the memory that a container allocated for a past backlog. Go shrinks
// neither a slice nor a map, so a long-lived one would keep the size of its longest backlog.
//
// The owner of a container on the hot path trims it from periodic work. Trimming after each use
// would reallocate it whenever large and small steps alternate.
package capacity

import (
	"maps"
	"unsafe"
)

const (
	// retainedBytes is the allocation that any container may keep.
	retainedBytes = 16 << 10
	// excessRatio exceeds the factor by which containers grow, so one that has just grown is kept.
	excessRatio = 4
)

// IsExcessive reports whether a container with usedCount of allocatedCount elements should shrink.
func IsExcessive[Element any](usedCount, allocatedCount int) bool {
	var element Element
	return allocatedCount*int(unsafe.Sizeof(element)) > retainedBytes && allocatedCount >= excessRatio*usedCount
}

// Trim returns elements, or a copy if its capacity is excessive.
func Trim[Slice ~[]Element, Element any](elements Slice) Slice {
	if IsExcessive[Element](len(elements), cap(elements)) {
		return append(Slice(nil), elements...)
	}
	return elements
}

type entry[Key, Value any] struct {
	_ Key
	_ Value
}

// TrimMap is Trim for a map. The caller raises *peakCount to the length of entries after each insertion.
func TrimMap[Key comparable, Value any](entries map[Key]Value, peakCount *int) map[Key]Value {
	if IsExcessive[entry[Key, Value]](len(entries), *peakCount) {
		*peakCount = len(entries)
		return maps.Collect(maps.All(entries)) // maps.Clone would keep the capacity.
	}
	return entries
}
