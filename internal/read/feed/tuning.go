package feed

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

// Subscriptions.
const (
	// feedFrameBytes bounds the batches that share one frame.
	feedFrameBytes = 256 << 10
	// localFrameInterval separates a voter's frames. Each frame wakes every follower and reader
	// below it, so a frame for each batch would cost more packets than the appends do.
	localFrameInterval = 4 * time.Millisecond
	// remoteFrameInterval replaces it for a child on another host. There a large frame exceeds what
	// TCP sends at once, and each hop waits for all of it.
	remoteFrameInterval = time.Millisecond
	// peerTimeout closes an accepted connection whose peer owes a frame for this long.
	peerTimeout = time.Minute
	// minConfirmInterval bounds the rate of background confirmations.
	minConfirmInterval = 200 * time.Millisecond
	// idleConfirmInterval bounds the age that the log position of a gateway without readers has when the quorum is lost.
	idleConfirmInterval = 3 * time.Second
	// lingerDuration keeps a gateway subscribed between the requests of a long-polling reader.
	lingerDuration = 2 * time.Second
)

// Fetches.
const (
	// These bound, separately, the cold batches that are being sent, being received, read ahead and kept for other readers.
	coldBatchBytes        = 32 << 20
	gatewayColdBatchBytes = 2 << 20

	// arrivalTimeout is how long a source waits for a batch that the receiver knows to be
	// committed. Without it, a read just after a confirmation would miss everywhere but on the leader.
	arrivalTimeout = 2 * feedplan.PendingInterval
	// permitTimeout bounds how long a paused receiver or a stalled disk occupies the send window.
	permitTimeout = 100 * time.Millisecond
	// compressedEventBytes is the typical stored size of an event. With larger ones, a lookup takes more reads.
	compressedEventBytes = 200
	// poolIdleTimeout applies to each connection. With one timer for the pool, a member that keeps
	// fetching would keep its connections to every source that has ever left.
	poolIdleTimeout = 10 * time.Second
	// maxIdleConnsPerAddress bounds the connections that stay open after a burst of fetches.
	maxIdleConnsPerAddress = 32
	// sharedFetchLifetime is how long a reply is kept. Readers that lost
	// their connections together reconnect within about this time of each other.
	sharedFetchLifetime = 2 * time.Second
	// minChargedBytes bounds the number of results that are kept, and so the time of a search.
	minChargedBytes = 64 << 10
	// minPrefetchBytes is the page size from which a reader is assumed to be replaying.
	minPrefetchBytes = 128 << 10
	// prefetchLifetime discards a page that no reader has asked for.
	prefetchLifetime = time.Second
	// A replay from the archive keeps its source within and between ranges of 2 to the power of affinityBits offsets.
	affinityBits     = 18
	maxAffinityCount = 256

	// finalPassDuration ends a catch-up: a growing log is never reached exactly, but after a
	// pass this short the remainder is small enough for replication.
	finalPassDuration = 100 * time.Millisecond
	// minGainFactor is the multiple of the log's growth below which a catch-up is starved.
	// Delays may have another cause, and a copy that always yielded would never end.
	minGainFactor = 2
)

// retryBackoff separates the attempts after which every source has failed.
var retryBackoff = backoff.Policy{Min: 5 * time.Millisecond, Max: 500 * time.Millisecond}

// Pages.
const (
	// pageBytes bounds a page. Its last batch may exceed it, which still fits a transport frame.
	pageBytes = 1 << 20
	// uncompressedPageBytes bounds what a reader decompresses at once, in the same way.
	uncompressedPageBytes = 4 * pageBytes
	// fullPageBytes ends a page, because the remainder is too small for another query.
	fullPageBytes = pageBytes * 7 / 8
	// assumedEventBytes substitutes for pageReader.storedEventBytes before the first read.
	assumedEventBytes = 640
	// refreshTimeout bounds the optional confirmation before a gateway's follower read.
	refreshTimeout = 250 * time.Millisecond
	// readBufferBytes also fits the batches that the Store reads before and after a full chunk.
	readBufferBytes = 2 * feedplan.ChunkBytes
	// maxStoreReads bounds the memory of concurrent reads, and the threads that a hung disk blocks.
	maxStoreReads = 32
	// storeStallTimeout is the duration of a read from which the disk counts as stalled.
	storeStallTimeout = 100 * time.Millisecond
)

// Tails.
const (
	// idlePageInterval is the period of a tail's empty pages.
	idlePageInterval = time.Second
	// maxReadAheadBytes bounds one replaying reader's share of the read-ahead budget.
	maxReadAheadBytes = 8 << 20
	// replayPassBatches bounds a replay pass, after which the budget is shared out again.
	replayPassBatches = 1 << 14
)
