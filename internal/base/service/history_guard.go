package service

import (
	"fmt"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// HistoryGuard keeps a reader from resuming at an offset that it reached in another history. A
// restored cluster reuses the offsets that its source had not archived, so such a reader would
// skip events. The zero value admits every reader.
type HistoryGuard struct {
	// GetClusterID returns zero until the member has heard of a leader.
	GetClusterID func() event.ClusterID
	// AllowsUnpinnedReads states that no reader has an offset from before a restore any more.
	AllowsUnpinnedReads bool
}

// FindClusterID returns this member's cluster ID, or zero.
func (g HistoryGuard) FindClusterID() event.ClusterID {
	if g.GetClusterID == nil {
		return event.ClusterID{}
	}
	return g.GetClusterID()
}

// CheckPosition returns problem.HistoryMismatch unless the events before nextOffset are known to be
// this cluster's. pinned is the cluster that the reader named in parameter, or zero. The check
// proves nothing while FindClusterID is zero.
func (g HistoryGuard) CheckPosition(nextOffset event.Offset, pinned event.ClusterID, parameter string) error {
	actual := g.FindClusterID()
	restoreOffset, isRestored := actual.GetRestoreOffset()
	var cause string
	switch {
	case actual.IsZero() || pinned == actual:
		return nil
	case !pinned.IsZero():
		cause = fmt.Sprintf("%s is %s, which is another cluster", parameter, pinned)
	case isRestored && nextOffset > restoreOffset && !g.AllowsUnpinnedReads:
		cause = fmt.Sprintf("offset %d comes without %s, and may be from before a restore", nextOffset, parameter)
	default:
		return nil
	}
	if isRestored {
		cause += "; this log was restored or forked, and a reader must go back to the end offset that `quorlog restore` or `cluster fork` printed, " +
			"if it was beyond that; after several, use the lowest that the reader missed"
	}
	return problem.Errorf(problem.HistoryMismatch, "%s; for a position in this cluster's log, pass %s=%s", cause, parameter, actual)
}

// CheckVersion is CheckPosition for the version that an append without a cluster ID expects of its key. A restored
// cluster reuses the versions of lost events, so the writer may have read another event than this cluster's.
func (g HistoryGuard) CheckVersion(expectedVersion uint64, parameter string) error {
	actual := g.FindClusterID()
	if _, isRestored := actual.GetRestoreOffset(); !isRestored || expectedVersion == 0 || g.AllowsUnpinnedReads {
		return nil
	}
	return problem.Errorf(problem.HistoryMismatch, "the expected version %d comes without %s, and may be that of an event which a restore or fork has lost; "+
		"read the key in this cluster, decide again, and pass %s=%s", expectedVersion, parameter, parameter, actual)
}

// MayRefuseVersions reports whether CheckVersion can fail, now or once the cluster is known.
func (g HistoryGuard) MayRefuseVersions() bool {
	actual := g.FindClusterID()
	_, isRestored := actual.GetRestoreOffset()
	return g.GetClusterID != nil && !g.AllowsUnpinnedReads && (isRestored || actual.IsZero())
}
