package sequencer

import "time"

// Memory.
const (
	// attemptOverheadBytes approximates an attempt, its idState and its reply.
	attemptOverheadBytes = 384
	// maxQueuedControlBytes bounds the memory of waiting state writes.
	maxQueuedControlBytes = 4 << 20
	// maxFreeCount is about the number of small appends that wait behind a full window.
	maxFreeCount = 32 << 10
	// An eviction frees 1/evictionShareDivisor of Limits.MaxHeldBytes, which amortizes its scan.
	evictionShareDivisor = 4
)

// The window of uncommitted batches.
const (
	// A partial batch is due minBatchInterval after the previous one, or later if a commit would then span more than timedBatchesPerCommit.
	minBatchInterval      = 2 * time.Millisecond
	timedBatchesPerCommit = 24
	// Such batches take 1/timedSlotDivisor of Limits.MaxInflightBatches, so that a stall leaves slots for large ones.
	timedSlotDivisor = 4
	// The window holds windowGain bandwidth-delay products, and 1 to maxWindowGrowth times Limits.MaxInflightBytes.
	windowGain      = 2
	maxWindowGrowth = 4
	// commitRatePeriod is the least time over which the bandwidth is measured.
	commitRatePeriod = 100 * time.Millisecond
)

// Hash tables.
const (
	// bucketsPerOrderedID keeps the lists short.
	bucketsPerOrderedID = 2
	// bucketsPerState makes collisions rare.
	bucketsPerState = 8
)

// Deadlines.
const (
	// maxOrderMargin bounds the end of an attempt's time that getOrderDeadline reserves for the commit.
	maxOrderMargin = 250 * time.Millisecond
	// lookupPollInterval is about one read of an SSD. Each poll examines up to maxPolledLookups.
	lookupPollInterval = 100 * time.Microsecond
	maxPolledLookups   = 1024
	// statePollInterval is about how long the replicated state takes to apply a committed batch.
	statePollInterval = 500 * time.Microsecond
	// scanIntervalPerAttempt spaces the scans for expired attempts in proportion to their
	// cost. An attempt that would expire before the next scan expires early.
	scanIntervalPerAttempt = 200 * time.Nanosecond
)
