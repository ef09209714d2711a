package sequencer

import (
	"github.com/quorlog/quorlog/internal/base/memory/capacity"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

// committedIDs maps the most recently committed request IDs to their originals, in log order.
// It holds no pointers, so the garbage collector's work does not depend on its size.
//
// A link is an entry's position plus one. Each bucket is a list from newer to older entries, and
// ends at the first link to an evicted one, so eviction changes no bucket.
type committedIDs struct {
	entries ring[committedEntry]
	idBytes ring[byte]
	// buckets has a power-of-two length.
	buckets []uint64
}

type committedEntry struct {
	hash, olderLink uint64
	// idPosition and idLength locate the request ID in idBytes.
	idPosition uint64
	idLength   int
	original   dedup.Original
}

func newCommittedIDs() committedIDs {
	return committedIDs{buckets: make([]uint64, bucketsPerCommittedID)}
}

func (c *committedIDs) getCount() int { return c.entries.getLength() }

func (c *committedIDs) getBucket(hash uint64) *uint64 {
	return &c.buckets[hash&uint64(len(c.buckets)-1)]
}

func (c *committedIDs) add(state *idState) {
	added, _ := c.entries.extend(1)
	added[0] = committedEntry{hash: state.hash, idPosition: c.idBytes.end, idLength: len(state.requestID), original: state.original}
	first, second := c.idBytes.extend(len(state.requestID))
	copy(second, state.requestID[copy(first, state.requestID):])

	firstUnlinked := c.entries.end - 1
	if bucketsPerCommittedID*c.getCount() > len(c.buckets) {
		c.buckets, firstUnlinked = make([]uint64, 2*len(c.buckets)), c.entries.start
	}
	c.linkEntries(firstUnlinked)
}

func (c *committedIDs) trimCapacity() {
	c.entries.trimCapacity()
	c.idBytes.trimCapacity()
	if usedCount := bucketsPerCommittedID * c.getCount(); capacity.IsExcessive[uint64](usedCount, len(c.buckets)) {
		c.buckets = make([]uint64, getPowerOfTwoAbove(usedCount))
		c.linkEntries(c.entries.start)
	}
}

func (c *committedIDs) linkEntries(firstPosition uint64) {
	for position := firstPosition; position < c.entries.end; position++ {
		entry := c.entries.getElement(position)
		bucket := c.getBucket(entry.hash)
		entry.olderLink, *bucket = *bucket, position+1
	}
}

func (c *committedIDs) find(requestID string, hash uint64) (original dedup.Original, exists bool) {
	for link := *c.getBucket(hash); link > c.entries.start; {
		entry := c.entries.getElement(link - 1)
		if entry.hash == hash && c.hasRequestID(entry, requestID) {
			return entry.original, true
		}
		link = entry.olderLink
	}
	return dedup.Original{}, false
}

func (c *committedIDs) hasRequestID(entry *committedEntry, requestID string) bool {
	isEqual := entry.idLength == len(requestID)
	for i := 0; isEqual && i < len(requestID); i++ {
		isEqual = *c.idBytes.getElement(entry.idPosition + uint64(i)) == requestID[i]
	}
	return isEqual
}

func (c *committedIDs) getOldest() *committedEntry { return c.entries.getElement(c.entries.start) }

func (c *committedIDs) removeOldest() dedup.Original {
	oldest := c.getOldest()
	c.idBytes.start += uint64(oldest.idLength)
	c.entries.start++
	return oldest.original
}
