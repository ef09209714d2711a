// Package dedup is the exact index from request IDs to the offsets of committed appends.
//
// An entry is a keyed 64-bit hash and an offset. New entries go to a memory table; full tables
// are flushed to immutable sorted runs, which are merged. The log confirms every hit, so a hash
// collision costs a read and never a wrong answer. The index is derived data: after damage or a
// mismatch with the log it becomes empty, and its owner inserts the log again.
//
// With an archive, the runs of events that have left the disk are replaced by an ArchivedIndex, which
// all voters share. Of that a voter keeps only summaries, which can prove an ID absent and nothing else.
//
// No goroutine outlasts a call, and nothing reads a clock. One goroutine may call Insert, one may
// call Maintain, one may call DownloadSummary, and any number may call the other methods.
package dedup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dchest/siphash"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

var (
	// ErrDamaged is wrapped by the error with which Maintain reports that it emptied the index.
	ErrDamaged = errors.New("request ID index is damaged")
	// ErrArchiveRequired means that only LookupWithArchive can tell.
	ErrArchiveRequired = errors.New("the request ID may be in the archived index")
	// ErrMaintenanceRequired means that Insert can accept the batch only after calls to Maintain.
	ErrMaintenanceRequired = errors.New("request ID index requires maintenance")
)

// Key is the secret of the hash function. It keeps producers from choosing colliding IDs.
type Key [2]uint64

// HashFunction hashes a request ID. It must not modify or retain requestID.
type HashFunction func(key Key, requestID []byte) uint64

// SipHash is the HashFunction of a voter.
func SipHash(key Key, requestID []byte) uint64 { return siphash.Hash(key[0], key[1], requestID) }

// Config holds the arguments of Open.
type Config struct {
	FS vfs.FS
	// Directory is created if it is missing.
	Directory string
	// Hash must be the same each time that Directory is opened.
	Hash HashFunction
	// Key is used unless Directory holds an index, which keeps its own.
	Key Key
	// MemoryBytes bounds tables, filters and bounds, except that one batch always fits. Cached batch
	// directories take an eighth more, and each run's bounds one page.
	// Zero selects DefaultMemoryBytes.
	MemoryBytes int64
	// DigestBytes bounds the digests of RecordCommitted, which are outside the Go heap.
	DigestBytes int64
	// MaxTableEntries bounds one memory table. Zero derives it from MemoryBytes.
	MaxTableEntries int
	// ThreadCount bounds the flushes and merges that Maintain advances at once when it is behind. Below 2, it starts no goroutine.
	ThreadCount int
	// Archive is nil without an archive.
	Archive ObjectReader
}

// Index maps the request IDs of a prefix of the committed log to their offsets.
type Index struct {
	directory         directory
	hash              HashFunction
	key               Key
	maxTableEntries   int
	threadCount       int
	tableBudgetBytes  int64
	filterBudgetBytes int64

	// insertMutex excludes Insert while the index is emptied. It is locked before mutex.
	insertMutex       sync.Mutex
	batchEntries      []entry
	batchBounds       []bound
	nextTableCapacity int

	// mutex is never held during I/O. Lookups read-lock it while they access the memory of
	// tables and filters, which is unmapped only after removal under the write lock.
	mutex sync.RWMutex
	// tables is ordered oldest first. Invariant: all but the last are sealed.
	tables []*table
	// runs is ordered smallest first. Only Maintain writes it.
	runs []*run
	// archived holds the request IDs that runs no longer do. Only Maintain writes it.
	archived archivedTier
	damage   error
	// generation counts how often the index was emptied.
	generation uint64

	// logPosition is the last inserted batch. It is stored after that batch's entries.
	logPosition atomic.Pointer[event.LogPosition]
	// isVerified is false until the log has shown the batch that the manifest names.
	isVerified atomic.Bool
	// isLogPositionFlushDue is set by a SealTable that found no table to seal.
	isLogPositionFlushDue atomic.Bool
	isLoadingFilters      atomic.Bool

	archive ObjectReader
	// start is the argument of SetStart, and target those of SetArchivedIndex or nil.
	start  atomic.Pointer[event.LogPosition]
	target atomic.Pointer[archiveTarget]
	// isAdoptionDue is set when those, or the summaries on the disk, have changed.
	isAdoptionDue atomic.Bool
	// archivedDamage, unless nil, is the latest damage that a read of the archive has found.
	archivedDamage atomic.Pointer[ArchivedDamageError]

	recentDigests    *recentDigests
	batchDirectories directoryCache
	lookupFiles      filePool
	maintenance      maintenanceState
	reads            readMeter
	sequenceEnds     sequenceEnds
}

