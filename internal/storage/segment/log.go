package segment

import (
	"cmp"
	"fmt"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// LogConfig holds the arguments of OpenLog.
type LogConfig struct {
	FS        vfs.FS
	Directory string
	// SegmentBytes is the size of new segments, or 0 for DefaultSegmentBytes.
	SegmentBytes int64
	// Salt marks the records of new segments. Producers must not be able to guess it.
	Salt uint64
	// DurableIndex is an index that the caller knows to have been synced, or 0. Bad bytes
	// at or below it are damage and not a torn write.
	DurableIndex event.Index
	// TruncateFrom is the argument of a Truncate that a crash may have interrupted, or 0.
	TruncateFrom event.Index
	// Base is a committed log position through which the log needs no batch, or zero. A stored batch at
	// its index is in its history.
	Base event.LogPosition
}

// Log is a voter's durable sequence of batches, from the index after Base.
//
// Append, FindLogPosition, Truncate, Repair, SetClusterID and Close must not overlap. An error from them that
// matches syscall.ENOSPC can be retried. After one that matches vfs.ErrWriteFailed, the caller
// must write no more.
type Log struct {
	catalog
	writer         recordWriter
	newSegmentSalt uint64
	uncommitted    uncommittedBoundaries

	// needsTrim is true while the files may hold bytes beyond the log position.
	needsTrim bool
	// discardedSegments lie beyond the log position and await removal.
	discardedSegments []descriptor
	// wasLastSealed is true if the last segment once had a successor, and so may be shared.
	wasLastSealed bool

	// spools holds the unfinished repairs by the first index of their range. Only the writer
	// changes it, under the mutex.
	spools map[event.Index]spool
	// repairSpans are the ranges within which all damage must be replaced by one repair. Their intact
	// batches stay readable, because the repairs of other members may need them. The mutex guards it.
	repairSpans []Range
	// scrubbedIndex is the last batch that the current pass of ScrubNext has covered.
	// scrubEndIndex is the log position when the pass began, so that it ends however fast the log grows.
	scrubbedIndex, scrubEndIndex event.Index
	// openFailures has the errors of ListOpenFailures by their segment's last index. The mutex guards it.
	openFailures map[event.Index]error
}

// OpenLog opens or creates a log. It changes no segment: whatever lies beyond the recovered log position
// stays on the disk until Append, Truncate or DiscardLostBatches. The caller holds the directory's lock.
func OpenLog(config LogConfig) (*Log, Recovery, error) {
	segmentBytes := cmp.Or(config.SegmentBytes, DefaultSegmentBytes)
	log := &Log{
		catalog: catalog{
			directory:    directory{fileSystem: config.FS, path: config.Directory, suffix: logSuffix, hasReadError: new(atomic.Bool)},
			segmentBytes: segmentBytes,
		},
		writer:         recordWriter{strideBytes: getStrideBytes(segmentBytes)},
		newSegmentSalt: config.Salt,
		needsTrim:      true,
		spools:         map[event.Index]spool{},
		openFailures:   map[event.Index]error{},
	}
	recovery, err := log.recoverLog(config)
	if err != nil {
		return nil, Recovery{}, fmt.Errorf("open the log in %s: %w", config.Directory, err)
	}
	return log, recovery, nil
}

// HasReadError reports whether a block has failed to read since OpenLog began. Damage and
// Recovery.HasLostBatches may then describe bytes that are intact.
func (l *Log) HasReadError() bool { return l.hasReadError.Load() }

// SetClusterID sets the ID for new segments. It fails if the log holds batches of another
// cluster. The zero ID changes nothing.
func (l *Log) SetClusterID(clusterID event.ClusterID) error {
	storedID := l.writer.clusterID
	if clusterID.IsZero() || clusterID == storedID {
		return nil
	}
	if !storedID.IsZero() && len(l.segments)+len(l.discardedSegments) > 0 {
		return fmt.Errorf("the log in %s belongs to cluster %v, not to cluster %v; check --voters, or use an empty --data-dir",
			l.path, storedID, clusterID)
	}
	l.writer.clusterID = clusterID
	return nil
}

// Close releases the writer's descriptor. It writes nothing.
func (l *Log) Close() { l.writer.closeFile() }
