package voterstore

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// expectedEnd is what the files beside the segments state about the end of the log. Each field is a lower bound, or 0.
//
// Invariant: durableIndex <= storedIndex.
type expectedEnd struct {
	// durableIndex was durable under the current state record, so a shorter log has lost batches since.
	durableIndex event.Index
	// storedIndex was once durable, with no truncation since. A shorter log has lost batches, but its voter may know that already.
	storedIndex event.Index
}

// computeExpectedEnd serves the start of a voter, Verify and OpenReadOnlyStore. last is the end of the intact log.
func computeExpectedEnd(
	fileSystem vfs.FS, dataDirectory string, state *stateRecord, clusterID event.ClusterID, last event.LogPosition,
) (expectedEnd, error) {
	record, err := readSyncedIndexRecord(fileSystem, dataDirectory)
	var end expectedEnd
	if record == state.describeSyncedIndex(record.index) {
		end.durableIndex = record.index
	} else if record.stateCounter < state.stateCounter && record.logCounterBase == state.logCounterBase {
		end.storedIndex = record.index
	}
	// One of several voters can checkpoint committed batches before it has stored them. A single voter cannot.
	if len(state.voterNames) == 1 {
		end.durableIndex = max(end.durableIndex, findCheckpointIndex(fileSystem, dataDirectory, clusterID, last))
	}
	end.storedIndex = max(end.storedIndex, end.durableIndex)
	return end, err
}
