package sequencer

import (
	"hash/maphash"

	"github.com/quorlog/quorlog/internal/base/memory/capacity"
)

// idMap is an intrusive chained hash table from request IDs to their states. It keeps each hash,
// so an eviction reads one bucket, where a Go map rehashes and compares a key that has left the
// CPU cache. It is never iterated, so its random seed affects no output.
type idMap struct {
	seed maphash.Seed
	// buckets has a power-of-two length.
	buckets []*idState
	count   int
}

func newIDMap() idMap { return idMap{seed: maphash.MakeSeed(), buckets: make([]*idState, 2)} }

func (m *idMap) getBucket(hash uint64) **idState { return &m.buckets[hash&uint64(len(m.buckets)-1)] }

func (m *idMap) hashRequestID(requestID string) uint64 { return maphash.String(m.seed, requestID) }

// find returns nil for a missing requestID.
func (m *idMap) find(requestID string, hash uint64) *idState {
	state := *m.getBucket(hash)
	for state != nil && (state.hash != hash || state.requestID != requestID) {
		state = state.nextInBucket
	}
	return state
}

func (m *idMap) add(state *idState) {
	if m.count++; bucketsPerState*m.count > len(m.buckets) {
		m.resizeBuckets(2 * len(m.buckets))
	}
	m.linkState(state)
}

func (m *idMap) remove(state *idState) {
	link := m.getBucket(state.hash)
	for *link != state {
		link = &(*link).nextInBucket
	}
	*link = state.nextInBucket
	m.count--
}

func (m *idMap) linkState(state *idState) {
	bucket := m.getBucket(state.hash)
	state.nextInBucket, *bucket = *bucket, state
}

func (m *idMap) trimCapacity() {
	if usedCount := bucketsPerState * m.count; capacity.IsExcessive[*idState](usedCount, len(m.buckets)) {
		m.resizeBuckets(getPowerOfTwoAbove(usedCount))
	}
}

func (m *idMap) resizeBuckets(bucketCount int) {
	previous := m.buckets
	m.buckets = make([]*idState, bucketCount)
	for _, state := range previous {
		for state != nil {
			next := state.nextInBucket
			m.linkState(state)
			state = next
		}
	}
}
