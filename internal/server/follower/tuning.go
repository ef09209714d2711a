package follower

import "time"

// The cache.
const (
	// writeInterval lets small batches share a write of up to maxWriteBytes.
	writeInterval = 10 * time.Millisecond
	maxWriteBytes = 1 << 20
	// idleInterval is how often the cache of an idle log looks for trimmed segments.
	idleInterval = time.Second
	// A write that takes slowWriteDuration shows a saturated disk, which voters may share.
	slowWriteDuration = 100 * time.Millisecond
	// minFreeBytes is left to a voter on the same disk.
	minFreeBytes = 1 << 30
	// skipDuration is how long caching stops after disk pressure or an error.
	skipDuration = 2 * time.Second
	// warningInterval bounds the rate of warnings about skipped batches.
	warningInterval = time.Minute
	// unstaggeredBurstSeconds is small because all followers see a rise in load at the same instant.
	// With a whole second each, thirty of them would saturate the voters' disk for 100 ms.
	unstaggeredBurstSeconds = 1.0 / 32
)