// Open reads the manifest and checks the sizes of the runs that it names. It reads no run, so its duration
// does not depend on the entry count. Damage is not an error here: Maintain reports it.
func Open(config Config) (*Index, error) {
	if config.MemoryBytes < 0 {
		return nil, fmt.Errorf("request ID index memory is %d bytes; use a positive size", config.MemoryBytes)
	}
	if err := config.FS.MkdirAll(config.Directory); err != nil {
		return nil, fmt.Errorf("create the request ID index: %w", err)
	}
	memoryBytes := cmp.Or(config.MemoryBytes, DefaultMemoryBytes)
	tableBudgetBytes := min(memoryBytes/2, maxTableBudgetBytes)
	index := &Index{
		directory:         directory{fs: config.FS, path: config.Directory},
		hash:              config.Hash,
		threadCount:       config.ThreadCount,
		archive:           config.Archive,
		key:               config.Key,
		maxTableEntries:   cmp.Or(config.MaxTableEntries, getTableCapacity(min(tableBudgetBytes/4, maxTableBytes))),
		tableBudgetBytes:  tableBudgetBytes,
		filterBudgetBytes: memoryBytes - tableBudgetBytes,
		recentDigests:     newRecentDigests(config.DigestBytes),
		batchDirectories:  directoryCache{maxBytes: int(memoryBytes / directoryCacheShare)},
		maintenance:       maintenanceState{isCleanupDue: true},
	}
	index.logPosition.Store(&event.LogPosition{})
	index.start.Store(&event.LogPosition{})
	index.sequenceEnds.clearEntries()
	if err := index.loadManifest(); errors.Is(err, ErrDamaged) {
		index.damage = err
	} else if err != nil {
		index.Close()
		return nil, fmt.Errorf("open the request ID index: %w", err)
	}
	return index, nil
}

func (x *Index) loadManifest() error {
	stored, err := x.directory.readManifest()
	if errors.Is(err, fs.ErrNotExist) {
		x.isVerified.Store(true)
		return nil
	} else if err != nil {
		return err
	}
	for _, descriptor := range stored.runs {
		opened, err := x.directory.loadRun(descriptor)
		if err != nil {
			return err
		}
		x.runs = insertRun(x.runs, opened)
		x.maintenance.lastRunNumber = max(x.maintenance.lastRunNumber, descriptor.number)
	}
	if x.archived, err = x.openSummaries(stored.archived); err != nil {
		return err
	}
	x.key, x.maintenance.flushedLogPosition, x.maintenance.hasOffsetRanges = stored.key, stored.logPosition, stored.hasOffsetRanges
	x.logPosition.Store(&stored.logPosition)
	x.isLoadingFilters.Store(true)
	return nil
}

// IsLoadingFilters reports whether Maintain has yet to load the filters of the runs that Open
// found. Until then lookups are exact, but may read every run.
func (x *Index) IsLoadingFilters() bool { return x.isLoadingFilters.Load() }

// Close releases memory and files without flushing. It must not run during Maintain.
// Lookups may still run, and prove nothing afterwards.
func (x *Index) Close() {
	x.discardContents(fs.ErrClosed)
	x.recentDigests.free()
}

// LogPosition returns the last inserted batch, or the zero LogPosition while the index is damaged. After Open
// it may be ahead of the local log.
func (x *Index) LogPosition() event.LogPosition {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.damage != nil {
		return event.LogPosition{}
	}
	return *x.logPosition.Load()
}

// GetIndexedOffset returns the offset before which lookups see every append. It is 0 until
// the index has been verified against the log, and returns to 0 when damage is found.
func (x *Index) GetIndexedOffset() event.Offset {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.getIndexedOffsetLocked()
}

func (x *Index) getIndexedOffsetLocked() event.Offset {
	if x.damage != nil || !x.isVerified.Load() {
		return 0
	}
	return x.logPosition.Load().EndOffset
}

// markDamaged ignores a cause from an earlier generation, so that several lookups that read
// the same damaged page start one rebuild.
func (x *Index) markDamaged(generation uint64, cause error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.damage == nil && x.generation == generation {
		x.damage = cause
	}
}

// discardContents empties the index and sets its damage field.
func (x *Index) discardContents(damage error) {
	x.replaceContents(archivedTier{}, event.LogPosition{}, damage)
}

// replaceContents leaves only archived, which has every request ID through the committed batch at logPosition.
func (x *Index) replaceContents(archived archivedTier, logPosition event.LogPosition, damage error) {
	x.abortJobs()
	x.insertMutex.Lock()
	x.mutex.Lock()
	tables, runs := x.tables, slices.Concat(x.runs, excludeRuns(x.archived.listSummaries(), archived.listSummaries()))
	x.tables, x.runs, x.archived, x.damage = nil, nil, archived, damage
	x.generation++
	x.sequenceEnds.clearEntries()
	x.logPosition.Store(&logPosition)
	x.isVerified.Store(true)
	x.mutex.Unlock()
	x.insertMutex.Unlock()
	for _, discarded := range tables {
		discarded.memory.free()
	}
	for _, discarded := range runs {
		discarded.retire()
	}
	x.CloseIdleFiles()
}
