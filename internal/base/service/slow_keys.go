package service

import (
	"hash/fnv"
	"sync/atomic"
	"time"
)

// SlowKeySet is a fixed-size cache of keys whose parallel reads have timed out. A key may evict another.
// The zero value is empty, and safe for concurrent use.
type SlowKeySet struct {
	entries [256]atomic.Pointer[slowKey]
}

type slowKey struct {
	hash       uint64
	expiryTime time.Time
}

// AddKey keeps key in the set until expiryTime.
func (s *SlowKeySet) AddKey(key []byte, expiryTime time.Time) {
	entry, hash := s.findEntry(key)
	entry.Store(&slowKey{hash: hash, expiryTime: expiryTime})
}

// ContainsKey reports whether key has been added, and has neither expired at now nor been evicted.
func (s *SlowKeySet) ContainsKey(key []byte, now time.Time) bool {
	entry, hash := s.findEntry(key)
	found := entry.Load()
	return found != nil && found.hash == hash && now.Before(found.expiryTime)
}

func (s *SlowKeySet) findEntry(key []byte) (entry *atomic.Pointer[slowKey], hash uint64) {
	hasher := fnv.New64a()
	_, _ = hasher.Write(key)
	hash = hasher.Sum64()
	return &s.entries[hash%uint64(len(s.entries))], hash
}
