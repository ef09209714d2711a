package voterstore

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// installCheckpoint applies a complete CheckpointCopy to the disk that image describes, which is
// stale if isInstalled. Every step can be repeated, so the next Open finishes an interrupted call.
func (s *Store) installCheckpoint(image *raft.DiskImage) (isInstalled bool, err error) {
	checkpoint, err := s.getStagingDirectory().readCheckpoint(completeName)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if errors.Is(err, wire.ErrUnsupportedFormat) {
		return false, err
	}
	// An installation raises the counters and removes damage. That would hide a rollback from the
	// freshness marker, or a loss that the state does not record yet.
	hidesLoss := image.Freshness == raft.FreshnessLost && (s.marker.isValid || !image.State.HasLostData)
	if err != nil || checkpoint.ClusterID != image.State.ClusterID || hidesLoss {
		return false, s.DiscardCheckpointCopy()
	}
	if err := s.moveStagedFiles(checkpoint.Files); err != nil {
		return false, err
	}
	// A power loss can drop a file from both directories of a rename. The log then stays, and the voter copies again.
	if slices.ContainsFunc(checkpoint.Files, s.isFileMissing) {
		return false, s.DiscardCheckpointCopy()
	}
	if checkpoint.Base.Index > image.Committed.Index {
		// Batches after the base may have committed with this voter's acknowledgement, and stay.
		// None can have if the log lacks the base, which is committed.
		hasBase := slices.ContainsFunc(image.Tail, func(batch event.Batch) bool { return batch.LogPosition() == checkpoint.Base })
		if err := s.recordBase(checkpoint.Base, hasBase); err != nil {
			return false, err
		}
	}
	return true, s.DiscardCheckpointCopy()
}

func (s *Store) moveStagedFiles(files []CheckpointFile) error {
	fileSystem, indexDirectory := s.config.FS, s.getPath(dedup.DirectoryName)
	if err := fileSystem.MkdirAll(indexDirectory); err != nil {
		return err
	}
	for _, file := range files {
		if err := fileSystem.Rename(s.getPath(stagingDirectoryName, file.Path), s.getPath(file.Path)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(fileSystem.SyncDirectory(indexDirectory), fileSystem.SyncDirectory(s.config.DataDirectory))
}

// isFileMissing reports whether the data directory lacks expected, or has a file of another size at its path.
func (s *Store) isFileMissing(expected CheckpointFile) bool {
	file, err := s.config.FS.Open(s.getPath(expected.Path))
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	defer file.Close()
	size, err := file.Size()
	return err == nil && size != expected.Size
}

// recordBase moves the start of the log with one state write. Unless keepsBatches, that write
// also begins the truncation of the whole log.
func (s *Store) recordBase(base event.LogPosition, keepsBatches bool) error {
	record := s.state.current
	if record.logBase = base; !keepsBatches {
		record.truncateFrom, record.logCounterBase = 1, record.logCounterBase+uint64(s.log.LogPosition().Index)+1
		if err := s.relaxMarker(func(relaxed *marker) { relaxed.logPositionIndex, relaxed.logPositionChecksum = 0, 0 }); err != nil {
			return err
		}
	}
	return s.state.write(record)
}
