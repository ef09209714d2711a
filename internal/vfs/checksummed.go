package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/wire"
)

// TemporarySuffix ends the name of a file that is incomplete until it is renamed.
const TemporarySuffix = ".tmp"

// ErrCorrupt is wrapped by errors about checksummed contents that fail verification.
var ErrCorrupt = errors.New("checksum mismatch or truncated contents")

// EncodeChecksummed frames a payload, which should start with its own format version:
//
//	payload length u32 | payload | XXH3 of payload u64
func EncodeChecksummed(payload []byte) []byte {
	encoder := wire.Encoder{Buffer: make([]byte, 0, len(payload)+12)}
	encoder.PutUint32(uint32(len(payload)))
	encoder.PutRaw(payload)
	encoder.PutUint64(xxh3.Hash(payload))
	return encoder.Buffer
}

// DecodeChecksummed returns the payload of the frame at the start of contents, or ErrCorrupt.
// It ignores trailing bytes, so a frame can overwrite a longer one.
func DecodeChecksummed(contents []byte) ([]byte, error) {
	decoder := wire.NewDecoder(contents)
	payload := decoder.ReadRaw(int(decoder.ReadUint32()))
	if checksum := decoder.ReadUint64(); decoder.Err() != nil || checksum != xxh3.Hash(payload) {
		return nil, ErrCorrupt
	}
	return payload, nil
}

// WriteChecksummedFile atomically and durably replaces path with a small checksummed payload.
// Calls for one path must not overlap.
func WriteChecksummedFile(fileSystem FS, path string, payload []byte) error {
	temporaryPath := path + TemporarySuffix
	file, err := fileSystem.Create(temporaryPath)
	if err != nil {
		return err
	}
	if err := errors.Join(WriteAndSync(file, EncodeChecksummed(payload), 0), file.Close()); err != nil {
		return err
	}
	return RenameDurably(fileSystem, temporaryPath, path)
}

// ReadChecksummedFile returns the payload that WriteChecksummedFile wrote. Its error matches
// fs.ErrNotExist for a missing file and ErrCorrupt for a damaged one.
func ReadChecksummedFile(fileSystem FS, path string) ([]byte, error) {
	contents, err := ReadFile(fileSystem, path)
	if err != nil {
		return nil, err
	}
	payload, err := DecodeChecksummed(contents)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return payload, nil
}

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
