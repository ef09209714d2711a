package nativeapi

import "time"

// readSlotCount connections at most hold a read of up to 256 KiB whose appends are not yet submitted.
const readSlotCount = 32

// Queries.
const (
	// maxConcurrentFinds bounds the goroutines of one connection.
	maxConcurrentFinds = 64
	// maxGroupedAppends bounds how long one connection holds the lock of the path to the leader.
	maxGroupedAppends = 64
	// flushesPerGoroutine queued connections, about 300 µs of writes, start another goroutine of the replyFlusher.
	flushesPerGoroutine = 32
	// progressBytes is the part of a page that a client must accept to postpone its eviction.
	progressBytes = 256 << 10
	// discoveryAddressesPerRole leaves one sample in 43 million without a live member when a third have failed.
	discoveryAddressesPerRole = 16
	// discoveryCacheLifetime lets many connecting clients share one scan of the member list.
	discoveryCacheLifetime = time.Second
	// incompleteCacheLifetime applies to a sample without a leader or with room for more gateways, which a client would miss.
	incompleteCacheLifetime = 50 * time.Millisecond
)

// Refusals while the CPU is saturated.
const (
	// maxQueueDelay is the age from which a saturated member refuses an append.
	maxQueueDelay = 100 * time.Millisecond
	// floodFrameCount frames in one read show that the member, and not the network, delays them.
	floodFrameCount = 64
	// transitWindow is how long a minimum transit time is remembered at least. Clocks drift, and
	// stop while a machine is suspended.
	transitWindow = 30 * time.Second
	// lateAppendsPerSecond take about 1% of a saturated member's CPU. If no more are late, other work
	// causes the delay, such as TLS handshakes or another process, and refusals would not shorten it.
	lateAppendsPerSecond = 500
)

// retainedChainGapCount producers of one connection can have a refused append. The successors of further ones may wait until their deadlines.
const retainedChainGapCount = 1024
