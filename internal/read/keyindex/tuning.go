package keyindex

import (
	"time"

	"github.com/dustin/go-humanize"
)

// journal/decisions/key-index.md has the measurements behind these values.

// DefaultMaxBytes fits the merge of the largest run, whose inputs and output take about 24 GiB each.
const DefaultMaxBytes = 64 * humanize.GiByte

// Disk space.
const (
	// minFreeBytes is twice what the follower's cache leaves, so the index yields to it and to a voter on the same disk.
	minFreeBytes = 2 * humanize.GiByte
	// A merge may remove the only copy of an older run if it needs at most 1/smallMergeDivisor of the size
	// limit. Without any merge, a full index would grow to thousands of runs.
	smallMergeDivisor = 8
	// A gap is filled only while the newer runs leave 1/backfillSlackDivisor of the size limit. The
	// follower would otherwise rebuild what the limit has just removed.
	backfillSlackDivisor = 4
	// writebackBytes is what a writer hands to the disk at once, so that no burst delays a voter's fsync.
	writebackBytes = 256 * humanize.KiByte
)

// Building.
const (
	// liveInterval lets small batches share one wake-up. A lookup scans the events of that time.
	liveInterval = 10 * time.Millisecond
	// sortedPieceEntries take 0.2 ms to sort. All followers do that at the same instant, and may share CPUs.
	sortedPieceEntries = 4 << 10
	// For the same reason a flush waits for a random time, of at most maxFlushDelay and at most
	// 1/flushDelayDivisor of the time that its table took to fill. The merges inherit that delay.
	maxFlushDelay, flushDelayDivisor = 2 * time.Second, 2
	// However slow commits are, flushes and merges write mergeRateFactor times what keeps up with the log.
	mergeRateFactor = 1.25
	// mergeReadPages is the buffer of each input of a merge. All levels together hold 5 MiB.
	mergeReadPages = 4
	// pollInterval separates the passes of a maintenance loop that has nothing to do, or that has failed.
	pollInterval = time.Second
	// A range that has failed waits for retryFactor times the duration of the attempt, so that it starves no other.
	retryFactor = 10
	// verifiedRunsInterval bounds the age of the log position that maintainVerifiedRuns stores.
	verifiedRunsInterval = 10 * time.Second
	// diskRetryInterval separates the attempts to fill a gap while the disk is full or fails.
	diskRetryInterval = 10 * time.Second
	// A follower leaves a scan to each follower that ranks before it for scanTakeoverDelay, which is about
	// the duration of one. Thirty followers would otherwise each read the whole log after an upgrade.
	scanTakeoverDelay = time.Second
	maxScanRank       = 3
	// A follower leaves an upload to each one that ranks before it for uploadTakeoverDelay, plus the
	// time that the run takes at uploadTakeoverBytesPerSecond.
	uploadTakeoverDelay          = 3 * time.Second
	uploadTakeoverBytesPerSecond = 8 * humanize.MiByte
	// noArchiveInterval separates the questions to voters that have no archive.
	noArchiveInterval = 10 * time.Second
)

// Lookups.
const (
	// maxCandidates bounds one lookup's result. Each of parallelRunCount searches may hold as many offsets.
	maxCandidates = 1024
	// maxResidentFencePages keeps the fences of the two lowest levels in memory, about 1 MiB in all. Most runs
	// are of those levels, and their search then takes half the time.
	maxResidentFencePages = 2
	// parallelRunCount lets a lookup read the archived runs of a year in one round trip.
	parallelRunCount = 64
	// These bound a member's searches, which hold one page each. They are separate, so that a slow
	// archive delays no search of the disk.
	maxLocalSearches, maxArchiveSearches = 32, 128
	// searchTimeout leaves most of a request's default deadline to the scan that replaces a search.
	searchTimeout = time.Second
	// anchorTimeout is how long a follower waits for a batch that the requesting member already has.
	anchorTimeout = 200 * time.Millisecond
)

// Requests to other members.
const (
	// transferPages is about the size of a reply to a fetch.
	transferPages = 32
	// lookupTimeout exceeds anchorTimeout plus searchTimeout.
	lookupTimeout = 1500 * time.Millisecond
	// transferTimeout exceeds the archive's own timeout for a read.
	transferTimeout = 5 * time.Second
	uploadTimeout   = 30 * time.Second
	// After these delays a request also goes to the next member. Each is several times a usual reply.
	followerHedgeDelay, archiveHedgeDelay = 100 * time.Millisecond, 300 * time.Millisecond
	// maxLookupSources bounds the followers with an index that are asked before a range is scanned.
	maxLookupSources = 3
	// maxConcurrentUploads bounds the chunks that a voter is writing to the archive.
	maxConcurrentUploads = 2
)
