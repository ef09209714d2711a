// Package prefetch loads objects into the CPU's cache. In a loop of nothing else the cache misses overlap,
// where code that uses one object after another waits for each of them. See journal/decisions/leader-clients.md.
package prefetch

import (
	"runtime"
	"unsafe"
)

const (
	// GroupSize objects of a few hundred bytes stay in the first-level cache until they are used.
	GroupSize      = 32
	cacheLineBytes = 64
)

// LoadObject reads each cache line of object, which must not be nil, empty, or written concurrently.
func LoadObject[Object any](object *Object) {
	size := unsafe.Sizeof(*object)
	sum := *(*byte)(unsafe.Add(unsafe.Pointer(object), size-1))
	for offset := uintptr(0); offset < size; offset += cacheLineBytes {
		sum += *(*byte)(unsafe.Add(unsafe.Pointer(object), offset))
	}
	runtime.KeepAlive(sum) // The compiler would remove the loads.
}

// LoadString reads both ends of a short text.
func LoadString(text string) {
	if text != "" {
		runtime.KeepAlive(text[0] + text[len(text)-1])
	}
}

// LoadStackTop takes a free list before its last object is removed, and loads each group once it is the last.
func LoadStackTop[Object any](stack []*Object) {
	if len(stack)%GroupSize == 0 && len(stack) > 0 {
		for _, object := range stack[len(stack)-GroupSize:] {
			LoadObject(object)
		}
	}
}
