package voterstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path/filepath"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const (
	markerVersion = 1
	// frameOverheadBytes is what vfs.EncodeChecksummed adds to a payload.
	frameOverheadBytes = 12
)

// marker is a lower bound on what a verified voter's disk holds.
type marker struct {
	// bootHash hashes the boot ID. A marker from another boot may be stale, and is ignored.
	bootHash uint64
	// directoryHash hashes the data directory's path, and clusterHash its cluster ID.
	// These fields are 0 in a marker of release v0.1.0.
	directoryHash, clusterHash, incarnationNumber uint64
	// identity hashes the cluster ID, the name and the incarnation. nextIdentity differs from it
	// only while a write that changes it is in progress.
	identity, nextIdentity uint64
	// stateHash and nextStateHash do the same for the whole raft.HardState. They are 0 in a marker of release v0.1.0.
	stateHash, nextStateHash uint64
	stateCounter, logCounter uint64
	logPositionIndex         event.Index
	logPositionChecksum      event.Checksum
}

// encode returns the contents of the marker file, which is one frame of vfs.EncodeChecksummed:
//
//	version u8 | boot hash u64 | identity u64 | next identity u64 |
//	state counter u64 | log counter u64 | log position index u64 | log position checksum u64 |
//	directory hash u64 | cluster hash u64 | incarnation number u64 | state hash u64 | next state hash u64
func (m *marker) encode() []byte {
	encoder := wire.Encoder{Buffer: make([]byte, 0, 104)}
	encoder.PutUint8(markerVersion)
	for _, value := range []uint64{
		m.bootHash, m.identity, m.nextIdentity, m.stateCounter, m.logCounter, uint64(m.logPositionIndex), uint64(m.logPositionChecksum),
		m.directoryHash, m.clusterHash, m.incarnationNumber, m.stateHash, m.nextStateHash,
	} {
		encoder.PutUint64(value)
	}
	return vfs.EncodeChecksummed(encoder.Buffer)
}

// decodeMarker also reads the marker of v0.1.0, which lacks the last line, and the split one that v0.3.0 wrote at feature level 1.
// That has the last line in a second frame, after the XXH3 of the first payload.
func decodeMarker(contents []byte) (marker, error) {
	payload, err := vfs.DecodeChecksummed(contents)
	if err != nil {
		return marker{}, err
	}
	decoder := wire.NewDecoder(payload)
	decoder.ReadVersion("marker", markerVersion)
	decoded := marker{
		bootHash:            decoder.ReadUint64(),
		identity:            decoder.ReadUint64(),
		nextIdentity:        decoder.ReadUint64(),
		stateCounter:        decoder.ReadUint64(),
		logCounter:          decoder.ReadUint64(),
		logPositionIndex:    event.Index(decoder.ReadUint64()),
		logPositionChecksum: event.Checksum(decoder.ReadUint64()),
	}
	if decoder.Err() == nil && decoder.Len() == 0 {
		second, err := vfs.DecodeChecksummed(contents[len(payload)+frameOverheadBytes:])
		if decoder = wire.NewDecoder(second); err != nil || decoder.ReadUint64() != xxh3.Hash(payload) {
			return decoded, nil //nolint:nilerr // An earlier release wrote the first frame.
		}
	}
	decoded.directoryHash, decoded.clusterHash, decoded.incarnationNumber = decoder.ReadUint64(), decoder.ReadUint64(), decoder.ReadUint64()
	decoded.stateHash, decoded.nextStateHash = decoder.ReadUint64(), decoder.ReadUint64()
	if decoded.directoryHash == 0 {
		decoder.Failf("the marker has a directory hash of 0")
	}
	return decoded, decoder.Finish()
}

// markerFile stores the freshness marker. It is never synced, because it need not outlive the
// kernel. An update is one pwrite within one page, which SIGKILL cannot interrupt.
type markerFile struct {
	fileSystem              vfs.FS
	path                    string
	bootHash, directoryHash uint64
	file                    vfs.File // nil until the first write
	// current is the stored marker if isValid, and otherwise zero.
	current marker
	isValid bool
	// isRemoved is true while the file is known not to exist.
	isRemoved bool
}

func newMarkerFile(config *Config) *markerFile {
	return &markerFile{
		fileSystem:    config.RuntimeFS,
		path:          filepath.Join(config.RuntimeDirectory, url.PathEscape(config.Name)+".marker"),
		bootHash:      xxh3.HashString(config.BootID),
		directoryHash: xxh3.HashString(config.DataDirectory),
	}
}

// load reads the marker. One that is damaged, from another boot or version, or stale, proves nothing.
// One for another path proves nothing either, because it may have been copied with an old data directory.
func (f *markerFile) load(isStale func(marker) bool) error {
	if err := f.fileSystem.MkdirAll(filepath.Dir(f.path)); err != nil {
		return fmt.Errorf("create the runtime directory: %w; check --runtime-dir", err)
	}
	contents, err := vfs.ReadFile(f.fileSystem, f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if stored, err := decodeMarker(contents); err == nil && stored.bootHash == f.bootHash &&
		cmp.Or(stored.directoryHash, f.directoryHash) == f.directoryHash && !isStale(stored) {
		f.current, f.isValid = stored, true
	}
	return nil
}

// write replaces the marker. If there is no space to create the file, it stays blank: that
// claims nothing, and the voter can still vote on a full disk.
func (f *markerFile) write(updated marker) error {
	updated.bootHash, updated.directoryHash = f.bootHash, f.directoryHash
	if f.isValid && updated == f.current && f.file != nil {
		return nil
	}
	contents := updated.encode()
	if f.file == nil {
		f.isRemoved = false
		err := f.fileSystem.MkdirAll(filepath.Dir(f.path))
		if err == nil {
			f.file, err = openOrCreateFile(f.fileSystem, f.path, int64(len(contents)))
		}
		if errors.Is(err, syscall.ENOSPC) && !f.isValid {
			return nil
		} else if err != nil {
			return vfs.WrapWriteFailure(err)
		}
	}
	f.current, f.isValid = updated, true
	_, err := f.file.WriteAt(contents, 0)
	return vfs.WrapWriteFailure(err)
}

// RecreateMarker writes the freshness marker again if its file was deleted, as systemd-logind does at a logout.
// An error leaves the store usable.
func (s *Store) RecreateMarker() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	f := s.marker
	if s.failure != nil || !f.isValid || f.file == nil {
		return nil
	}
	if linkCount, err := f.file.CountLinks(); err != nil || linkCount > 0 {
		return err
	}
	if s.config.PrepareRuntimeDirectory != nil {
		if err := s.config.PrepareRuntimeDirectory(); err != nil {
			return err
		}
	}
	if err := f.fileSystem.MkdirAll(filepath.Dir(f.path)); err != nil {
		return err
	}
	contents := f.current.encode()
	file, err := openOrCreateFile(f.fileSystem, f.path, int64(len(contents)))
	if err != nil {
		return err
	}
	f.close()
	f.file = file
	_, err = file.WriteAt(contents, 0)
	return err
}

func (f *markerFile) remove() error {
	if f.isRemoved {
		return nil
	}
	f.close()
	f.current, f.isValid, f.isRemoved = marker{}, false, true
	return vfs.WrapWriteFailure(vfs.RemoveIfExists(f.fileSystem, f.path))
}

func (f *markerFile) close() {
	if f.file != nil {
		f.file.Close()
		f.file = nil
	}
}
