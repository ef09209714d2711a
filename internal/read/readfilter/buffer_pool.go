package readfilter

import (
	"math/bits"
	"sync"
)

// A buffer of size class N has minBufferBytes << N. The largest class holds a full page and a usual last event.
const (
	minBufferBytes = 5 << 10
	sizeClassCount = 9
	maxBufferBytes = minBufferBytes << (sizeClassCount - 1)
)

// selectionBuffers has one pool for each size class, so that a stalled reader of a small page holds a small buffer.
var selectionBuffers [sizeClassCount]sync.Pool

func getSizeClass(byteCount int) int {
	return min(bits.Len(uint(max(byteCount-1, 0)/minBufferBytes)), sizeClassCount-1)
}

// growBuffer moves the content of buffer to one with a capacity of byteCount, or of maxBufferBytes if that is less.
func growBuffer(buffer []byte, byteCount int) []byte {
	class := getSizeClass(byteCount)
	if cap(buffer) >= minBufferBytes<<class {
		return buffer
	}
	defer recycleBuffer(buffer)
	if pooled, isPooled := selectionBuffers[class].Get().(*[]byte); isPooled {
		return append((*pooled)[:0], buffer...)
	}
	return append(make([]byte, 0, minBufferBytes<<class), buffer...)
}

func recycleBuffer(buffer []byte) {
	if class := getSizeClass(cap(buffer)); cap(buffer) == minBufferBytes<<class {
		selectionBuffers[class].Put(new(buffer))
	}
}

// BoundSelectionCapacity returns the most memory that a selection takes if BoundSelectionBytes is byteCount.
func BoundSelectionCapacity(byteCount int) int {
	// append leaves up to a quarter unused.
	return max(minBufferBytes<<getSizeClass(byteCount), byteCount+byteCount/4)
}
