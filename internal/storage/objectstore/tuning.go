package objectstore

// Requests and writes.
const (
	// maxAttempts covers one throttled reply to a read. Callers retry uploads, and after longer outages.
	maxAttempts = 2
	// writeStepBytes bounds the memory of one upload to a directory.
	writeStepBytes = 256 << 10
)
