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
// It holds beside the state record that it names, and beside later ones until a truncation, which raises logCounterBase also in a release that ignores this file.
type syncedIndexRecord struct {
	stateCounter, stateHash uint64
	index                   event.Index
	logCounterBase          uint64
}

// syncedIndexTrigger has the values whose change makes Apply write a syncedIndexRecord.
type syncedIndexTrigger struct {
	stateCounter    uint64
	lastSegmentBase event.Index
}

// encode returns the payload of the file, which vfs.EncodeChecksummed frames:
//
//	version u8 | state counter u64 | state hash u64 | index u64 | log counter base u64
func (r syncedIndexRecord) encode() []byte {
	var encoder wire.Encoder
	encoder.PutUint8(syncedIndexVersion)
	encoder.PutUint64(r.stateCounter)
	encoder.PutUint64(r.stateHash)
	encoder.PutUint64(uint64(r.index))
	encoder.PutUint64(r.logCounterBase)
	return encoder.Buffer
}

func (r *stateRecord) describeSyncedIndex(index event.Index) syncedIndexRecord {
	return syncedIndexRecord{stateCounter: r.stateCounter, stateHash: hashState(&r.hardState), index: index, logCounterBase: r.logCounterBase}
}

// readSyncedIndexRecord returns the zero record if the file is missing, damaged or of another version, because it then proves nothing.
func readSyncedIndexRecord(fileSystem vfs.FS, dataDirectory string) (syncedIndexRecord, error) {
	payload, err := vfs.ReadChecksummedFile(fileSystem, filepath.Join(dataDirectory, syncedIndexFileName))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, vfs.ErrCorrupt) || errors.Is(err, syscall.EIO) {
		return syncedIndexRecord{}, nil
	} else if err != nil {
		return syncedIndexRecord{}, err
	}
	decoder := wire.NewDecoder(payload)
	decoder.ReadVersion("synced index", syncedIndexVersion)
	record := syncedIndexRecord{stateCounter: decoder.ReadUint64(), stateHash: decoder.ReadUint64(), index: event.Index(decoder.ReadUint64()), logCounterBase: decoder.ReadUint64()}
	if decoder.Finish() != nil {
		return syncedIndexRecord{}, nil
	}
	return record, nil
}

// RecordSyncedIndex stores the end of the log, unless that is stored already. The driver calls it when the log is idle, and before Close.
// Calls must not overlap each other or Close. Only recordLastSegment waits for its write, and an error leaves the store usable.
func (s *Store) RecordSyncedIndex() error {
	s.writeMutex.Lock()
	record := s.state.current.describeSyncedIndex(s.log.LogPosition().Index)
	// While batches are lost, the stored record may be the only evidence of that.
	isSkipped := s.failure != nil || s.hasLostBatches
	// Holding both mutexes keeps this record from overwriting a later one.
	s.state.syncedIndexMutex.Lock()
	defer s.state.syncedIndexMutex.Unlock()
	s.writeMutex.Unlock()
	if isSkipped {
		return nil
	}
	return s.writeSyncedIndex(record)
}

// recordLastSegment stores the end of the log if a new segment or a state write has outdated the stored one. No other file shows that
// the last segment exists, so a copy of the directory without it would pass for complete. Apply fails without that evidence. The caller holds writeMutex.
func (s *Store) recordLastSegment() error {
	trigger := syncedIndexTrigger{stateCounter: s.state.current.stateCounter, lastSegmentBase: s.log.GetLastSegmentBase().Index}
	if s.hasLostBatches || trigger == s.state.syncedIndexTrigger {
		return nil
	}
	s.state.syncedIndexMutex.Lock()
	defer s.state.syncedIndexMutex.Unlock()
	stored := s.state.syncedIndex
	// If the stored record shows the last segment, RecordSyncedIndex repeats a failed write, and reports its error.
	showsLastSegment := stored.index > trigger.lastSegmentBase && stored.logCounterBase == s.state.current.logCounterBase
	if err := s.writeSyncedIndex(s.state.current.describeSyncedIndex(s.log.LogPosition().Index)); err != nil && !showsLastSegment {
		return err
	}
	s.state.syncedIndexTrigger = trigger
	return nil
}

func (s *Store) writeSyncedIndex(record syncedIndexRecord) error {
	if record.index == 0 || record == s.state.syncedIndex {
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
	if err != nil {
		return vfs.WrapWriteFailure(err)
	}
	s.state.syncedIndex = record
	return nil
}
