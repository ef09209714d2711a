package localcluster

import "time"

// Starting and stopping members.
const (
	// pollInterval bounds what polling adds to the start-up time.
	pollInterval = 20 * time.Millisecond
	// maxConcurrentPolls keeps the polls of a large cluster from slowing its start.
	maxConcurrentPolls = 16
	// requestTimeout ends a request to a member that does not answer.
	requestTimeout = 2 * time.Second
	// maxQuotedLogBytes bounds the end of a member's log that an error quotes.
	maxQuotedLogBytes = 4096
	// releaseTimeout is how long a start waits for a port or a directory that is in use.
	releaseTimeout = 2 * time.Second
	// terminationTimeout is how long a member has between SIGTERM and SIGKILL.
	terminationTimeout = 15 * time.Second
)

// Each member's share of the machine.
const (
	// Roles get separate CPUs from these sizes up. Otherwise the wake-ups of hundreds of
	// gateways queue ahead of the voters, on the critical path of every append.
	minPinnedCPUCount    = 16
	minPinnedMemberCount = 100
	// cpuShareCount is the denominator of each role's share of the CPUs.
	cpuShareCount = 32
	// All followers together use about this much disk and tail memory.
	totalCacheMiB = 4096
	// totalFollowerTailMiB is divided among the followers, because they share the machine's memory.
	totalFollowerTailMiB = 1024
	// totalCacheMiBPerSecond leaves the shared disk to the voters.
	totalCacheMiBPerSecond = 128
	// keyIndexCount followers build a key index, for which each decompresses the whole log.
	keyIndexCount = 2
)
