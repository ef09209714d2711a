package readbudget

import "time"

// Charges.
const (
	// A stored batch of minSharedBytes is charged once for all its readers, and so is a decoding of
	// minSharedDecodingBytes. Below that, the lookups would make a replay's page hold the budget's mutex for too long.
	minSharedBytes, minSharedDecodingBytes = 32 << 10, 4 << 10
	// minLiveDecodingBytes replaces the latter near the end of the log, where pages are short and readers many.
	// It excludes uncompressed batches of a few events, which take less time to parse than to look up.
	minLiveDecodingBytes = 256
	// blockOverheadBytes is the bookkeeping of one shared decoding.
	blockOverheadBytes = 384
)

// Pacing.
const (
	// A reader within maxLiveLagEvents of the end is live, and not paced.
	maxLiveLagEvents = 16 << 10
	// A read of at most maxUnpacedEvents is not paced.
	maxUnpacedEvents = 16
	// A read is charged an estimate until its size is known, so that waiting reads do not start together.
	estimatedEventBytes = 512
	// maxStepEvents bounds a paced read while events commit. A larger page would be decompressed on every thread at once, for milliseconds.
	maxStepEvents = 1000
	// fullPageEvents is about the most that a page holds.
	fullPageEvents = 8 << 10
	// maxHoldingDelay is the longest that a tail waits while it holds its read-ahead.
	maxHoldingDelay = 100 * time.Millisecond
)

// Priorities and the parts of a page.
const (
	// prioritySentBytes exceeds the socket buffers of both ends, so a client that has taken it does read.
	prioritySentBytes = 16 << 20
	// maxPriorityBytes gives priority to small pages, whatever the client has taken.
	maxPriorityBytes = 256 << 10
	// A tail decompresses maxPartBytes at once, or maxPriorityPartBytes after prioritySentBytes.
	// Its last batch may exceed that.
	maxPartBytes, maxPriorityPartBytes = 256 << 10, 2 << 20
	// minYieldBytes is the write size from which a reader is assumed to be replaying.
	minYieldBytes = 64 << 10
	// keepAliveInterval is the period of the empty pages of a tail that waits for memory.
	keepAliveInterval = time.Second
)
