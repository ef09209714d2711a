package admission

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/memory/intrusive"
)

// stage is an Entry's position in a Queue.
type stage uint8

const (
	stageAbsent stage = iota
	stageWaiting
	// stageResending precedes all of its sender's entries in stageWaiting.
	stageResending
	stageInFlight
	// stageParked is deferred by the leader, or awaits a retry. It uses only memory.
	stageParked
)

// Request describes an append.
type Request struct {
	// Sender has a turn and a window of its own, and Client a share of the memory. All appends without them share one turn.
	Sender, Client SenderID
	ByteCount      int
	// Deadline is when the leader must have answered.
	Deadline clock.Instant
	// AttemptNumber is that of event.Append.
	AttemptNumber uint32
	// WaitsUntilDeadline suits a client that bounds its own appends in flight, and loses more than one append by a refusal.
	WaitsUntilDeadline bool
}

// getMaxWait lets retries wait longer. With equal odds for each attempt, some appends are refused until their timeout while most never are.
func (r *Request) getMaxWait(now clock.Instant) time.Duration {
	switch timeout := r.Deadline.Sub(now); {
	case r.WaitsUntilDeadline:
		return timeout
	case r.AttemptNumber == 0:
		return unnumberedWait
	default:
		return min(max(timeout/timeoutDivisor, minFirstWait), maxFirstWait) + time.Duration(min(r.AttemptNumber, maxAttemptNumber)-1)*attemptWait
	}
}

// Entry is the state of one append in a Queue. The caller embeds it, so that a Queue allocates nothing for an append.
type Entry[Value any] struct {
	value          Value
	link           intrusive.Link[Entry[Value]]
	sender, client *sender[Value]
	byteCount      int
	// The entry is refused from refusalAt, unless a stall excuses its wait.
	addedAt, refusalAt, deadline clock.Instant
	stage                        stage
	isUnnumbered                 bool
}

// IsQueued reports whether the append awaits a Decision.
func (e *Entry[Value]) IsQueued() bool { return e.stage == stageWaiting || e.stage == stageResending }
