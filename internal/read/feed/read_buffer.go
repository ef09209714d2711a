package feed

import (
	"sync"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/storage/vfs"
)

var readBufferPool = sync.Pool{New: func() any { return new(vfs.NewAlignedBuffer(readBufferBytes)) }}

// readBuffer lends pooled memory to the first Store read of one request. Resends in random order
// read 20 KB for each request ID, and the collection of that garbage would delay commits.
type readBuffer struct {
	memory *[]byte
	// hasReadEnded is false while a stalled read, which its caller may have left, can write to memory.
	hasReadEnded atomic.Bool
}

// beginRead returns nil if b is nil or has been used. The goroutine that calls release calls it.
func (b *readBuffer) beginRead() []byte {
	if b == nil || b.memory != nil {
		return nil
	}
	b.memory = readBufferPool.Get().(*[]byte)
	return *b.memory
}

func (b *readBuffer) endRead() { b.hasReadEnded.Store(true) }

// release invalidates the batches of the read.
func (b *readBuffer) release() {
	if b.hasReadEnded.Swap(false) {
		readBufferPool.Put(b.memory)
	}
}
