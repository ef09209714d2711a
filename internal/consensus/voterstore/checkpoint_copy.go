package voterstore

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// CheckpointPosition locates a byte of a Checkpoint.
type CheckpointPosition struct {
	FileIndex int
	Offset    int64
}

// CheckpointCopy stages another voter's Checkpoint, which the next Open installs. A
// Store has at most one in use.
type CheckpointCopy struct {
	directory  stagingDirectory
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
	directory := s.getStagingDirectory()
	if err := s.config.FS.MkdirAll(directory.getPath(dedup.DirectoryName)); err != nil {
		return nil, err
	}
	interrupted, _ := directory.readCheckpoint(incompleteName) // Without a description, no file is kept.
	var keptPaths []string
	for _, file := range checkpoint.Files {
		if slices.Contains(interrupted.Files, file) {
			keptPaths = append(keptPaths, file.Path)
		}
	}
	if err := directory.removeFiles(append(keptPaths, incompleteName)); err != nil {
		return nil, err
	}
	staged := &CheckpointCopy{directory: directory, checkpoint: checkpoint}
	for _, file := range checkpoint.Files {
		staged.stagedBytes = append(staged.stagedBytes, directory.measureDurableBytes(file))
	}
	return staged, vfs.WriteChecksummedFile(s.config.FS, directory.getPath(incompleteName), checkpoint.Encode())
}

// DescribeCheckpointCopy returns the source and the progress of an interrupted copy, or zero values.
func (s *Store) DescribeCheckpointCopy() (sourceName string, stagedBytes int64) {
	directory := s.getStagingDirectory()
	interrupted, _ := directory.readCheckpoint(incompleteName) // Without a description, no file is kept.
	for _, file := range interrupted.Files {
		stagedBytes += directory.measureDurableBytes(file)
	}
	return interrupted.SourceName, stagedBytes
}

// DiscardCheckpointCopy frees the space of a copy that is no longer needed.
func (s *Store) DiscardCheckpointCopy() error { return s.getStagingDirectory().removeFiles(nil) }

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
	file, err := openOrCreateFile(c.directory.fileSystem, c.directory.getPath(staged.Path), 0)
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
	fileSystem, directory := c.directory.fileSystem, c.directory.path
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
