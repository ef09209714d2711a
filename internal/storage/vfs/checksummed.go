package vfs

import (
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/wire"
)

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
