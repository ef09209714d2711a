// Package voterstore is a voter's disk: it executes raft.DiskWrite and produces raft.DiskImage.
//
//	DATA/state-1, DATA/state-2   two copies of raft.HardState and of the voter's identity
//	DATA/directory-id            see Config.IdentifyDirectory
//	DATA/log/                    the segments of a segment.Log
//	DATA/synced                  the end of the log when it was last idle
//	DATA/checkpoint/             the files of a CheckpointCopy
//	DATA/restored                marks a directory that a restore built
//	DATA/retained/               the RetainedSegments
//	RUNTIME/NAME.marker          the freshness marker
//
// The package starts no goroutine, reads no clock and is deterministic.
package voterstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/segment"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// LogDirectoryName is the subdirectory of the data directory that holds the segments.
const LogDirectoryName = "log"

const readErrorAdvice = "start this voter again, and replace its disk if the error persists"

// Store is an open data directory. It is safe for concurrent use, except that calls to ScrubNext
// must not overlap. Reads of Log, ListDamage and HasFreeSpace never wait for a write.
type Store struct {
	config     Config
	voterIndex int
	lock       io.Closer
	log        *segment.Log
	origin     origin

	hasInstalledCheckpoint bool

	writeMutex sync.Mutex
	state      *stateFiles
	marker     *markerFile
	// failure, once set, is the result of every later write.
	failure error
	// retrySequence is the first write that a full disk left incomplete, or 0.
	retrySequence raft.WriteSequence
	// hasLostBatches is true while the damage that ended the log at Open is still on the disk.
	hasLostBatches bool
}

// Open locks a data directory, creating it if needed, and reports what it holds.
func Open(config Config) (*Store, raft.DiskImage, error) {
	config.VoterNames = slices.Sorted(slices.Values(config.VoterNames))
	config.SegmentBytes = cmp.Or(config.SegmentBytes, segment.DefaultSegmentBytes)
	if err := config.validate(); err != nil {
		return nil, raft.DiskImage{}, err
	}
	if err := config.FS.MkdirAll(config.DataDirectory); err != nil {
		return nil, raft.DiskImage{}, fmt.Errorf("create the data directory: %w", err)
	}
	lock, err := lockDataDirectory(config.FS, config.DataDirectory)
	if err != nil {
		return nil, raft.DiskImage{}, err
	}
	store := &Store{
		config:     config,
		voterIndex: slices.Index(config.VoterNames, config.Name),
		lock:       lock,
		state:      &stateFiles{},
		marker:     newMarkerFile(&config),
	}
	image, err := store.loadImage()
	if err != nil {
		return nil, raft.DiskImage{}, errors.Join(err, store.Close())
	}
	return store, image, nil
}

