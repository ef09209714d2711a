package voterstore

import (
	"path/filepath"
	"strconv"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// installedIndexFileName is a vfs.WriteChecksummedFile of the decimal result of findCheckpointIndex after the last installation of a checkpoint.
const installedIndexFileName = "installed-index"

// findCheckpointIndex returns the last batch that the checkpoints of the replicated state and of the request ID index cover, or 0.
// Both cover only committed batches. A damaged one proves nothing, and neither does one of an earlier term than last, the
// end of the log: it precedes last, or belongs to a history that a takeover has replaced.
func findCheckpointIndex(fileSystem vfs.FS, dataDirectory string, clusterID event.ClusterID, last event.LogPosition) (index event.Index) {
	if machine, err := logstate.ReadCheckpoint(fileSystem, dataDirectory, clusterID); err == nil && machine.LogPosition().Term >= last.Term {
		index = machine.LogPosition().Index
	}
	if requestIDs, err := dedup.ReadCheckpoint(fileSystem, filepath.Join(dataDirectory, dedup.DirectoryName)); err == nil && requestIDs.LogPosition.Term >= last.Term {
		index = max(index, requestIDs.LogPosition.Index)
	}
	return index
}

// recordInstalledIndex ignores a failed write, because only Verify reads the file.
func (s *Store) recordInstalledIndex(installed Checkpoint) {
	index := findCheckpointIndex(s.config.FS, s.config.DataDirectory, installed.ClusterID, installed.Base)
	_ = vfs.WriteChecksummedFile(s.config.FS, s.getPath(installedIndexFileName), strconv.AppendUint(nil, uint64(index), 10))
}

// findOwnCheckpointIndex is findCheckpointIndex, but returns 0 for another voter's checkpoint, which does not show that this log had those batches.
func findOwnCheckpointIndex(fileSystem vfs.FS, dataDirectory string, clusterID event.ClusterID, last event.LogPosition) event.Index {
	index := findCheckpointIndex(fileSystem, dataDirectory, clusterID, last)
	payload, err := vfs.ReadChecksummedFile(fileSystem, filepath.Join(dataDirectory, installedIndexFileName))
	if err == nil && string(payload) == strconv.FormatUint(uint64(index), 10) {
		return 0
	}
	return index
}
