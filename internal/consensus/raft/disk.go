package raft

import "github.com/quorlog/quorlog/internal/base/event"

// WriteSequence numbers the DiskWrites of one process from 1.
type WriteSequence uint64

// DiskWrite is a change that the driver makes durable. Writes take effect in order, and the
// fields of one write in declaration order: a batch never becomes durable before an earlier
// State. The driver reports completion with Replica.ReportSynced.
type DiskWrite struct {
	Sequence WriteSequence
	// IsVerified selects what happens to the freshness marker. If true, the marker is updated
	// after the sync and before ReportSynced. If false, it is removed before anything is written.
	IsVerified bool
	// State, unless nil, atomically replaces the stored HardState.
	State *HardState
	// Batches are consecutive. If the log already has the first one's index, the log is first
	// truncated to end before it.
	Batches []event.Batch
}

// Freshness is what a starting voter can tell locally about its disk.
type Freshness uint8

// The levels of freshness.
const (
	// FreshnessUnknown means that there is no marker from this kernel boot and no sign of loss.
	FreshnessUnknown Freshness = iota
	// FreshnessProven means that the disk covers a marker from this kernel boot.
	FreshnessProven
	// FreshnessLost means that the disk provably lacks something that it had made durable: it
	// does not cover the marker, its HardState is unreadable, or its log ends early at damage.
	FreshnessLost
)

// DiskImage is what a starting voter found on its disk.
type DiskImage struct {
	// State is the zero value if the disk has none.
	State HardState
	// Committed is a log position of the stored log that is known to be committed.
	Committed event.LogPosition
	// Tail is every stored batch after Committed. It is durable.
	Tail      []event.Batch
	Freshness Freshness
	// RestoredFrom, unless zero, is the cluster from whose archive this disk was built.
	RestoredFrom event.ClusterID
}
