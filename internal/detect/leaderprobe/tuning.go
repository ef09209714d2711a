package leaderprobe

import (
	"time"

	"github.com/quorlog/quorlog/internal/detect/failover"
)

// Probe connections.
const (
	// dialTimeout outlasts a tolerated pause of the leader, and ends before TCP's backoff grows.
	dialTimeout = 1500 * time.Millisecond
	// unacknowledgedTimeout makes the kernel end a connection whose probes are lost. TCP's backoff
	// would keep it silent long after the outage, and the next pause would look like a dead host.
	unacknowledgedTimeout = failover.PauseTimeout + 100*time.Millisecond
)
