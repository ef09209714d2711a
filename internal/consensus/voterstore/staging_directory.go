package voterstore

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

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

// stagingDirectory holds the files of a CheckpointCopy.
type stagingDirectory struct {
	fileSystem vfs.FS
	path       string
}

func (s *Store) getStagingDirectory() stagingDirectory {
	return stagingDirectory{fileSystem: s.config.FS, path: s.getPath(stagingDirectoryName)}
}

func (d stagingDirectory) getPath(name string) string { return filepath.Join(d.path, name) }

// measureDurableBytes excludes the last sync interval, which a power loss may have torn.
func (d stagingDirectory) measureDurableBytes(staged CheckpointFile) int64 {
	file, err := d.fileSystem.Open(d.getPath(staged.Path))
	if err != nil {
		return 0
	}
	defer file.Close()
	size, _ := file.Size() // After an error the file is copied again.
	return max(size-1, 0) / stagingSyncBytes * stagingSyncBytes
}

func (d stagingDirectory) readCheckpoint(name string) (Checkpoint, error) {
	payload, err := vfs.ReadChecksummedFile(d.fileSystem, d.getPath(name))
	if err != nil {
		return Checkpoint{}, err
	}
	return DecodeCheckpoint(payload)
}

// removeFiles durably removes every file other than keptPaths.
func (d stagingDirectory) removeFiles(keptPaths []string) error {
	for _, directory := range []string{".", dedup.DirectoryName} {
		names, err := d.fileSystem.List(d.getPath(directory))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		for _, name := range names {
			if path := filepath.Join(directory, name); path != dedup.DirectoryName && !slices.Contains(keptPaths, path) {
				err = errors.Join(err, d.fileSystem.Remove(d.getPath(path)))
			}
		}
		if err = errors.Join(err, d.fileSystem.SyncDirectory(d.getPath(directory))); err != nil {
			return err
		}
	}
	return nil
}