func lockDataDirectory(fileSystem vfs.FS, path string) (io.Closer, error) {
	lock, err := fileSystem.Lock(path)
	if errors.Is(err, vfs.ErrLocked) {
		return nil, fmt.Errorf("%w; stop the member that uses it, or name another data directory", err)
	} else if err != nil {
		return nil, err
	}
	if err := checkRestoreFinished(fileSystem, path); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func (s *Store) loadImage() (raft.DiskImage, error) {
	if err := logstate.CheckFormat(s.config.FS, s.config.DataDirectory); err != nil {
		return raft.DiskImage{}, err
	}
	isStateUnreadable, err := s.state.open(&s.config)
	if err != nil {
		return raft.DiskImage{}, err
	}
	if err := s.marker.load(s.isMarkerStale); err != nil {
		return raft.DiskImage{}, err
	}
	if identify := s.config.IdentifyDirectory; identify != nil {
		if err := identify(s.state.current.hardState.Epochs.Current != 0, s.recordCopiedDirectory); err != nil {
			return raft.DiskImage{}, err
		}
	}
	if s.origin, err = loadOrigin(s.config.FS, s.config.DataDirectory, &s.state.current); err != nil {
		return raft.DiskImage{}, err
	}
	// A marker beside a newly restored directory is the old cluster's, and would prevent a bootstrap.
	if s.origin != (origin{}) && s.state.current.stateCounter == 0 {
		if err := s.marker.remove(); err != nil {
			return raft.DiskImage{}, err
		}
	}
	image, err := s.openLog(isStateUnreadable)
	if err != nil {
		return raft.DiskImage{}, err
	}
	if s.hasInstalledCheckpoint, err = s.installCheckpoint(&image); err != nil || !s.hasInstalledCheckpoint {
		return image, err
	}
	s.log.Close()
	return s.openLog(isStateUnreadable)
}

func (s *Store) openLog(isStateUnreadable bool) (_ raft.DiskImage, err error) {
	var recovery segment.Recovery
	s.log, recovery, err = segment.OpenLog(segment.LogConfig{
		FS:           s.config.FS,
		Directory:    filepath.Join(s.config.DataDirectory, LogDirectoryName),
		SegmentBytes: s.config.SegmentBytes,
		Salt:         xxh3.HashString(s.config.BootID + s.config.Name),
		DurableIndex: s.marker.current.logPositionIndex,
		Base:         s.state.current.logBase,
		TruncateFrom: s.state.current.truncateFrom,
	})
	if err != nil {
		return raft.DiskImage{}, err
	}
	if err := s.log.SetClusterID(s.state.current.hardState.ClusterID); err != nil {
		return raft.DiskImage{}, err
	}
	freshness, err := s.assessFreshness(&recovery, isStateUnreadable)
	// A read error can end. A recorded loss cannot, and the next write would remove the batches after the log position.
	if err == nil && s.log.HasReadError() && (freshness == raft.FreshnessLost || freshness == raft.FreshnessUnknown && recovery.HasLostBatches) {
		if freshness = raft.FreshnessLost; s.config.CanRecoverFromPeers == nil || !s.config.CanRecoverFromPeers(s.state.current.hardState.ClusterID) {
			err = fmt.Errorf("read the log in %s: %w; unreadable blocks may hold acknowledged batches, and no majority of other voters is serving, so %s",
				s.getPath(LogDirectoryName), syscall.EIO, readErrorAdvice)
		}
	}
	if err == nil && freshness == raft.FreshnessProven {
		// The last process may have been killed between a sync and its marker update. This one
		// can acknowledge that data without another write, so the marker must cover it now.
		err = s.marker.write(s.describeDisk())
	}
	if err == nil && freshness != raft.FreshnessLost {
		// No record states that the batches of an interrupted write are durable, and this process can acknowledge them without another write.
		_ = s.RecordSyncedIndex() // The driver repeats the write, and reports its error.
	}
	return raft.DiskImage{
		State: s.state.current.hardState, Committed: recovery.Committed, Tail: recovery.Tail, Freshness: freshness, RestoredFrom: s.origin.source,
	}, err
}

// recordCopiedDirectory durably makes a file-level copy a learner with a known loss. It must precede the write of a new directory ID.
func (s *Store) recordCopiedDirectory() error {
	record := s.state.current
	if record.hardState.ClusterID.IsZero() {
		return nil
	}
	record.hardState.DisownSlot(raft.VoterID(s.voterIndex))
	if err := s.state.write(record); err != nil {
		return err
	}
	return s.marker.remove()
}

// Log returns the stored batches. Callers only read from it.
func (s *Store) Log() *segment.Log { return s.log }

// HasInstalledCheckpoint reports whether Open installed a CheckpointCopy.
func (s *Store) HasInstalledCheckpoint() bool { return s.hasInstalledCheckpoint }

// GetSegmentBytes returns the size of new segments.
func (s *Store) GetSegmentBytes() int64 { return s.config.SegmentBytes }

func (s *Store) getPath(names ...string) string {
	return filepath.Join(s.config.DataDirectory, filepath.Join(names...))
}

// ListDamage returns, without I/O, the batches that Repair still needs.
func (s *Store) ListDamage() []segment.Range { return s.log.ListDamage() }

// Repair replaces damage with committed batches from another member; see segment.Log.Repair.
// An error that matches vfs.ErrWriteFailed is permanent, as in Apply. Others can be retried.
func (s *Store) Repair(batches []event.Batch) error {
	return s.runRepair(func() error { return s.log.Repair(batches) })
}

func (s *Store) runRepair(repair func() error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.failure != nil {
		return s.failure
	}
	err := repair()
	if errors.Is(err, vfs.ErrWriteFailed) {
		s.failure = err
	}
	return err
}

// ScrubNext verifies the next maxBytes or so of the log, and adds what fails to ListDamage.
// The call that completes a pass also restores a damaged state file, and so waits for Apply.
func (s *Store) ScrubNext(maxBytes int) (segment.ScrubProgress, error) {
	progress, err := s.log.ScrubNext(maxBytes)
	if progress.IsPassComplete {
		err = s.runRepair(func() error { return s.state.scrubCopies(&s.config) })
	}
	return progress, err
}

// HasFreeSpace reports whether the disk has more free space than a reserve of four segments.
// New appends should be refused without it; Apply itself may use the reserve.
func (s *Store) HasFreeSpace() (bool, error) {
	freeBytes, err := s.config.FS.GetFreeBytes(s.config.DataDirectory)
	return freeBytes > s.GetReservedBytes(), err
}

// IsReserveLow reports whether the log has reached the last quarter of its segment, and another would leave at most half of the reserve.
// That quarter is for the records that permit a removal, and that half for the checkpoints which must precede it.
func (s *Store) IsReserveLow() bool {
	freeBytes, _ := s.config.FS.GetFreeBytes(s.config.DataDirectory) // HasFreeSpace returns the error.
	return freeBytes-s.config.SegmentBytes <= s.GetReservedBytes()/2 && s.log.GetPreallocatedBytes() <= s.config.SegmentBytes/4
}

// GetReservedBytes returns the reserve of HasFreeSpace.
func (s *Store) GetReservedBytes() int64 {
	return max(reservedSegmentCount*s.config.SegmentBytes, s.config.MinReservedBytes)
}

// Close releases the data directory. It writes nothing and leaves the freshness marker.
func (s *Store) Close() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.failure = fmt.Errorf("write to %s: %w", s.config.DataDirectory, fs.ErrClosed)
	if s.log != nil {
		s.log.Close()
	}
	s.state.close()
	s.marker.close()
	return s.lock.Close()
}
