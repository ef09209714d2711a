package restore

import "time"

// Reads and writes.
const (
	// readTimeout ends a read that the archive does not answer.
	readTimeout = 30 * time.Second
	// writeBytes is the size of the writes to a restored log, each of which is synced.
	writeBytes = 8 << 20
	// maxRevocationsPerBatch keeps a batch of the largest state values below event.MaxBatchBytes.
	maxRevocationsPerBatch = 64
)
