package pathcheck

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
)

const (
	// CheckInterval is how often the driver sends a check to each voter. It also sends one on each new connection.
	CheckInterval = 500 * time.Millisecond
	// CheckBytes fills a packet at any MTU up to that of jumbo frames.
	CheckBytes = 9000
	// Timeout outlasts CheckInterval, a tolerated outage and a redial.
	Timeout = 2 * time.Second
	// confirmationDelay precedes a transfer. It exceeds CheckInterval, so that a successor with the same fault has
	// reported it. With Timeout, it ends before raft.CommitStallTimeout refuses appends.
	confirmationDelay = 700 * time.Millisecond
)

// transferBackoff separates the transfers of one voter.
var transferBackoff = backoff.Policy{Min: time.Second, Max: time.Minute}
