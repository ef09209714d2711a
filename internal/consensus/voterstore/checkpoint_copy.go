package voterstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// The staging directory has the layout of a data directory. Its description is renamed from
// incompleteName to completeName once every file is durable and verified.
const (
	stagingDirectoryName = "checkpoint"
	incompleteName       = "incomplete"
	completeName         = "complete"
)

// CheckpointPosition locates a byte of a Checkpoint.
type CheckpointPosition struct {
	FileIndex int
	Offset    int64
}

// CheckpointCopy stages another voter's Checkpoint, which the next Open installs. A
// Store has at most one in use.
type CheckpointCopy struct {
	store      *Store
	checkpoint Checkpoint
	// stagedBytes parallels checkpoint.Files.
	stagedBytes []int64
}

// MarkCheckpointCopy creates an empty description unless there is one, which tells Verify that the request ID index is deleted on purpose.
// It ignores errors, because a full disk has no space until that deletion.
func (s *Store) MarkCheckpointCopy() {
	_ = s.config.FS.MkdirAll(s.getPath(stagingDirectoryName, dedup.DirectoryName))
	if file, err := openOrCreateFile(s.config.FS, s.getPath(stagingDirectoryName, incompleteName), 0); err == nil {
		file.Close()
		_ = s.config.FS.SyncDirectory(s.getPath(stagingDirectoryName))
	}
}

// BeginCheckpointCopy keeps whatever an interrupted copy has staged of the same files. To free space, it
// first removes the sealed segments that the source has already removed. RetainSegments keeps them until
// they are found in the archive. The stored batches through storedIndex must be committed.
func (s *Store) BeginCheckpointCopy(checkpoint Checkpoint, storedIndex event.Index) (*CheckpointCopy, error) {
	if err := s.removeSegmentsThrough(min(checkpoint.Base.Index, storedIndex)); err != nil {
		return nil, err
	}
	fileSystem, descriptionPath := s.config.FS, s.getPath(stagingDirectoryName, incompleteName)
	if err := fileSystem.MkdirAll(s.getPath(stagingDirectoryName, dedup.DirectoryName)); err != nil {
		return nil, err
	}
	interrupted, _ := s.readStagedCheckpoint(incompleteName) // Without a description, no file is kept.
	var keptPaths []string
	for _, file := range checkpoint.Files {
		if slices.Contains(interrupted.Files, file) {
			keptPaths = append(keptPaths, file.Path)
		}
	}
	if err := s.clearStagingDirectory(append(keptPaths, incompleteName)); err != nil {
		return nil, err
	}
	staged := &CheckpointCopy{store: s, checkpoint: checkpoint}
	for _, file := range checkpoint.Files {
		staged.stagedBytes = append(staged.stagedBytes, s.measureDurableBytes(file))
	}
	return staged, vfs.WriteChecksummedFile(fileSystem, descriptionPath, checkpoint.Encode())
}

// DescribeCheckpointCopy returns the source and the progress of an interrupted copy, or zero values.
func (s *Store) DescribeCheckpointCopy() (sourceName string, stagedBytes int64) {
	interrupted, _ := s.readStagedCheckpoint(incompleteName) // Without a description, no file is kept.
	for _, file := range interrupted.Files {
		stagedBytes += s.measureDurableBytes(file)
	}
	return interrupted.SourceName, stagedBytes
}

// measureDurableBytes excludes the last sync interval, which a power loss may have torn.
func (s *Store) measureDurableBytes(staged CheckpointFile) int64 {
	file, err := s.config.FS.Open(s.getPath(stagingDirectoryName, staged.Path))
	if err != nil {
		return 0
	}
	defer file.Close()
	size, _ := file.Size() // After an error the file is copied again.
	return max(size-1, 0) / stagingSyncBytes * stagingSyncBytes
}

func (s *Store) readStagedCheckpoint(name string) (Checkpoint, error) {
	payload, err := vfs.ReadChecksummedFile(s.config.FS, s.getPath(stagingDirectoryName, name))
	if err != nil {
		return Checkpoint{}, err
	}
	return DecodeCheckpoint(payload)
}

// clearStagingDirectory durably removes every file other than keptPaths.
func (s *Store) clearStagingDirectory(keptPaths []string) error {
	for _, directory := range []string{".", dedup.DirectoryName} {
		names, err := s.config.FS.List(s.getPath(stagingDirectoryName, directory))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		for _, name := range names {
			if path := filepath.Join(directory, name); path != dedup.DirectoryName && !slices.Contains(keptPaths, path) {
				err = errors.Join(err, s.config.FS.Remove(s.getPath(stagingDirectoryName, path)))
			}
		}
		if err = errors.Join(err, s.config.FS.SyncDirectory(s.getPath(stagingDirectoryName, directory))); err != nil {
			return err
		}
	}
	return nil
}

// DiscardCheckpointCopy frees the space of a copy that is no longer needed.
func (s *Store) DiscardCheckpointCopy() error { return s.clearStagingDirectory(nil) }

// GetNextPosition returns the first missing byte, and how many are missing in all.
func (c *CheckpointCopy) GetNextPosition() (position CheckpointPosition, remainingBytes int64) {
	for i, file := range slices.Backward(c.checkpoint.Files) {
		if c.stagedBytes[i] < file.Size {
			position, remainingBytes = CheckpointPosition{FileIndex: i, Offset: c.stagedBytes[i]}, remainingBytes+file.Size-c.stagedBytes[i]
		}
	}
	return position, remainingBytes
}

// WriteChunk stores the bytes at GetNextPosition.
func (c *CheckpointCopy) WriteChunk(chunk []byte) error {
	position, _ := c.GetNextPosition()
	staged, end := c.checkpoint.Files[position.FileIndex], position.Offset+int64(len(chunk))
	if len(chunk) == 0 || end > staged.Size {
		return fmt.Errorf("a chunk of %d bytes at position %d does not fit %s of %d bytes", len(chunk), position.Offset, staged.Path, staged.Size)
	}
	file, err := openOrCreateFile(c.store.config.FS, c.store.getPath(stagingDirectoryName, staged.Path), 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(chunk, position.Offset); err != nil {
		return err
	}
	if c.stagedBytes[position.FileIndex] = end; end == staged.Size || end/stagingSyncBytes > position.Offset/stagingSyncBytes {
		return file.Sync()
	}
	return file.StartWriteback(position.Offset, int64(len(chunk)))
}

// Finish verifies the whole copy and marks it for installation. It removes the files that fail,
// so that the next copy fetches them again.
func (c *CheckpointCopy) Finish() error {
	fileSystem, directory := c.store.config.FS, c.store.getPath(stagingDirectoryName)
	indexDirectory := filepath.Join(directory, dedup.DirectoryName)
	var damage error
	removeDamaged := func(path, detail string) {
		damage = errors.Join(damage, fmt.Errorf("the copy %s is damaged: %s", path, detail), vfs.RemoveIfExists(fileSystem, path))
	}
	logstate.Verify(fileSystem, directory, c.checkpoint.ClusterID, removeDamaged)
	err := dedup.Verify(fileSystem, indexDirectory, removeDamaged)
	if err = errors.Join(err, damage, fileSystem.SyncDirectory(indexDirectory), fileSystem.SyncDirectory(directory)); err != nil {
		return err
	}
	return vfs.RenameDurably(fileSystem, filepath.Join(directory, incompleteName), filepath.Join(directory, completeName))
}
