package archive

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
)

// Checkpoints. See journal/decisions/archived-index.md.
const (
	// A checkpoint is due once the archive has defaultCheckpointEventCount events after the last one, or checkpointBytesPerEvent for each.
	// That bounds what a restore replays, to about two seconds. Each checkpoint uploads the whole replicated state.
	defaultCheckpointEventCount = 1_000_000
	checkpointBytesPerEvent     = 1000
	// maxExtensionEntries take 32 MiB of memory. With maxExtensionLogBytes they bound the work that a kill repeats.
	maxExtensionEntries  = 2 << 20
	maxExtensionLogBytes = 4 << 30
	// maxExtensionVersionBytes bounds the tables of key versions, which stay in memory until the checkpoint is written.
	maxExtensionVersionBytes = 32 << 20
	// checkpointReadBytes is one read of the archived log.
	checkpointReadBytes    = 4 << 20
	checkpointPollInterval = 500 * time.Millisecond
	// checkpointScrubInterval is how often the writer reads the newest checkpoint and its state again.
	checkpointScrubInterval = time.Hour
	// The leader lists the objects of checkpoints deletionPassCount times in each grace period.
	deletionPassCount = 8
	// minDamageDuration is how long an object of a checkpoint must stay damaged before it is replaced.
	minDamageDuration = 10 * time.Second
	// stateSearchTimeout bounds how long an outage of the archive delays a voter's next request for the leader's state.
	stateSearchTimeout = 2 * time.Second
)

// checkpointBackoff bounds the unused objects that failed attempts leave.
var checkpointBackoff = backoff.Policy{Min: time.Second, Max: time.Minute}
