package dedup

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/quorlog/quorlog/internal/base/event"
)

// directoryCache holds the directories of the batches that confirmed recent hits. Retries after
// an outage are neighbours in the log. If each read and scanned its whole batch, they would be
// answered more slowly than they arrive, time out, and be retried again.
type directoryCache struct {
	maxBytes   int
	offerCount atomic.Uint64

	mutex sync.RWMutex
	// directories is ordered by offset.
	directories []*batchDirectory
	byteCount   int
}

// batchDirectory is immutable, and does not keep the batch's events in memory.
type batchDirectory struct {
	firstOffset, endOffset event.Offset
	appends                []cachedAppend
	requestIDs             []byte
}

type cachedAppend struct {
	contentDigest  ContentDigest
	relativeOffset uint32
	// requestIDEnd is a position in requestIDs. The ID starts where the previous one ends.
	requestIDEnd uint32
}

// cachedEntry is an append of a batchDirectory.
type cachedEntry struct {
	requestID []byte
	original  Original
}

// findEntry returns the append that starts at offset, if one does.
func (c *directoryCache) findEntry(offset event.Offset, readBatch BatchReader) (stored cachedEntry, exists bool, err error) {
	found := c.findDirectory(offset)
	if found == nil {
		batch, err := readBatch(offset)
		if err == nil {
			found, err = c.addDirectory(batch)
		}
		if err != nil {
			return cachedEntry{}, false, err
		}
	}
	stored, exists = found.findEntry(offset)
	return stored, exists, nil
}

func (c *directoryCache) searchLocked(offset event.Offset) (position int, exists bool) {
	position = sort.Search(len(c.directories), func(i int) bool { return c.directories[i].endOffset > offset })
	return position, position < len(c.directories) && c.directories[position].firstOffset <= offset
}

func (c *directoryCache) findDirectory(offset event.Offset) *batchDirectory {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if position, exists := c.searchLocked(offset); exists {
		return c.directories[position]
	}
	return nil
}

// FindCached returns the append at offset if it has requestID and its batch's directory is in memory.
func (x *Index) FindCached(requestID string, offset event.Offset) (original Original, exists bool) {
	if found := x.batchDirectories.findDirectory(offset); found != nil {
		if stored, exists := found.findEntry(offset); exists && string(stored.requestID) == requestID {
			return stored.original, true
		}
	}
	return Original{}, false
}

// OfferBatch may cache the directory of a committed batch that the caller has read for a lookup.
// That costs more than the read, and gains nothing for resends in random order that exceed the
// cache. A cache that is half full therefore takes one batch in admissionInterval; resends of neighbours
// offer the same batch again and again.
func (x *Index) OfferBatch(batch event.Batch) {
	cache := &x.batchDirectories
	cache.mutex.RLock()
	_, isCached := cache.searchLocked(batch.FirstOffset())
	isHalfFull := cache.byteCount > cache.maxBytes/2
	cache.mutex.RUnlock()
	if !isCached && (!isHalfFull || cache.offerCount.Add(1)%admissionInterval == 0) {
		_, _ = cache.addDirectory(batch) // The caller's own use of batch reports the error.
	}
}

func (c *directoryCache) addDirectory(batch event.Batch) (*batchDirectory, error) {
	added, err := newBatchDirectory(batch)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The checksum makes eviction random, which keeps a part of a retry cycle that exceeds the cache.
	for len(c.directories) > 0 && c.byteCount+added.countBytes() > c.maxBytes {
		position := int(uint64(batch.Checksum()) % uint64(len(c.directories)))
		c.byteCount -= c.directories[position].countBytes()
		c.directories = slices.Delete(c.directories, position, position+1)
	}
	if position, exists := c.searchLocked(added.firstOffset); !exists {
		c.directories, c.byteCount = slices.Insert(c.directories, position, added), c.byteCount+added.countBytes()
	}
	return added, nil
}

func newBatchDirectory(batch event.Batch) (*batchDirectory, error) {
	d := &batchDirectory{firstOffset: batch.FirstOffset(), endOffset: batch.EndOffset()}
	err := VisitPayloads(batch, func(stored event.DirectoryEntry, payload []byte) {
		d.requestIDs = append(d.requestIDs, stored.RequestID...)
		d.appends = append(d.appends, cachedAppend{
			contentDigest: ComputeDigest(payload), relativeOffset: uint32(stored.Offset - d.firstOffset), requestIDEnd: uint32(len(d.requestIDs)),
		})
	})
	return d, err
}

func (d *batchDirectory) countBytes() int {
	return int(unsafe.Sizeof(*d)) + cap(d.requestIDs) + cap(d.appends)*int(unsafe.Sizeof(cachedAppend{}))
}

// getOffset returns where the append at index starts, or endOffset past the last.
func (d *batchDirectory) getOffset(index int) event.Offset {
	if index == len(d.appends) {
		return d.endOffset
	}
	return d.firstOffset + event.Offset(d.appends[index].relativeOffset)
}

func (d *batchDirectory) findEntry(offset event.Offset) (cachedEntry, bool) {
	index := sort.Search(len(d.appends), func(i int) bool { return d.getOffset(i) >= offset })
	if index == len(d.appends) || d.getOffset(index) != offset {
		return cachedEntry{}, false
	}
	var requestIDStart uint32
	if index > 0 {
		requestIDStart = d.appends[index-1].requestIDEnd
	}
	return cachedEntry{
		requestID: d.requestIDs[requestIDStart:d.appends[index].requestIDEnd],
		original:  Original{Offset: offset, EventCount: int(d.getOffset(index+1) - offset), ContentDigest: d.appends[index].contentDigest},
	}, true
}
