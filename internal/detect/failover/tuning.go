package failover

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/phi"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// Probes of the leader's kernel.
const (
	// ConnectionCount is how many probe connections the driver keeps to the leader.
	ConnectionCount = 3
	// minSilentConnections exceeds 1, because packet loss silences a single connection for a
	// retransmission timeout.
	minSilentConnections = 2
	// ProbeInterval is the time between probes while phi is high.
	ProbeInterval = raft.HeartbeatInterval
	// minSilentProbes is how many consecutive probes must be unacknowledged. It is a count and not
	// a duration, so that time in which the observer did not run is no evidence.
	minSilentProbes = 4
)

// RedialBackoff of a probe connection starts low, because a dying process closes its sockets one at a time: its
// listener can accept a redial and reset it, and only the next one is refused.
var RedialBackoff = backoff.Policy{Min: time.Millisecond, Max: 250 * time.Millisecond}

// Timeouts.
const (
	// PauseTimeout is how long the leader's process may be silent.
	PauseTimeout = raft.PauseTimeout
	// kernelTimeoutCount is how many timeouts of phi, plus a round trip, the leader's kernel has to
	// acknowledge a probe. On a LAN, Linux delays an acknowledgement by up to 40 ms.
	kernelTimeoutCount = 2
	// unmeasuredRoundTrip applies to a leader that has answered no delay probe.
	unmeasuredRoundTrip = 150 * time.Millisecond
	// pausedTimeoutCount is how many timeouts of phi a leader may pause if ReplacesPausedLeader is set.
	pausedTimeoutCount = 2
)

// heartbeatBounds start the probes 50 ms after the last of a regular series of heartbeats.
var heartbeatBounds = phi.Bounds{MinTimeout: 2 * raft.HeartbeatInterval, MaxTimeout: 300 * time.Millisecond, Threshold: 8}

// The raised timeout.
const (
	// RaisedTimeoutDuration is how long every silence gets PauseTimeout after an election that
	// PauseTimeout would have prevented.
	RaisedTimeoutDuration = 5 * time.Minute
	// maxTransientOutage is PauseTimeout plus the time to reconnect. A longer outage causes an
	// election with any timeout, so a raised one would only delay the next failover.
	maxTransientOutage = 2 * time.Second
)
