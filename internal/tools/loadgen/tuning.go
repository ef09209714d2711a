package loadgen

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
)

// Defaults and limits of Config.
const (
	// PeakRate is the appends a second of peak load.
	PeakRate = 70_000
	// PeakProducers is the connection count of peak load.
	PeakProducers = 9_000
	// minDefaultProducers keeps appends concurrent at a low rate.
	minDefaultProducers = 16
	// minEventBytes, maxRate and maxKeyCount are the limits that a Config is validated against.
	minEventBytes = 200
	maxRate       = 10_000_000
	maxKeyCount   = 1_000_000_000
	// defaultTimeout is the default of Config.Timeout.
	defaultTimeout = 30 * time.Second
	// maxAppendCount keeps checker.AppendNumber from overflowing.
	maxAppendCount = 4_000_000_000
)

// The workload.
const (
	// In a mixed workload, one append in multiEventPeriod has 2 to maxEventCount events.
	multiEventPeriod = 100
	maxEventCount    = 5
	// MeanEventBytes is the mean of the standard size mix.
	MeanEventBytes = 522
	// In a mixed workload, conflictShare of the acknowledged appends are repeated with different
	// content, and abandonShare of the appends whose first attempt is refused are not retried.
	// A retry would hide that the refused attempt was stored.
	conflictShare = 0.002
	abandonShare  = 0.25
	// streamCount is the number of producers that send ordered appends.
	streamCount = 4
	// A stream sends burstLength pipelined appends every burstInterval.
	burstLength   = 4
	burstInterval = 50 * time.Millisecond
)

// retryBackoff spaces the attempts of one append.
var retryBackoff = backoff.Policy{Min: 10 * time.Millisecond, Max: time.Second}

// Shards.
const (
	// zipfExponent makes the producers' rates uneven.
	zipfExponent = 0.6
	// duplicateShare is the fraction of the appends that are sent again.
	duplicateShare = 0.01
	// minRampShare is the share of the rate at which Config.RampDuration starts.
	minRampShare = 0.25
	// A duplicate follows its original by a log-uniform delay of up to a second, so that some
	// arrive before the original commits and some long after.
	minDuplicateDelay   = 100 * time.Microsecond
	duplicateDelayRatio = 10_000
	// ratePerShard, minProducersPerShard and maxShardCount decide the number of shards. A busier one sends late at peak load.
	ratePerShard         = 10_000
	minProducersPerShard = 8
	maxShardCount        = 16
	// maxStepOperations bounds how long sending delays receiving, and the reverse.
	maxStepOperations = 512
	// catchUpStepOperations is several times the default number of a shard's producers.
	catchUpStepOperations = 8192
	// minStepInterval and maxStepInterval let one wake-up send several appends. The second applies from a shard's maxStepIntervalRate.
	minStepInterval     = 100 * time.Microsecond
	maxStepInterval     = time.Millisecond
	maxStepIntervalRate = 30_000
	// maxSleep bounds the delay of a retry that is scheduled while the shard sleeps.
	maxSleep = 5 * time.Millisecond
	// sendDelayPeriod samples the send delays, to save memory.
	sendDelayPeriod = 16
	// hangCheckInterval limits the cost of checking all connections.
	hangCheckInterval = 100 * time.Millisecond
)

// Connections.
const (
	// maxConcurrentDials keeps a reconnection of all producers within the servers' listen queues.
	maxConcurrentDials = 512
	// dialTimeout lets a session move on from a member that does not answer.
	dialTimeout = 2 * time.Second
	// replyGrace is how late a reply may be before its connection counts as hung.
	replyGrace = 500 * time.Millisecond
	// redialDelay follows a failed connection or request.
	redialDelay = 50 * time.Millisecond
	// minHTTPReadBytes is small, because each of thousands of connections has a buffer.
	minHTTPReadBytes   = 256
	minSendBufferBytes = 8 << 10
	// maxHTTPResponseBytes bounds the memory for a response that never ends.
	maxHTTPResponseBytes = 64 << 10
	// configuredServerCount is the length of a public client's list of servers.
	configuredServerCount = 3
	// minCallLimit exceeds the calls that a shard has in flight without a fault.
	minCallLimit = 512
	// maxInFlightLoad bounds a shard's calls in flight, as a duration of its load. It exceeds the longest tolerated pause of a leader.
	maxInFlightLoad = 1500 * time.Millisecond
)

// Readers.
const (
	// readTimeout exceeds the second between an idle tail's empty pages.
	readTimeout = 2 * time.Second
	// pollInterval spaces the reads of a polling reader.
	pollInterval = 20 * time.Millisecond
	// A polling reader changes member after one read in memberChangePeriod.
	memberChangePeriod = 4
	// leaderReadLimit keeps polls small, and bulkReadLimit gives long reads few round trips.
	leaderReadLimit = 16
	bulkReadLimit   = 10_000
	// readBufferBytes is the size of the buffer that a reader reuses for its replies.
	readBufferBytes = 1 << 20
	// readBackStreamCount is the least number of ranges of the log that are read and verified in parallel.
	readBackStreamCount = 10
	// readBackRangeEvents is about a second's work for a stream, so that a slow member delays the end little.
	readBackRangeEvents = 200_000
	// readBackBufferBytes holds a full page with its last batch.
	readBackBufferBytes = 2 << 20
)

// Measurements.
const (
	// statusInterval is the resolution with which changes of the members' status are timed.
	statusInterval = 50 * time.Millisecond
	// SlowAppendLatency is the latency above which Waits counts an append as slow.
	SlowAppendLatency = 100 * time.Millisecond
	// bucketsPerDoubling makes each bucket of a histogram 9% wider than the one before.
	bucketsPerDoubling = 8
)

// Garbage collection.
const (
	// The generator's garbage may reach this many bytes for each append a second. With thousands of Go clients a
	// collection stalls all of them for 50 to 450 ms, so they get enough for about 20 s.
	connectionGarbageBytes = 6 << 10
	clientGarbageBytes     = 64 << 10
	// garbageShareDivisor leaves most of the memory to a cluster on the same machine.
	garbageShareDivisor = 8
)
