package segment

// Writes.
const (
	// DefaultSegmentBytes is the size at which a segment is sealed, unless configured otherwise.
	DefaultSegmentBytes = 64 << 20
	// maxRetainedBufferBytes bounds the encoding buffer that is kept between writes.
	maxRetainedBufferBytes = 8 << 20
)

// Reads.
const (
	// maxCachedIndexes bounds the sparse indexes in memory, of at most 96 KiB each by default.
	maxCachedIndexes = 64
	// recentSegmentCount is the number of newest segments that reads leave in the page cache.
	recentSegmentCount = 4
	// maxReadBytes caps the maxBytes of one Read.
	maxReadBytes = 16 << 20
	// scanChunkBytes is the size of sequential reads.
	scanChunkBytes = 1 << 20
	// maxStrideBytes bounds the bytes that a read scans after an entry of the sparse index.
	maxStrideBytes = 32 << 10
)

// A follower's cache.
const (
	// minCacheSegmentCount is the inverse of the largest share of a Cache that one eviction removes.
	minCacheSegmentCount = 8
	// writebackStepBytes is how much a Cache hands to the disk at a time. Left to itself, the
	// kernel writes gigabytes at once, which stalls the fsyncs of voters on the same disk.
	writebackStepBytes = 256 << 10
)
