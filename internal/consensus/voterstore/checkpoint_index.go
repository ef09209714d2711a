package voterstore

import (
	"path/filepath"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// findCheckpointIndex returns the last batch that the checkpoints of the replicated state and of the request ID index cover, or 0.
// Both cover only committed batches. A damaged one proves nothing, and neither does one of an earlier term than last, the
// end of the log: it precedes last, or belongs to a history that a recovery has replaced.
func findCheckpointIndex(fileSystem vfs.FS, dataDirectory string, clusterID event.ClusterID, last event.LogPosition) (index event.Index) {
	if machine, err := logstate.ReadCheckpoint(fileSystem, dataDirectory, clusterID); err == nil && machine.LogPosition().Term >= last.Term {
		index = machine.LogPosition().Index
	}
	if requestIDs, err := dedup.ReadCheckpoint(fileSystem, filepath.Join(dataDirectory, dedup.DirectoryName)); err == nil && requestIDs.LogPosition.Term >= last.Term {
		index = max(index, requestIDs.LogPosition.Index)
	}
	return index
}
