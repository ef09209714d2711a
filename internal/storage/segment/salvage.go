package segment

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// IsLogSegment reports whether name is that of a Log's segment file.
func IsLogSegment(name string) bool { return strings.HasSuffix(name, logSuffix) }

// LogFile is one segment file of a Log.
type LogFile struct {
	Path string
	// Previous is the log position of the log before the segment.
	Previous event.LogPosition
}

// ListLogFiles returns the segment files in path, oldest first.
func ListLogFiles(fileSystem vfs.FS, path string) (files []LogFile, _ error) {
	names, err := fileSystem.List(path)
	if err != nil {
		return nil, err
	}
	logDirectory := directory{fileSystem: fileSystem, path: path, suffix: logSuffix}
	segments, err := logDirectory.parseNames(names)
	for _, segment := range segments {
		files = append(files, LogFile{Path: logDirectory.getSegmentPath(segment), Previous: segment.previous})
	}
	return files, err
}

// Salvager reads whatever is intact in the log of a stopped voter or the cache of a stopped follower, and writes nothing.
type Salvager struct {
	// ClusterID is zero if no segment header has one.
	ClusterID event.ClusterID
	// Last describes the last intact batch, or else the position at which the last segment starts.
	Last event.LogPosition
	// CommitIndex is the base, or a later index that a batch reports as committed.
	CommitIndex event.Index
	// SyncedIndex is an index through which the log once was durable. A missing batch above it may be a torn write.
	SyncedIndex event.Index
	// DamagedTailBytes follow the record of Last, and are unreadable or fail verification. They are
	// a torn write or batches that may have been acknowledged, and nothing in the file shows which.
	DamagedTailBytes int64
	// IsTruncated is true if the last segment's file ends within a record.
	IsTruncated bool
	// IsCache is true for a follower's Cache.
	IsCache bool
	// BaseIndex precedes the first batch of the log.
	BaseIndex event.Index

	directory directory
	segments  []descriptor
	// The log ends before endIndex.
	endIndex event.Index
}

// NewSalvager reads the end of the log in path. base and truncateFrom are as in LogConfig.
func NewSalvager(fileSystem vfs.FS, path string, base event.LogPosition, truncateFrom event.Index) (*Salvager, error) {
	s := &Salvager{
		Last: base, CommitIndex: base.Index, SyncedIndex: base.Index,
		directory: directory{fileSystem: fileSystem, path: path, suffix: logSuffix}, BaseIndex: base.Index, endIndex: cmp.Or(truncateFrom, maxIndex),
	}
	names, err := fileSystem.List(path)
	if err == nil {
		s.segments, err = s.directory.parseNames(names)
	}
	if err != nil {
		return nil, err
	}
	s.segments = s.segments[:countSegmentsBefore(s.segments, s.endIndex)]
	s.segments = s.segments[countSegmentsThrough(s.segments, base):]
	for i := len(s.segments) - 1; i >= 0; i-- {
		if err := s.inspectSegment(s.segments[i], i == len(s.segments)-1 && truncateFrom == 0); err != nil {
			return nil, fmt.Errorf("read %s: %w", s.directory.getSegmentPath(s.segments[i]), err)
		}
		if s.CommitIndex > base.Index {
			break
		}
	}
	return s, nil
}

// NewCacheSalvager reads the end of the Cache in path. A cache has only committed batches, and its damage is a hole.
func NewCacheSalvager(fileSystem vfs.FS, path string) (*Salvager, error) {
	s := &Salvager{IsCache: true, directory: directory{fileSystem: fileSystem, path: path, suffix: cacheSuffix}, endIndex: maxIndex}
	names, err := fileSystem.List(path)
	if err == nil {
		s.segments, err = s.directory.parseNames(names)
	}
	for i := len(s.segments) - 1; i >= 0 && err == nil && s.ClusterID.IsZero(); i-- {
		err = s.inspectSegment(s.segments[i], false)
	}
	if err != nil {
		return nil, fmt.Errorf("read the cache in %s: %w", path, err)
	}
	s.CommitIndex, s.SyncedIndex = s.Last.Index, s.Last.Index
	return s, nil
}

func (s *Salvager) inspectSegment(segment descriptor, hasTail bool) error {
	reader, err := s.directory.openReader(segment, readMode{isSealed: true, isCold: true})
	if err != nil {
		return err
	}
	defer reader.close()
	result, err := summarizeSegment(reader, segment, s.endIndex, maxStrideBytes)
	if end := result.index.end.logPosition; end.Index > s.Last.Index {
		s.Last = end
	}
	s.ClusterID, s.CommitIndex = cmp.Or(s.ClusterID, result.header.clusterID), max(s.CommitIndex, result.commitIndex)
	s.SyncedIndex = max(s.SyncedIndex, result.syncedIndex, segment.getFirstIndex())
	if err == nil && hasTail {
		s.DamagedTailBytes, err = reader.countUsedBytes(result.index.end.position)
	}
	if err == nil && hasTail {
		s.IsTruncated, err = reader.endsWithinRecord(result.index.end.position)
	}
	return err
}

// ReplaceDamagedBatch deducts batch, which another copy has, from DamagedTailBytes if it follows Last.
func (s *Salvager) ReplaceDamagedBatch(batch event.Batch) {
	if batch.Index() > s.Last.Index {
		s.DamagedTailBytes = max(s.DamagedTailBytes-getRecordBytes(batch), 0)
	}
}

// ListBatches yields the intact batches in ascending order, with gaps where the log is damaged.
func (s *Salvager) ListBatches() iter.Seq2[event.Batch, error] {
	return func(yield func(event.Batch, error) bool) {
		lastIndex, isRunning := s.BaseIndex, true
		for i := 0; i < len(s.segments) && isRunning; i++ {
			err := s.scanSegment(s.segments[i], func(batch event.Batch) bool {
				if batch.Index() > lastIndex && batch.Index() < s.endIndex {
					lastIndex, isRunning = batch.Index(), yield(batch, nil)
				}
				return isRunning
			})
			if err != nil {
				yield(nil, fmt.Errorf("read %s: %w", s.directory.getSegmentPath(s.segments[i]), err))
				return
			}
		}
	}
}

func (s *Salvager) scanSegment(segment descriptor, visit func(event.Batch) bool) error {
	reader, err := s.directory.openReader(segment, readMode{isSealed: true, isCold: true})
	if err != nil {
		return err
	}
	defer reader.close()
	for records := newFileScanner(reader); ; {
		current, err := records.readRecord()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil || !visit(current.batch) {
			return err
		}
	}
}
