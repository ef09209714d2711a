package gossip

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
)

// UDP.
const (
	// receiveBufferBytes holds a ping from each of a thousand members. The kernel may grant less.
	receiveBufferBytes = 1 << 20
	// maxPacketsPerRead keeps a backlog from delaying heartbeats and acks. A starved member would
	// otherwise spend each of its time slices on reading, and send nothing.
	maxPacketsPerRead = 8
	// maxPendingPackets bounds the packets that wait for the first lookup of their host.
	maxPendingPackets = 256
	// reorderTolerance is how many later packets of one sender make a delayed one count as a replay.
	reorderTolerance = 8
	// sessionsPerGeneration is how many other processes must send a packet before a silent one is evicted.
	sessionsPerGeneration = 1 << 14
)

// TCP.
const (
	// exchangeTimeout ends a state exchange with a peer that does not answer.
	exchangeTimeout = 3 * time.Second
	// watchDialTimeout and redialBackoff apply to the connection through which an observer sees a member's exit.
	watchDialTimeout = 5 * time.Second
)

var redialBackoff = backoff.Policy{Min: 5 * time.Millisecond, Max: 2 * time.Second}

// Warnings.
const (
	// warningInterval keeps a peer from flooding the log.
	warningInterval = 30 * time.Second
	// maxWarningNames keeps a warning about many members short.
	maxWarningNames = 3
)
