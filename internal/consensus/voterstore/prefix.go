package voterstore

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

func (s *Store) readIndexCheckpoint() dedup.Checkpoint {
	index, _ := dedup.ReadCheckpoint(s.config.FS, s.getPath(dedup.DirectoryName)) // An unreadable index covers nothing.
	return index
}

// FindIndexedPrefix returns the last batch that the durable request ID index will not read again.
func (s *Store) FindIndexedPrefix() event.Index {
	return max(s.readIndexCheckpoint().LogPosition.Index, 1) - 1
}

// MeasureIndexBytes returns the size of the durable request ID index, or 0 if it ends before the first segment.
func (s *Store) MeasureIndexBytes() (byteCount int64) {
	base := s.log.Base()
	index := s.readIndexCheckpoint()
	if index.LogPosition.EndOffset < base.EndOffset {
		return 0
	}
	for _, run := range index.Runs {
		byteCount += run.Size
	}
	return byteCount
}

// FindRemovablePrefix returns the last batch, up to limit, that need not stay for the request ID index.
// Batches stay until the durable index covers them, so that a restart does not depend on the archive.
// Low disk space overrides that during a rebuild, which can read the archive, and cannot advance without space.
func (s *Store) FindRemovablePrefix(limit event.Index) event.Index {
	indexedIndex := s.FindIndexedPrefix()
	minFreeBytes := s.config.SegmentBytes
	// An index that needs the archive anyway may do so for hours. The log then gets half of the space that it could use.
	if indexedIndex < s.log.Base().Index {
		minFreeBytes = max(int64(len(s.log.ListSegmentBases()))*s.config.SegmentBytes, s.GetReservedBytes()+s.config.SegmentBytes)
	} else if s.measureSealedBytesAfter(indexedIndex) <= s.GetReservedBytes() {
		// An intact index lags by one memory table, which covers at most the size of the reserve. So few segments have not filled the disk.
		return min(limit, indexedIndex)
	}
	if freeBytes, err := s.config.FS.GetFreeBytes(s.config.DataDirectory); err == nil && freeBytes < minFreeBytes {
		return limit
	}
	return min(limit, indexedIndex)
}

// measureSealedBytesAfter returns the nominal size of the sealed segments whose batches all follow index.
func (s *Store) measureSealedBytesAfter(index event.Index) int64 {
	bases := slices.DeleteFunc(slices.Clone(s.log.ListSegmentBases()), func(base event.LogPosition) bool { return base.Index < index })
	return int64(max(len(bases)-1, 0)) * s.config.SegmentBytes
}

// RemovePrefix deletes the sealed segments that end at or before FindRemovablePrefix(limit).
// The stored batches through limit must be committed and archived. Its errors are those of Repair.
func (s *Store) RemovePrefix(limit event.Index) error {
	return s.removeSegmentsThrough(s.FindRemovablePrefix(limit))
}

func (s *Store) removeSegmentsThrough(limit event.Index) error {
	removeFiles := func() error { return nil }
	err := s.runRepair(func() error {
		base := s.log.Base()
		for _, candidate := range s.log.ListSegmentBases() {
			if candidate.Index <= limit {
				base = candidate
			}
		}
		if base == s.log.Base() {
			return nil
		}
		if record := s.state.current; base.Index > record.logBase.Index {
			record.logBase = base
			if err := s.state.write(record); err != nil {
				return err
			}
		}
		removeFiles = s.log.DetachPrefix(base)
		return nil
	})
	if err != nil {
		return err
	}
	return removeFiles()
}
