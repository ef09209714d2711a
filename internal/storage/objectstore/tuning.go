package objectstore

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
)

// Requests and writes.
const (
	// stallTimeout ends a request that makes no progress. That of a command, which has Config.RetriesThrottling, is longer.
	stallTimeout        = 15 * time.Second
	commandStallTimeout = time.Minute
	// With Config.RetriesThrottling, a throttled request is repeated for this long. readRetryDuration is below its callers' timeouts.
	readRetryDuration    = 10 * time.Second
	writeRetryDuration   = time.Minute
	listingRetryDuration = 2 * time.Minute
	// writeStepBytes bounds the memory of one upload to a directory.
	writeStepBytes = 256 << 10
)

var retryBackoff = backoff.Policy{Min: 200 * time.Millisecond, Max: 2 * time.Second}
