package vfs

import (
	"math/rand/v2"
	"slices"
)

// SectorBytes is the unit that a crash of Memory keeps or drops atomically.
const SectorBytes = 512

// fileContents is data followed by implicit zeros up to size, so preallocation takes no memory.
type fileContents struct {
	data []byte
	size int64
}

// fileChange writes data, which is immutable, at offset, or resizes the file to offset.
type fileChange struct {
	isResize bool
	offset   int64
	data     []byte
}

func (c fileChange) getEnd() int64 { return c.offset + int64(len(c.data)) }

func (c *fileContents) applyChange(change fileChange) {
	end := change.getEnd()
	if change.isResize {
		c.data, c.size = c.data[:min(end, int64(len(c.data)))], end
		return
	}
	if missingBytes := end - int64(len(c.data)); missingBytes > 0 {
		c.data = append(c.data, make([]byte, missingBytes)...)
	}
	copy(c.data[change.offset:], change.data)
	c.size = max(c.size, end)
}

func (c *fileContents) readAt(buffer []byte, offset int64) int {
	buffer = buffer[:max(0, min(int64(len(buffer)), c.size-offset))]
	copiedBytes := copy(buffer, c.data[min(offset, int64(len(c.data))):])
	clear(buffer[copiedBytes:])
	return len(buffer)
}

func (c *fileContents) clone() fileContents {
	return fileContents{data: slices.Clone(c.data), size: c.size}
}

// inode is a file of Memory.
//
// Invariant: cached is durable with unsyncedChanges applied, unless hasStaleCache.
type inode struct {
	cached, durable fileContents
	unsyncedChanges []fileChange
	hasStaleCache   bool
}

func (n *inode) recordChange(change fileChange) {
	n.cached.applyChange(change)
	n.unsyncedChanges = append(n.unsyncedChanges, change)
}

// syncChanges imitates Linux when isFailing: the written pages become clean without reaching
// the disk, so reads still return them and a later sync succeeds without writing them.
func (n *inode) syncChanges(isFailing bool) {
	for _, change := range n.unsyncedChanges {
		if isFailing && !change.isResize {
			n.hasStaleCache = true
			continue
		}
		n.durable.applyChange(change)
	}
	n.unsyncedChanges = nil
}

func (n *inode) reloadCache() {
	if !n.hasStaleCache {
		return
	}
	n.cached, n.hasStaleCache = n.durable.clone(), false
	for _, change := range n.unsyncedChanges {
		n.cached.applyChange(change)
	}
}

// losePower keeps each unsynced resize and written sector with probability keepRatio.
func (n *inode) losePower(random *rand.Rand, keepRatio float64) {
	for _, change := range n.unsyncedChanges {
		n.hasStaleCache = true
		if change.isResize && random.Float64() < keepRatio {
			n.durable.applyChange(change)
		}
		for offset, data := change.offset, change.data; len(data) > 0; {
			length := min(int64(len(data)), SectorBytes-offset%SectorBytes)
			if random.Float64() < keepRatio {
				n.durable.applyChange(fileChange{offset: offset, data: data[:length]})
			}
			offset, data = offset+length, data[length:]
		}
	}
	n.unsyncedChanges = nil
	n.reloadCache()
}

func (n *inode) clone() *inode {
	return &inode{
		cached:          n.cached.clone(),
		durable:         n.durable.clone(),
		unsyncedChanges: slices.Clone(n.unsyncedChanges),
		hasStaleCache:   n.hasStaleCache,
	}
}
