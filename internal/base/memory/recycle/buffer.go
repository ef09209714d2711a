// Package recycle reuses small buffers that have several owners. New memory costs a process with a small heap a
// page fault, a cache miss and a share of a garbage collection; see journal/decisions/gateway-rounds.md.
package recycle

import (
	"sync"
	"sync/atomic"
)

const (
	// The sizes are multiples of classBytes. Queues count only the requested bytes, so powers of two could double their memory.
	classBytes = 512
	classCount = 16
	// MaxBytes is the size of the largest Buffer.
	MaxBytes = classBytes * classCount
)

var pools [classCount]sync.Pool

// Buffer is reused once each of its references is released. With one that is never released, it
// is ordinary garbage, so an owner that is unsure does nothing. Retain and Release accept nil.
type Buffer struct {
	// Bytes has the content that an earlier owner left.
	Bytes          []byte
	referenceCount atomic.Int32
}

func getPool(byteCount int) (pool *sync.Pool, bufferBytes int) {
	class := max(byteCount-1, 0) / classBytes
	return &pools[class], (class + 1) * classBytes
}

// GetBuffer returns a Buffer with one reference and at least byteCount bytes. byteCount is at most MaxBytes.
func GetBuffer(byteCount int) *Buffer {
	pool, bufferBytes := getPool(byteCount)
	buffer, isPooled := pool.Get().(*Buffer)
	if !isPooled {
		buffer = &Buffer{Bytes: make([]byte, bufferBytes)}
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
