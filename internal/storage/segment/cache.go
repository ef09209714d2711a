package segment

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// CacheDirectoryName is the subdirectory of a follower's data directory that holds its Cache.
const CacheDirectoryName = "cache"

// ErrForeignCache is the error of OpenCache for a cache with another cluster ID.
var ErrForeignCache = errors.New("the cache belongs to another cluster")

// Cache holds committed batches for a follower, within a size limit. It may have holes, never
// syncs, and treats damage as a hole: its reads return ErrNotStored and never ErrDamaged.
//
// Append and Close must not overlap.
type Cache struct {
	catalog
	writer   recordWriter
	maxBytes int64
	// segmentSizes parallels segments, and usedBytes is its sum.
	segmentSizes []int64
	usedBytes    int64
	// writebackPhase shifts the writeback steps, because all followers receive the same bytes at
	// the same time. writebackPosition is the end of the last step in the open segment.
	writebackPhase, writebackPosition int64
}

// OpenCache opens or creates a cache whose segments take at most maxBytes; their sparse indexes
// add about 0.1%. The caller holds the directory's lock.
func OpenCache(fileSystem vfs.FS, path string, clusterID event.ClusterID, maxBytes int64) (*Cache, error) {
	if maxBytes <= 0 {
		return nil, fmt.Errorf("cache size is %d bytes; use a positive size", maxBytes)
	}
	segmentBytes := min(maxBytes/minCacheSegmentCount, DefaultSegmentBytes)
	pathHash := xxh3.HashString(path)
	cache := &Cache{
		catalog: catalog{
			directory:      directory{fileSystem: fileSystem, path: path, suffix: cacheSuffix},
			segmentBytes:   segmentBytes,
			cacheClusterID: clusterID,
		},
		writer:         recordWriter{clusterID: clusterID, strideBytes: getStrideBytes(segmentBytes)},
		maxBytes:       maxBytes,
		writebackPhase: int64(pathHash%(writebackStepBytes/vfs.BlockBytes)) * vfs.BlockBytes,
	}
	if err := cache.loadSegments(); err != nil {
		return nil, fmt.Errorf("open the cache in %s: %w", path, err)
	}
	return cache, nil
}

// RemoveCache durably removes the segments of a cache that is not open for writing. The last one
// is removed last, so the remainder of an interrupted call is still recognized by its log position.
func RemoveCache(fileSystem vfs.FS, path string) error {
	cacheDirectory := directory{fileSystem: fileSystem, path: path, suffix: cacheSuffix}
	segments, err := cacheDirectory.prepareDirectory()
	if err != nil {
		return err
	}
	for _, segment := range segments {
		if err := cacheDirectory.removeSegment(segment); err != nil {
			return err
		}
	}
	return errors.Join(fileSystem.SyncDirectory(filepath.Join(path, indexDirectoryName)), fileSystem.SyncDirectory(path))
}

func (c *Cache) loadSegments() (err error) {
	if c.segments, err = c.prepareDirectory(); err != nil {
		return err
	}
	if err := c.removeDuplicateSegments(); err != nil {
		return err
	}
	for len(c.segments) > 0 && c.lastIndex.isEmpty() {
		if err := c.loadLastSegment(); err != nil {
			return err
		}
	}
	for _, segment := range c.segments {
		reader, err := c.openReader(segment, readMode{})
		if err != nil {
			return err
		}
		reader.close()
		c.segmentSizes, c.usedBytes = append(c.segmentSizes, reader.size), c.usedBytes+reader.size
	}
	return c.evictSegments(0)
}

// removeDuplicateSegments keeps one segment for each first index. A Cache never syncs, so a power
// loss can restore a removed file beside its replacement. Both hold only committed batches.
func (c *Cache) removeDuplicateSegments() error {
	for i := len(c.segments) - 1; i > 0; i-- {
		if c.segments[i].getFirstIndex() == c.segments[i-1].getFirstIndex() {
			if err := c.removeSegment(c.segments[i]); err != nil {
				return err
			}
			c.segments = slices.Delete(c.segments, i, i+1)
		}
	}
	return nil
}

// loadLastSegment takes the log position from the last segment, or removes it if it has no intact batch.
func (c *Cache) loadLastSegment() error {
	segment := c.getLastSegment()
	reader, err := c.openReader(segment, readMode{isSealed: true})
	if err != nil {
		return err
	}
	defer reader.close()
	loaded, err := c.loadIndex(reader, segment, event.LogPosition{Index: maxIndex})
	switch {
	case err != nil:
		return err
	case loaded.header.isIntact && loaded.header.clusterID != c.cacheClusterID:
		return fmt.Errorf("%w: it has the ID %v, expected %v", ErrForeignCache, loaded.header.clusterID, c.cacheClusterID)
	case loaded.index.isEmpty():
		c.segments = c.segments[:len(c.segments)-1]
		return c.removeSegment(segment)
	}
	c.lastIndex = loaded.index
	return nil
}

// Append stores consecutive committed batches, evicting the oldest as needed. It skips batches
// at or below the log position and any that exceeds the whole cache, and leaves a hole if the first is
// beyond the next index. After an error the cache stays usable.
func (c *Cache) Append(batches []event.Batch) error {
	for len(batches) > 0 && batches[0].Index() <= c.lastIndex.end.logPosition.Index {
		batches = batches[1:]
	}
	if len(batches) == 0 {
		return nil
	}
	if err := CheckContinuity(c.getLogPositionBefore(batches[0]), batches); err != nil {
		return err
	}
	for len(batches) > 0 {
		var err error
		if batches, err = c.appendToSegment(batches); err != nil {
			c.writer.closeFile()
			return err
		}
	}
	return nil
}

