package sequencer

import (
	"github.com/quorlog/quorlog/internal/base/memory/capacity"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// orderedIDs maps the most recently ordered request IDs to their originals, in log order.
// It holds no pointers, so the garbage collector's work does not depend on its size.
//
// A link is an entry's position plus one. Each bucket is a list from newer to older entries, and
// ends at the first link to an evicted one, so eviction changes no bucket.
type orderedIDs struct {
	entries ring[orderedEntry]
	idBytes ring[byte]
	// buckets has a power-of-two length. Each has its first link, and above linkBits one bit for each
	// hash in its list, which spares most searches for a new request ID the cache miss of an entry.
	buckets []uint64
}

const (
	linkBits = 48
	linkMask = 1<<linkBits - 1
)

func getBucketBit(hash uint64) uint64 { return 1 << (linkBits + hash>>60) }

type orderedEntry struct {
	hash, olderLink uint64
	// idPosition and idLength locate the request ID in idBytes.
	idPosition uint64
	idLength   int
	original   dedup.Original
}

func newOrderedIDs() orderedIDs {
	return orderedIDs{buckets: make([]uint64, bucketsPerOrderedID)}
}

func (c *orderedIDs) getCount() int { return c.entries.getLength() }

func (c *orderedIDs) getBucket(hash uint64) *uint64 {
	return &c.buckets[hash&uint64(len(c.buckets)-1)]
}

func (c *orderedIDs) add(state *idState) {
	added, _ := c.entries.extend(1)
	added[0] = orderedEntry{hash: state.hash, idPosition: c.idBytes.end, idLength: len(state.requestID), original: state.original}
	first, second := c.idBytes.extend(len(state.requestID))
	copy(second, state.requestID[copy(first, state.requestID):])

	firstUnlinked := c.entries.end - 1
	if bucketsPerOrderedID*c.getCount() > len(c.buckets) {
		c.buckets, firstUnlinked = make([]uint64, 2*len(c.buckets)), c.entries.start
	}
	c.linkEntries(firstUnlinked)
}

func (c *orderedIDs) trimCapacity() {
	c.entries.trimCapacity()
	c.idBytes.trimCapacity()
	if usedCount := bucketsPerOrderedID * c.getCount(); capacity.IsExcessive[uint64](usedCount, len(c.buckets)) {
		c.buckets = make([]uint64, getPowerOfTwoAbove(usedCount))
		c.linkEntries(c.entries.start)
	}
}

func (c *orderedIDs) linkEntries(firstPosition uint64) {
	for position := firstPosition; position < c.entries.end; position++ {
		entry := c.entries.getElement(position)
		bucket := c.getBucket(entry.hash)
		if entry.olderLink = *bucket & linkMask; entry.olderLink <= c.entries.start {
			*bucket = 0
		}
		*bucket = *bucket&^linkMask | getBucketBit(entry.hash) | (position + 1)
	}
}

func (c *orderedIDs) find(requestID string, hash uint64) (original dedup.Original, exists bool) {
	bucket := *c.getBucket(hash)
	for link := bucket & linkMask; bucket&getBucketBit(hash) != 0 && link > c.entries.start; {
		entry := c.entries.getElement(link - 1)
		if entry.hash == hash && c.hasRequestID(entry, requestID) {
			return entry.original, true
		}
		link = entry.olderLink
	}
	return dedup.Original{}, false
}

func (c *orderedIDs) hasRequestID(entry *orderedEntry, requestID string) bool {
	isEqual := entry.idLength == len(requestID)
	for i := 0; isEqual && i < len(requestID); i++ {
		isEqual = *c.idBytes.getElement(entry.idPosition + uint64(i)) == requestID[i]
	}
	return isEqual
}

func (c *orderedIDs) getOldest() *orderedEntry { return c.entries.getElement(c.entries.start) }

func (c *orderedIDs) removeOldest() dedup.Original {
	oldest := c.getOldest()
	c.idBytes.start += uint64(oldest.idLength)
	c.entries.start++
	return oldest.original
}
