package voterstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/segment"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// ReadOnlyStore is the data directory of a stopped voter or follower, locked and open only for reading.
type ReadOnlyStore struct {
	*segment.Salvager
	io.Closer
	// Name, VoterCount and Term are zero unless a state file is intact.
	Name       string
	VoterCount int
	Term       event.Term
	// Addresses has each voter's address that the state file states.
	Addresses map[string]string
	// HasLostData is as in Report.
	HasLostData bool
	// IncompleteReason, unless it is empty, says why the directory is a partial copy, whose original may have any number of later batches.
	IncompleteReason string
}

// OpenReadOnlyStore tolerates damage to any file. A restored directory that has not joined a cluster
// reports the ID of its source.
func OpenReadOnlyStore(fileSystem vfs.FS, dataDirectory string) (_ *ReadOnlyStore, err error) {
	lock, err := lockDataDirectory(fileSystem, dataDirectory)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			lock.Close()
		}
	}()
	names, err := fileSystem.List(dataDirectory)
	if err != nil {
		return nil, err
	}
	if slices.Contains(names, segment.CacheDirectoryName) && !slices.Contains(names, LogDirectoryName) {
		cache, err := segment.NewCacheSalvager(fileSystem, filepath.Join(dataDirectory, segment.CacheDirectoryName))
		if err != nil {
			return nil, err
		}
		return &ReadOnlyStore{Salvager: cache, Closer: lock}, nil
	}
	copies, err := readStateCopies(fileSystem, dataDirectory)
	if err != nil {
		return nil, err
	}
	state := copies.getNewestRecord()
	restored, _ := loadOrigin(fileSystem, dataDirectory, &state) // Without it, the segments' names and headers suffice.
	log, err := segment.NewSalvager(fileSystem, filepath.Join(dataDirectory, LogDirectoryName), state.logBase, state.truncateFrom)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds neither a voter's log nor a follower's cache; name the directory that was given to --data-dir", dataDirectory)
	} else if err != nil {
		return nil, err
	}
	if log.ClusterID.IsZero() && state.hardState.IsEstablished {
		log.ClusterID = state.hardState.ClusterID
	}
	log.ClusterID = cmp.Or(log.ClusterID, restored.source)
	end, _ := computeExpectedEnd(fileSystem, dataDirectory, &state, log.ClusterID, log.Last) // An unreadable file proves nothing.
	// These files outlast a lost end of the log.
	log.SyncedIndex = max(log.SyncedIndex, end.storedIndex, restored.logPosition.Index, findCheckpointIndex(fileSystem, dataDirectory, log.ClusterID, log.Last))
	addresses := map[string]string{}
	for id, incarnation := range state.hardState.Vector {
		if id < len(state.voterNames) && incarnation.Address != "" {
			addresses[state.voterNames[id]] = incarnation.Address
		}
	}
	isRetained := filepath.Base(filepath.Dir(filepath.Clean(dataDirectory))) == retainedDirectoryName
	return &ReadOnlyStore{
		Salvager: log, Closer: lock, Name: state.name, VoterCount: len(state.voterNames), Term: state.hardState.Term, Addresses: addresses,
		HasLostData: state.hardState.HasLostData, IncompleteReason: findIncompleteReason(log, names, end.storedIndex, isRetained),
	}, nil
}

// findIncompleteReason returns ReadOnlyStore.IncompleteReason. names are the data directory's entries, and storedIndex is that of expectedEnd.
func findIncompleteReason(log *segment.Salvager, names []string, storedIndex event.Index, isRetained bool) string {
	switch {
	case log.IsTruncated:
		return "its last segment file is truncated"
	// storedIndex is only a lower bound of the original's end. Damaged bytes explain the difference, and bound the loss themselves.
	case storedIndex > log.Last.Index && log.DamagedTailBytes == 0:
		return "its log ends before batches that its voter had stored"
	// A voter creates the state files before the log directory. RetainedSegments have none.
	case !isRetained && !slices.ContainsFunc(names, func(name string) bool { return name == OriginFileName || slices.Contains(stateFileNames[:], name) }):
		return "it has no state files"
	}
	return ""
}