// getLogPositionBefore returns the log position that batch follows. After a hole its term and timestamp are
// upper bounds, so a read by time never selects a batch whose predecessor might also qualify.
func (c *Cache) getLogPositionBefore(batch event.Batch) event.LogPosition {
	if logPosition := c.lastIndex.end.logPosition; batch.Index() == logPosition.Index+1 {
		return logPosition
	}
	return event.LogPosition{
		Index:     batch.Index() - 1,
		Term:      batch.Term(),
		Checksum:  batch.PreviousChecksum(),
		EndOffset: batch.FirstOffset(),
		Timestamp: batch.Timestamp(),
	}
}

// appendToSegment writes the batches that fit in the open segment or in a new one, and returns the rest.
func (c *Cache) appendToSegment(batches []event.Batch) (remaining []event.Batch, err error) {
	previous := c.getLogPositionBefore(batches[0])
	if c.writer.file != nil && (previous != c.lastIndex.end.logPosition || !hasRoomFor(batches[0], c.lastIndex.end.position, c.segmentBytes)) {
		if err := c.sealSegment(); err != nil {
			return nil, err
		}
	}
	if c.writer.file == nil {
		return c.startSegment(c.describeNextSegment(previous), batches)
	}
	fitting, remaining := splitFitting(batches, c.lastIndex.end.position, c.segmentBytes)
	index, err := c.writer.writeRecords(c.lastIndex, fitting, maxIndex)
	// A failed write may have extended the file too.
	c.usedBytes += index.end.position - c.lastIndex.end.position
	c.segmentSizes[len(c.segmentSizes)-1] = index.end.position
	if err != nil {
		return nil, err
	}
	c.publishRecords(c.getLastSegment(), index)
	return remaining, c.advanceWriteback()
}

func (c *Cache) startSegment(segment descriptor, batches []event.Batch) (remaining []event.Batch, err error) {
	reservedBytes := max(c.segmentBytes, headerBytes+getRecordBytes(batches[0]))
	if reservedBytes > c.maxBytes {
		return batches[1:], nil
	}
	if err := c.evictSegments(reservedBytes); err != nil {
		return nil, err
	}
	if c.writer.file, err = c.fileSystem.Create(c.getSegmentPath(segment)); err != nil {
		return nil, err
	}
	fitting, remaining := splitFitting(batches, headerBytes, c.segmentBytes)
	index, err := c.writer.writeRecords(newSparseIndex(segment), fitting, maxIndex)
	if err != nil {
		return nil, errors.Join(err, c.removeSegment(segment))
	}
	c.segmentSizes, c.usedBytes = append(c.segmentSizes, index.end.position), c.usedBytes+index.end.position
	c.writebackPosition = 0
	c.publishRecords(segment, index)
	return remaining, c.advanceWriteback()
}

// evictSegments removes the oldest segments until reservedBytes are free.
func (c *Cache) evictSegments(reservedBytes int64) error {
	for len(c.segments) > 0 && c.usedBytes+reservedBytes > c.maxBytes {
		if err := c.removeFirstSegment(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cache) removeFirstSegment() error {
	if err := c.removeSegment(c.segments[0]); err != nil {
		return err
	}
	c.usedBytes, c.segmentSizes = c.usedBytes-c.segmentSizes[0], c.segmentSizes[1:]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.segments = c.segments[1:]
	return nil
}

// advanceWriteback hands the completed steps of the open segment to the disk.
func (c *Cache) advanceWriteback() error {
	start, size := c.writebackPosition, c.lastIndex.end.position
	end := size - (size+c.writebackPhase)%writebackStepBytes
	if end <= start {
		return nil
	}
	c.writebackPosition = end
	return c.writer.file.StartWriteback(start, end-start)
}

func (c *Cache) sealSegment() error {
	defer c.writer.closeFile()
	return c.writer.file.StartWriteback(c.writebackPosition, c.lastIndex.end.position-c.writebackPosition)
}

// Close seals the open segment and saves its index, so that the next open need not scan it.
func (c *Cache) Close() error {
	if c.writer.file == nil {
		return nil
	}
	c.saveIndex(c.getLastSegment(), c.lastIndex)
	return c.sealSegment()
}

// RemovePrefix removes the segments that have no batch after last. It must not overlap Append.
func (c *Cache) RemovePrefix(last event.LogPosition) error {
	for len(c.segments) > 0 && c.segments[0].previous.Index < last.Index {
		// A hole may follow a segment, so only a read shows where it ends.
		if len(c.segments) == 1 || c.segments[1].previous.Index > last.Index {
			isReached := func(position event.LogPosition) bool { return position.Index > last.Index }
			if _, err := c.ReadInto(nil, isReached, last.Index+1, 1); !errors.Is(err, ErrNotStored) {
				return err
			}
		}
		if len(c.segments) == 1 {
			c.writer.closeFile()
		}
		if err := c.removeFirstSegment(); err != nil {
			return err
		}
	}
	return nil
}
