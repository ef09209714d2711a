// Package recycle reuses small buffers that have several owners. New memory costs a process with a small heap a
// page fault, a cache miss and a share of a garbage collection; see journal/decisions/gateway-rounds.md.
package recycle

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

const (
	minBytes   = 512
	classCount = 5
	// MaxBytes is the size of the largest Buffer.
	MaxBytes = minBytes << (classCount - 1)
)

var pools [classCount]sync.Pool

// Buffer is reused once each of its references is released. With one that is never released, it
// is ordinary garbage, so an owner that is unsure does nothing. Retain and Release accept nil.
type Buffer struct {
	// Bytes has the content that an earlier owner left.
	Bytes          []byte
	referenceCount atomic.Int32
}

func getPool(byteCount int) (pool *sync.Pool, classBytes int) {
	class := bits.Len(uint(max(byteCount-1, 0) / minBytes))
	return &pools[class], minBytes << class
}

// GetBuffer returns a Buffer with one reference and at least byteCount bytes. byteCount is at most MaxBytes.
func GetBuffer(byteCount int) *Buffer {
	pool, classBytes := getPool(byteCount)
	buffer, isPooled := pool.Get().(*Buffer)
	if !isPooled {
		buffer = &Buffer{Bytes: make([]byte, classBytes)}
	}
	return buffer.Retain()
}

// Retain adds a reference, and returns b.
func (b *Buffer) Retain() *Buffer {
	if b != nil {
		b.referenceCount.Add(1)
	}
	return b
}

// Release ends one reference.
func (b *Buffer) Release() {
	if b != nil && b.referenceCount.Add(-1) == 0 {
		pool, _ := getPool(len(b.Bytes))
		pool.Put(b)
	}
}
