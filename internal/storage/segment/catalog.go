package segment

import (
	"slices"
	"sort"
	"sync"

	"github.com/quorlog/quorlog/internal/base/event"
)

// catalog is the state that readers share with the writer of a Log or Cache. The writer may read
// segments and lastIndex without the mutex, because only it changes them.
type catalog struct {
	directory
	segmentBytes int64
	// cacheClusterID is the ID that every header of a Cache must have. A Log needs no such
	// check, because the checksum chain ties each segment to its successor.
	cacheClusterID event.ClusterID

	mutex    sync.Mutex
	segments []descriptor
	// lastIndex indexes the last segment, and its end is the log position.
	lastIndex sparseIndex
	// cachedIndexes belong to sealed segments. The least recently used is first.
	cachedIndexes []cachedIndex
	// generation rises when stored records change, which invalidates the reads in progress.
	generation uint64
	damage     []Range
}

type cachedIndex struct {
	segment descriptor
	index   sparseIndex
}

// view is a reader's snapshot of one segment.
type view struct {
	descriptor
	readMode
	// end is the log position that the next segment follows, or the log position of the log. The segment is
	// responsible for all batches through it, even those of a missing file.
	end event.LogPosition
	// index has no entries until it is loaded.
	index      sparseIndex
	generation uint64
}

// LogPosition describes the last stored batch.
func (c *catalog) LogPosition() event.LogPosition {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastIndex.end.logPosition
}

func (c *catalog) getLastSegment() descriptor { return c.segments[len(c.segments)-1] }

// describeNextSegment names a new last segment that follows previous.
func (c *catalog) describeNextSegment(previous event.LogPosition) descriptor {
	if len(c.segments) == 0 {
		return descriptor{previous: previous}
	}
	return descriptor{previous: previous, sequence: c.getLastSegment().sequence + 1}
}

// findView returns the segment that is responsible for the target batch, without I/O.
func (c *catalog) findView(isReached target) (view, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := sort.Search(len(c.segments), func(i int) bool { return isReached(c.segments[i].previous) })
	if next == 0 || !isReached(c.lastIndex.end.logPosition) {
		return view{}, ErrNotStored
	}
	found := view{descriptor: c.segments[next-1], generation: c.generation}
	if next == len(c.segments) {
		found.end, found.index = c.lastIndex.end.logPosition, c.lastIndex
		return found, nil
	}
	found.end = c.segments[next].previous
	found.readMode = readMode{isSealed: true, isCold: next <= len(c.segments)-recentSegmentCount}
	if i := slices.IndexFunc(c.cachedIndexes, func(cached cachedIndex) bool { return cached.segment == found.descriptor }); i >= 0 {
		found.index = c.cachedIndexes[i].index
		c.cacheIndex(found.descriptor, found.index)
	}
	return found, nil
}

// openView is findView with the file opened and the index loaded.
func (c *catalog) openView(isReached target) (view, *fileReader, error) {
	found, err := c.findView(isReached)
	if err != nil {
		return view{}, nil, err
	}
	reader, err := c.openReader(found.descriptor, found.readMode)
	if err != nil || found.index.entries != nil {
		return found, reader, err
	}
	loaded, err := c.loadIndex(reader, found.descriptor, found.end)
	if err != nil {
		reader.close()
		return view{}, nil, err
	}
	found.index = loaded.index
	c.recordDamage(found.generation, loaded.gaps...)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if found.generation == c.generation {
		c.cacheIndex(found.descriptor, found.index)
	}
	return found, reader, nil
}

// loadIndex reads or rebuilds the index of a sealed segment. Only the result's header, index
// and gaps are meaningful.
func (c *catalog) loadIndex(reader *fileReader, segment descriptor, end event.LogPosition) (summary, error) {
	fileHeader, err := reader.readHeader()
	if err != nil {
		return summary{}, err
	}
	if c.isCache() && (!fileHeader.isIntact || fileHeader.clusterID != c.cacheClusterID) {
		return summary{header: fileHeader, index: newSparseIndex(segment)}, nil
	}
	if index, isValid := c.readSavedIndex(segment, reader, end); isValid && fileHeader.isIntact {
		saved := summary{header: fileHeader, index: index}
		saved.checkEnd(segment, end)
		return saved, nil
	}
	rebuilt, err := summarizeSegment(reader, segment, maxIndex, getStrideBytes(c.segmentBytes))
	if err != nil {
		return summary{}, err
	}
	rebuilt.checkEnd(segment, end)
	if c.isCache() || rebuilt.index.end.logPosition == end {
		c.saveIndex(segment, rebuilt.index)
	} else {
		// Nothing ties the file to its successor, so it may be an old version whose last batches
		// were truncated later. Only those that it proves committed can be served.
		rebuilt.addGap(Range{First: min(max(rebuilt.commitIndex, segment.previous.Index)+1, end.Index), Last: end.Index})
	}
	return rebuilt, nil
}

// cacheIndex makes index the most recently used. The caller holds the mutex.
func (c *catalog) cacheIndex(segment descriptor, index sparseIndex) {
	c.cachedIndexes = slices.DeleteFunc(c.cachedIndexes, func(cached cachedIndex) bool { return cached.segment == segment })
	if len(c.cachedIndexes) == maxCachedIndexes {
		c.cachedIndexes = slices.Delete(c.cachedIndexes, 0, 1)
	}
	c.cachedIndexes = append(c.cachedIndexes, cachedIndex{segment: segment, index: index})
}

// invalidateReads makes the reads in progress start again. The caller holds the mutex.
func (c *catalog) invalidateReads() {
	c.generation++
	c.cachedIndexes = nil
}

// recordDamage adds the gaps that a reader found and returns all known damage. If the records
// changed since generation, the gaps may be an effect of that change, and isCurrent is false.
// In a Cache, gaps are holes and not damage.
func (c *catalog) recordDamage(generation uint64, gaps ...Range) (damage []Range, isCurrent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if generation != c.generation {
		return nil, false
	}
	for _, gap := range gaps {
		if !gap.isEmpty() && !c.isCache() {
			c.damage = addRange(c.damage, gap)
		}
	}
	return c.damage, true
}

// publishRecords shows readers what was written to the last segment, or to a new last segment.
func (c *catalog) publishRecords(segment descriptor, index sparseIndex) {
	isNew := len(c.segments) == 0 || segment != c.getLastSegment()
	if isNew && len(c.segments) > 0 {
		c.saveIndex(c.getLastSegment(), c.lastIndex)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isNew {
		c.segments = append(c.segments, segment)
	}
	c.lastIndex = index
}
