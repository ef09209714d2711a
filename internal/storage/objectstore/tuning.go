package objectstore

import "time"

// Requests and writes.
const (
	// maxAttempts covers one throttled reply to a read. Callers retry uploads, and after longer outages.
	maxAttempts = 2
	// With Config.RetriesThrottling, a request is repeated about every throttlingRetryDelay. readRetryDuration is below its callers' timeouts.
	throttlingRetryDelay = time.Second
	readRetryDuration    = 10 * time.Second
	listingRetryDuration = 2 * time.Minute
	// listingStallTimeout ends a listing whose next page does not arrive.
	listingStallTimeout = time.Minute
	// writeStepBytes bounds the memory of one upload to a directory.
	writeStepBytes = 256 << 10
)
