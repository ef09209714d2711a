package voterstore

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const (
	syncedIndexFileName = "synced"
	syncedIndexVersion  = 1
)

// syncedIndexRecord states that the log was durable through index. No later record says so of the last batches of an idle log,
// so after a reboot their loss would pass for a torn write.
//
// It holds only beside the state record that it names. Every truncation writes a state record, also in a release that ignores this file.
type syncedIndexRecord struct {
	stateCounter, stateHash uint64
	index                   event.Index
}

// encode returns the payload of the file, which vfs.EncodeChecksummed frames:
//
//	version u8 | state counter u64 | state hash u64 | index u64
func (r syncedIndexRecord) encode() []byte {
	var encoder wire.Encoder
	encoder.PutUint8(syncedIndexVersion)
	encoder.PutUint64(r.stateCounter)
	encoder.PutUint64(r.stateHash)
	encoder.PutUint64(uint64(r.index))
	return encoder.Buffer
}

func (r *stateRecord) describeSyncedIndex(index event.Index) syncedIndexRecord {
	return syncedIndexRecord{stateCounter: r.stateCounter, stateHash: hashState(&r.hardState), index: index}
}

// loadSyncedIndex returns an index through which other files than the segments show that the log was durable.
func (s *Store) loadSyncedIndex() (event.Index, error) {
	index, err := readSyncedIndex(s.config.FS, s.config.DataDirectory, &s.state.current)
	// Only a single voter has every committed batch on its own disk. It also has no peer that would reveal their loss.
	if len(s.config.VoterNames) == 1 {
		index = max(index, findCheckpointIndex(s.config.FS, s.config.DataDirectory, s.state.current.hardState.ClusterID, s.log.Tip()))
	}
	return index, err
}

// readSyncedIndex returns 0 if the file is missing, damaged, outdated or of another version, because it then proves nothing.
func readSyncedIndex(fileSystem vfs.FS, dataDirectory string, state *stateRecord) (event.Index, error) {
	payload, err := vfs.ReadChecksummedFile(fileSystem, filepath.Join(dataDirectory, syncedIndexFileName))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, vfs.ErrCorrupt) || errors.Is(err, syscall.EIO) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	decoder := wire.NewDecoder(payload)
	decoder.ReadVersion("synced index", syncedIndexVersion)
	stateCounter, stateHash, index := decoder.ReadUint64(), decoder.ReadUint64(), event.Index(decoder.ReadUint64())
	if decoder.Finish() != nil || state.describeSyncedIndex(index) != (syncedIndexRecord{stateCounter, stateHash, index}) {
		index = 0
	}
	return index, nil
}

// RecordSyncedIndex stores the end of the log, unless that is stored already. The driver calls it when the log is idle, and before Close.
// Calls must not overlap each other or Close. Apply does not wait for its write, and an error leaves the store usable.
func (s *Store) RecordSyncedIndex() error {
	s.writeMutex.Lock()
	record := s.state.current.describeSyncedIndex(s.log.Tip().Index)
	// While batches are lost, the stored record may be the only evidence of that.
	isSkipped := s.failure != nil || s.hasLostBatches || record.index == 0 || record == s.state.syncedIndex
	s.writeMutex.Unlock()
	if isSkipped {
		return nil
	}
	file, err := openOrCreateFile(s.config.FS, s.getPath(syncedIndexFileName), vfs.BlockBytes)
	if err != nil {
		return err
	}
	// A write of a whole page replaces an unreadable sector; see encodeStateFile.
	contents := make([]byte, vfs.BlockBytes)
	copy(contents, vfs.EncodeChecksummed(record.encode()))
	if err = errors.Join(vfs.WriteAndSync(file, contents, 0), file.Close()); err == nil && s.state.syncedIndex.index == 0 {
		err = s.config.FS.SyncDirectory(s.config.DataDirectory)
	}
	if err == nil {
		s.state.syncedIndex = record
	}
	return err
}
