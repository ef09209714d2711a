package event

import (
	"bytes"
	"slices"

	"github.com/quorlog/quorlog/internal/base/problem"
)

// Limits on a Filter.
const (
	MaxFilterHeaders = 16
	MaxFilterBytes   = 4 << 10
)

// Filter selects the events that meet all its conditions. The zero value selects every event.
type Filter struct {
	// KeyPrefix, unless empty, must start the event's key.
	KeyPrefix []byte
	// Each of Headers must equal one of the event's. A nil Value matches any value.
	Headers []Header
	// Key, unless nil, must equal the event's key. An empty Key does not match an event without one.
	Key []byte
	// Topic, unless it is empty or "events", must equal the event's topic.
	Topic string
	// Partitions, unless zero, must contain the event's partition.
	Partitions PartitionSet
}

// PartitionSet is some of Count partitions. Each event is in exactly one of the Count.
type PartitionSet = struct {
	Count int
	// Indexes are from 0 to Count-1.
	Indexes []Partition
}

// HasPartitions reports whether Partitions is a condition.
func (f Filter) HasPartitions() bool {
	return f.Partitions.Count != 0 || len(f.Partitions.Indexes) != 0
}

func (f Filter) validatePartitions() error {
	s := f.Partitions
	if !f.HasPartitions() {
		return nil
	}
	if s.Count < 1 || s.Count > MaxPartitionCount {
		return problem.Errorf(problem.InvalidRequest, "the partition count is %d; use 1 to %d", s.Count, MaxPartitionCount)
	}
	if len(s.Indexes) == 0 || len(s.Indexes) > s.Count {
		return problem.Errorf(problem.InvalidRequest, "the filter has %d partition indexes; use 1 to %d", len(s.Indexes), s.Count)
	}
	for _, index := range s.Indexes {
		if index < 0 || int(index) >= s.Count {
			return problem.Errorf(problem.InvalidRequest, "a partition index is %d and the count is %d; use 0 to %d", index, s.Count, s.Count-1)
		}
	}
	return nil
}

func containsPartitionHash(s PartitionSet, partitionHash uint32) bool {
	return s.Count == 0 || slices.Contains(s.Indexes, Partition(partitionHash%uint32(s.Count)))
}

// Validate returns a *problem.Error if a condition is malformed or the filter exceeds a limit.
func (f Filter) Validate() error {
	if size := len(f.Key) + (Event{Key: f.KeyPrefix, Headers: f.Headers}).Size(); size > MaxFilterBytes || len(f.Headers) > MaxFilterHeaders {
		return problem.Errorf(problem.InvalidRequest, "the filter has %d bytes and %d headers, and the limits are %d and %d; shorten it",
			size, len(f.Headers), MaxFilterBytes, MaxFilterHeaders)
	}
	if f.HasTopic() {
		if err := ValidateTopic(f.Topic); err != nil {
			return err
		}
	}
	return f.validatePartitions()
}

// HasTopic reports whether Topic is a condition.
func (f Filter) HasTopic() bool { return f.Topic != "" && f.Topic != WholeLogTopic }

// IsZero reports whether the filter has no condition.
func (f Filter) IsZero() bool {
	return len(f.KeyPrefix) == 0 && len(f.Headers) == 0 && f.Key == nil && !f.HasTopic() && !f.HasPartitions()
}

// Matches compares keys, topics, names and values byte for byte.
func (f Filter) Matches(candidate *RecordView) bool {
	hasOtherKey := f.Key != nil && (candidate.Key == nil || !bytes.Equal(candidate.Key, f.Key))
	if hasOtherKey || !bytes.HasPrefix(candidate.Key, f.KeyPrefix) || f.HasTopic() && candidate.Topic != f.Topic {
		return false
	}
	for _, required := range f.Headers {
		if !hasMatchingHeader(candidate, required) {
			return false
		}
	}
	return !f.HasPartitions() || containsPartitionHash(f.Partitions, candidate.GetPartitionHash())
}

func hasMatchingHeader(candidate *RecordView, required Header) bool {
	for header := range candidate.IterateHeaders {
		if header.Name == required.Name && (required.Value == nil || !header.IsValueNull && bytes.Equal(header.Value, required.Value)) {
			return true
		}
	}
	return false
}
