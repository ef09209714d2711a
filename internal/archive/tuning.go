package archive

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
)

// Options.
const (
	// defaultWindowBytes is the default of Options.WindowBytes.
	defaultWindowBytes = 64 << 30
	// defaultInterval and minInterval are the default and the minimum of Options.Interval. Each upload costs requests.
	defaultInterval = time.Minute
	minInterval     = 100 * time.Millisecond
	// maxObjectBytes is half of a voter's default tail, so that an upload normally reads no disk.
	maxObjectBytes = 32 << 20
	// minWindowSegmentCount sizes the segments and objects of a small window.
	minWindowSegmentCount = 4
)

// Uploads.
const (
	// readTimeout leaves time to answer a request with the default deadline.
	readTimeout = 3 * time.Second
	// commandReadTimeout ends a command's read that the archive does not answer.
	commandReadTimeout = 30 * time.Second
	// logReadBytes bounds the memory of one read from the local log.
	logReadBytes = 1 << 20
	// pollInterval is how often the archiver checks whether an upload is due.
	pollInterval = 50 * time.Millisecond
	// uploadRetryDelay limits the requests to a failing store.
	uploadRetryDelay = time.Second
	// A voter leaves a due object to each one that ranks before it for minTakeoverDelay, plus the
	// time that the object takes at takeoverBytesPerSecond.
	minTakeoverDelay       = 2 * time.Second
	takeoverBytesPerSecond = 8 << 20
	// revocationTakeoverDelay replaces that delay for an object with a revocation, whose upload must end while `token revoke` waits.
	revocationTakeoverDelay = time.Second
	// finalAttemptCount and finalRetryDelay are small, because the last upload delays a shutdown.
	finalAttemptCount = 3
	finalRetryDelay   = 300 * time.Millisecond
	// maxDamagedUploadDelay is the longest delay between uploads to a store that keeps losing or changing them.
	maxDamagedUploadDelay = 10 * time.Minute
	// unreadableUploadDelay matters only if an object stays unreadable although a new one would not,
	// as after the loss of its encryption key.
	unreadableUploadDelay = time.Hour
)

// The manifest and successors.
const (
	// Each update costs requests, and a superseded cluster that is running accepts appends until the next one.
	minManifestInterval = time.Second
	maxManifestInterval = time.Minute
	// manifestUpdateSlack is how late an update of a running cluster may be, as during an election.
	manifestUpdateSlack = 3 * time.Second
	// successorListingTimeout is the longest that a hung archive delays the start of a voter whose cluster serves.
	successorListingTimeout = 3 * time.Second
	// firstListingTimeout applies instead while it does not serve. It outlasts the time after which a bucket's silence counts as an outage.
	firstListingTimeout = 20 * time.Second
	// rivalYieldTimeout is how long a successor waits for a concurrent one with a higher ID to yield.
	rivalYieldTimeout = 5 * time.Second
	// clusterListingDuration bounds the search for more clusters to name in a refusal.
	clusterListingDuration = time.Second
	// statePollInterval is how soon a voter acts on a change of leadership, lineage or successors.
	statePollInterval = 100 * time.Millisecond
)

// Transfers.
const (
	// However slow commits are, an object is transferred rateFactor times as fast as the log grew while it
	// was written. It is uploaded and then read back, so archiving is twice as fast as the log, and a backlog shrinks.
	rateFactor = 4
	// transferStepBytes is the largest burst: half a millisecond at 1 Gbit/s.
	transferStepBytes = 64 << 10
	// stallTimeout ends the wait of an upload or a check for a small read, which a hung mount would block for ever.
	stallTimeout = 15 * time.Second
)

// Reads.
const (
	// maxRangeReads bounds the memory of concurrent reads, and the threads that a hung mount blocks.
	maxRangeReads = 64
	// An object is damaged after unreadableAttemptCount failed reads, if after each of them one of
	// maxOtherObjectCount registrations, or of as many neighboring objects, was readable.
	unreadableAttemptCount = 2
	maxOtherObjectCount    = 3
	// If those reads got 503, that must also have happened minThrottledReadCount times in a row, over minThrottledDuration.
	minThrottledReadCount = 5
	minThrottledDuration  = 10 * time.Second
	// restoreServerErrorTimeout outlasts the restart of one storage node, during which only its objects return 5xx.
	restoreServerErrorTimeout = 2 * time.Minute
	serverErrorRetryDelay     = 2 * time.Second

	// Each cache takes at most about 8 MiB.
	cachedIndexCount    = 128
	cachedBlockCount    = 64
	maxCachedBlockBytes = 2 * blockBytes

	// scanAheadCount is the number of objects that ScanObjects downloads at once.
	scanAheadCount = 8
	// A scan takes hours, so it outlasts an outage of about two minutes.
	scanAttemptCount = 8
)

// scanBackoff lets a long scan outlast an outage of the store.
var scanBackoff = backoff.Policy{Min: time.Second, Max: 64 * time.Second}

// Retention.
const (
	// maxRetentionDelay bounds a random delay, which keeps the voters from unlinking files at the same moment.
	maxRetentionDelay = time.Second
	// maxRetentionDoublingCount bounds how often lasting damage doubles that delay. Each attempt reads up to a segment.
	maxRetentionDoublingCount = 3
	// probeInterval is how often a voter with nothing to remove checks the archive, to warn early.
	probeInterval = 5 * time.Second
)

// Read-ahead.
const (
	defaultReadAheadBytes = 32 << 20
	// chunkBytes is one request. A full window of them supplies 320 MB a second from a store with 50 ms of latency.
	chunkBytes     = 1 << 20
	maxWindowBytes = 16 << 20
	// From minReplayBytes on, the window is windowGrowthFactor times what a replay has covered.
	minReplayBytes     = 512 << 10
	windowGrowthFactor = 4
	// maxReorderBytes is what one tail has in flight.
	maxReorderBytes = 8 << 20
	// maxChunkWait leaves a reader the time for a read of its own.
	maxChunkWait      = time.Second
	replayIdleTimeout = 3 * time.Second
	maxReplayCount    = 64
)

// Deletions.
const (
	// deletionPollInterval is how soon the leader acts on the end of a grace period.
	deletionPollInterval = 500 * time.Millisecond
	// maxConcurrentDeletions deletes a year of the largest objects in three hours, at 50 ms for each.
	maxConcurrentDeletions = 8
)

// deletionBackoff separates the passes that have failed or that another cluster blocks. Those take only a few requests.
var deletionBackoff = backoff.Policy{Min: time.Second, Max: 30 * time.Second}

// Scrubbing.
const (
	// Stores charge for requests and for bytes, so both rates are bounded at any size of the archive.
	scrubInterval              = time.Second
	minScrubPassDuration       = 10 * time.Minute
	defaultScrubBytesPerSecond = 128 << 10
	// maxSuspectCount bounds the failed objects that are remembered. The next pass finds the others again.
	maxSuspectCount = 1000
)

// Status and warnings.
const (
	// measurementInterval bounds the age of the figures in the status.
	measurementInterval = 500 * time.Millisecond
	// maxExtraLag is how long after Options.Interval an unarchived event causes a warning.
	maxExtraLag = 5 * time.Minute
	// confirmationWarningDuration outlasts the pause between two calls of ConfirmPrefix.
	confirmationWarningDuration = 10 * time.Second
	// failureGracePeriod hides a failure that the next attempt corrects, as while voters register.
	failureGracePeriod = 2 * time.Second
)
