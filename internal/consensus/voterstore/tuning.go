package voterstore

import "github.com/quorlog/quorlog/internal/storage/segment"

// The data directory.
const (
	// reservedSegmentCount sizes the space that HasFreeSpace keeps for batches already in flight,
	// for a new term's first batch, for repairs and for the request ID index.
	reservedSegmentCount = 4
	// DefaultReservedBytes is that space with segments of the default size.
	DefaultReservedBytes = reservedSegmentCount * segment.DefaultSegmentBytes
	// comparisonReadBytes is the size of the reads that compare a write with the stored log.
	comparisonReadBytes = 1 << 20
	// stagingSyncBytes is the interval between syncs of a staged file, and so what a crash can cost.
	stagingSyncBytes = 2 << 20
)
