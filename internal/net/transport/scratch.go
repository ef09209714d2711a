package transport

import "sync"

// scratchSizes are the size classes of the buffers that one read or write borrows. A garbage
// collection can suspend the goroutines of all connections while each holds or allocates one.
// With only the largest class, a leader of 600 gateways then allocates hundreds of megabytes at once.
var scratchSizes = [...]int{8 << 10, 64 << 10, maxScratchBytes}

var scratchPools [len(scratchSizes)]sync.Pool

type scratchBuffer struct {
	bytes []byte
	pool  *sync.Pool
}

// borrowScratch returns a buffer of at least min(byteCount, maxScratchBytes) bytes.
func borrowScratch(byteCount int) *scratchBuffer {
	class := 0
	for scratchSizes[class] < min(byteCount, maxScratchBytes) {
		class++
	}
	pool := &scratchPools[class]
	if pooled, exists := pool.Get().(*scratchBuffer); exists {
		return pooled
	}
	return &scratchBuffer{bytes: make([]byte, scratchSizes[class]), pool: pool}
}

func (b *scratchBuffer) returnToPool() { b.pool.Put(b) }

// scratchReader sizes the buffer of each read by the reads before it.
type scratchReader struct {
	// recentBytes is the largest count of a read, halved for each later one.
	recentBytes int
}

// readIntoScratch calls read once. Unless that fails, the caller must return scratch to its pool.
func (r *scratchReader) readIntoScratch(read func([]byte) (int, error)) (data []byte, scratch *scratchBuffer, err error) {
	scratch = borrowScratch(2 * r.recentBytes)
	count, err := read(scratch.bytes)
	if err != nil {
		scratch.returnToPool()
		return nil, nil, err
	}
	r.recentBytes = max(count, r.recentBytes/2)
	return scratch.bytes[:count], scratch, nil
}
