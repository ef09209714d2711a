package readfilter

import "time"

// journal/decisions/shared-decoding.md has the measurements behind these values.
const (
	// maxScanBytes and maxScanDuration bound one read's work, in uncompressed batches and in
	// time beyond its wait. The reader continues from the position that it reached.
	maxScanBytes    = 32 << 20
	maxScanDuration = 500 * time.Millisecond
	// maxSelectionBytes ends a page. Its last event may exceed it.
	maxSelectionBytes = 1 << 20
	// scanGrowthFactor multiplies the event limit from each underlying read to the next, so that
	// a read of one matching event stays small.
	scanGrowthFactor = 8
	// positionInterval is the least time between a tail's pages without events. Each wakes its client.
	positionInterval = 700 * time.Millisecond

	// The least time between two scans of a live filtered tail is scanIntervalPerTail for each such tail
	// on the member, so that together they wake 20,000 times a second, and not once for each batch.
	scanIntervalPerTail = 50 * time.Microsecond
	// An interval under minScanInterval would save less than its timer costs.
	minScanInterval = time.Millisecond
	// maxScanInterval bounds the lag that the interval adds.
	maxScanInterval = 100 * time.Millisecond

	// minIndexedEvents is the distance from the end of the log below which a scan is as fast as the key index.
	minIndexedEvents = 1024
	// maxCandidateSpans bounds one search of the key index.
	maxCandidateSpans = 1024
	// maxParallelSpans is how many reads of the log one lookup has in flight.
	maxParallelSpans = 16
	// After parallel reads have failed no sooner than minSlowReadDuration, their key is read sequentially for slowKeyLifetime.
	minSlowReadDuration = time.Second
	slowKeyLifetime     = time.Minute
	// maxKeyedPageBytes bounds the uncompressed batches of those reads, as the log bounds a page.
	maxKeyedPageBytes = 4 << 20
	// minMergedGapEvents is the gap between candidates that costs about as much to read as a second request.
	minMergedGapEvents = 64
	// A span of over longSpanGapCount such gaps may not fit one page, so no later span is read beside it.
	longSpanGapCount = 16

	// topicLookupTimeout bounds what the lookup of a topic's first offset adds to a read without a quorum.
	topicLookupTimeout = 250 * time.Millisecond
	// untilCheckInterval is the period and the timeout of the attempts to prove that the log has passed Until.
	untilCheckInterval = time.Second
)
