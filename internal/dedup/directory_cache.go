package dedup

import (
	"slices"
	"sort"
	"sync"
	"unsafe"

	"github.com/quorlog/quorlog/internal/event"
)

const (
	// directoryCacheShare is the inverse of the part of Config.MemoryBytes that the cache adds.
	directoryCacheShare = 8
	// Lookups of the same 256 offsets wait for one another's read, instead of repeating it.
	readLockOffsetBits = 8
	readLockCount      = 1024
)

// directoryCache holds the directories of the batches that confirmed recent hits. Retries after
// an outage are neighbours in the log. If each read and scanned its whole batch, they would be
// answered more slowly than they arrive, time out, and be retried again.
type directoryCache struct {
	maxBytes  int
	readLocks [readLockCount]sync.Mutex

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
	contentHash    event.ContentHash
	relativeOffset uint32
	// requestIDEnd is a position in requestIDs. The ID starts where the previous one ends.
	requestIDEnd uint32
}

// findEntry returns the append that starts at offset, if one does.
func (c *directoryCache) findEntry(offset event.Offset, readBatch BatchReader) (stored event.DirectoryEntry, exists bool, err error) {
	found := c.findDirectory(offset)
	if found == nil {
		if found, err = c.readDirectory(offset, readBatch); err != nil {
			return event.DirectoryEntry{}, false, err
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

func (c *directoryCache) readDirectory(offset event.Offset, readBatch BatchReader) (*batchDirectory, error) {
	readLock := &c.readLocks[offset>>readLockOffsetBits%readLockCount]
	readLock.Lock()
	defer readLock.Unlock()
	if found := c.findDirectory(offset); found != nil {
		return found, nil
	}
	batch, err := readBatch(offset)
	if err != nil {
		return nil, err
	}
	added := newBatchDirectory(batch)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The checksum makes eviction random, which keeps a part of a retry cycle that exceeds the cache.
	for len(c.directories) > 0 && c.byteCount+added.countBytes() > c.maxBytes {
		position := int(uint64(batch.Checksum()) % uint64(len(c.directories)))
		c.byteCount -= c.directories[position].countBytes()
		c.directories = slices.Delete(c.directories, position, position+1)
	}
	if position, exists := c.searchLocked(offset); !exists {
		c.directories, c.byteCount = slices.Insert(c.directories, position, added), c.byteCount+added.countBytes()
	}
	return added, nil
}

func newBatchDirectory(batch event.Batch) *batchDirectory {
	d := &batchDirectory{firstOffset: batch.FirstOffset(), endOffset: batch.EndOffset()}
	for stored := range batch.Directory() {
		d.requestIDs = append(d.requestIDs, stored.RequestID...)
		d.appends = append(d.appends, cachedAppend{
			contentHash: stored.ContentHash, relativeOffset: uint32(stored.Offset - d.firstOffset), requestIDEnd: uint32(len(d.requestIDs)),
		})
	}
	return d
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

func (d *batchDirectory) findEntry(offset event.Offset) (event.DirectoryEntry, bool) {
	index := sort.Search(len(d.appends), func(i int) bool { return d.getOffset(i) >= offset })
	if index == len(d.appends) || d.getOffset(index) != offset {
		return event.DirectoryEntry{}, false
	}
	var requestIDStart uint32
	if index > 0 {
		requestIDStart = d.appends[index-1].requestIDEnd
	}
	return event.DirectoryEntry{
		RequestID: d.requestIDs[requestIDStart:d.appends[index].requestIDEnd], Offset: offset,
		EventCount: int(d.getOffset(index+1) - offset), ContentHash: d.appends[index].contentHash,
	}, true
}
