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

// OpenUnshared is FS.OpenReadWrite for a file that no handle has open. If the file has a second hard link, as after `cp -al`,
// it durably replaces path with a copy first, so that no write changes the other directory.
func OpenUnshared(fileSystem FS, path string) (File, error) {
	file, err := fileSystem.OpenReadWrite(path)
	if err != nil {
		return nil, err
	}
	linkCount, err := file.CountLinks()
	if err == nil && linkCount <= 1 {
		return file, nil
	}
	if err == nil {
		err = replaceWithCopy(fileSystem, path, file)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return fileSystem.OpenReadWrite(path)
}

func replaceWithCopy(fileSystem FS, path string, source File) error {
	size, err := source.Size()
	if err != nil {
		return err
	}
	output, err := fileSystem.Create(path + TemporarySuffix)
	if err != nil {
		return err
	}
	if _, err = io.Copy(io.NewOffsetWriter(output, 0), io.NewSectionReader(source, 0, size)); err == nil {
		err = SyncAndDropCache(output)
	}
	if err = errors.Join(err, output.Close()); err != nil {
		return errors.Join(err, fileSystem.Remove(path+TemporarySuffix))
	}
	return RenameDurably(fileSystem, path+TemporarySuffix, path)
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
