package raft

import (
	"math/rand/v2"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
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
	// ResendDuration extends ResendBytes to what a sustained load commits in that time, while the tail has at most half of BacklogBytes.
	ResendDuration time.Duration
	// BacklogBytes bounds the batches that wait for the local disk.
	BacklogBytes int64
	// CongestionBytes is the least that a leader has in flight, to all voters, when it starts to use forwarders.
	CongestionBytes int64
}

// Config is fixed for the life of a Replica.
type Config struct {
	Self VoterID
	// VoterCount is 1, 3 or 5.
	VoterCount int
	// Address is what this process advertises, and DirectoryID identifies its data directory. An Assignment names both.
	Address     string
	DirectoryID service.DirectoryID
	Limits      Limits
	// AwaitsCreation starts a voter without a cluster as if after HoldBootstrap.
	AwaitsCreation bool
	// Random supplies nonces and jitter. It must be seeded differently in every process.
	Random *rand.Rand
	// IsAttested is from the Replica that this one succeeds in the same process, on the same directory.
	IsAttested bool
	// IsPathBlocked, unless nil, reports whether the path to a voter cannot carry appends. It affects only who leads.
	IsPathBlocked func(VoterID) bool
	// IsOutboundBlocked is IsPathBlocked for only the direction from this voter. IsPathBlocked requires it.
	IsOutboundBlocked func(VoterID) bool
}
