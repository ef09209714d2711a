package vfs

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
)

// TemporarySuffix ends the name of a file that is incomplete until it is renamed.
const TemporarySuffix = ".tmp"

// ReadFile returns the contents of path.
func ReadFile(fileSystem FS, path string) (contents []byte, err error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	contents = make([]byte, size)
	length, err := file.ReadAt(contents, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return contents[:length], nil
}

// WriteFile creates or overwrites path. It is neither atomic nor durable.
func WriteFile(fileSystem FS, path string, contents []byte) error {
	file, err := fileSystem.Create(path)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(contents, 0)
	return errors.Join(err, file.Close())
}

// WriteAndSync writes data at offset and makes the file durable.
func WriteAndSync(file File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.Sync()
}

// RenameDurably renames a file within one directory and syncs that directory.
func RenameDurably(fileSystem FS, oldPath, newPath string) error {
	if err := fileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(newPath))
}

// RemoveIfExists removes path and succeeds if it is already missing.
func RemoveIfExists(fileSystem FS, path string) error {
	if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// SyncAndDropCache makes later reads of file return only durable bytes. A killed process
// leaves dirty pages, which the sync writes. A failed fsync leaves clean pages that the disk
// lacks, which only eviction removes.
func SyncAndDropCache(file File) error { return errors.Join(file.Sync(), file.DropCache(0, 0)) }
