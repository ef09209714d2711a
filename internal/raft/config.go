package raft

import (
	"math/rand/v2"
	"time"
)

// Timing affects only availability. No safety rule depends on it.
const (
	// TickInterval is how often the driver calls Replica.Tick.
	TickInterval = 5 * time.Millisecond
	// HeartbeatInterval is how often the leader contacts each voter.
	HeartbeatInterval = 25 * time.Millisecond
	// PauseTimeout is the silence that always counts as evidence of a failure.
	PauseTimeout = 1100 * time.Millisecond

	// presenceInterval is how often every voter contacts every other.
	presenceInterval = 200 * time.Millisecond
	// resendInterval is how often an unanswered request is repeated.
	resendInterval = 50 * time.Millisecond
)

// Limits bound a voter's memory and the leader's traffic, in bytes.
type Limits struct {
	// MessageBytes bounds the batches of one message. A message may always hold one batch.
	MessageBytes int64
	// WindowBytes bounds what the leader has sent to a voter without hearing that it arrived.
	WindowBytes int64
	// ResendBytes is how far behind the commit index the leader still serves a voter. A voter
	// that is further behind pulls from other members. It is also the committed part of the tail.
	ResendBytes int64
	// BacklogBytes bounds the batches that wait for the local disk.
	BacklogBytes int64
	// CongestionBytes is the least that a leader has in flight, to all voters, when it starts to use forwarders.
	CongestionBytes int64
}

// DefaultLimits suit a link of 1 Gbit/s or more.
var DefaultLimits = Limits{MessageBytes: 1 << 20, WindowBytes: 16 << 20, ResendBytes: 16 << 20, BacklogBytes: 384 << 20, CongestionBytes: 1 << 20}

// Config is fixed for the life of a Replica.
type Config struct {
	Self VoterID
	// VoterCount is 1, 3 or 5.
	VoterCount int
	// Address is where this process listens.
	Address string
	Limits  Limits
	// Random supplies nonces and jitter. It must be seeded differently in every process.
	Random *rand.Rand
}
