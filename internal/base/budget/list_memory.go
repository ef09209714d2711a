package budget

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// ListClass bounds a list of the replicated state, and the memory that building it takes.
type ListClass struct {
	// MaxListBytes bounds the keys and values. It is 0 for a list of any size.
	MaxListBytes int
	memoryBytes  int64
}

// The classes in which a list is attempted, in this order. Cursors have 4 MiB at most, so at most
// 16 lists with disjoint prefixes need LargeList.
var (
	SmallList  = ListClass{SmallListBytes, 512 << 10}
	MediumList = ListClass{256 << 10, 2 << 20}
	LargeList  = ListClass{0, 16 << 20}
)

// ListMemory bounds the lists that are being built, and are not yet charged to Resources.ClientMemory. Waiters are served in order.
type ListMemory struct {
	semaphore *semaphore.Weighted
	usedBytes atomic.Int64
}

// newListMemory has room for at least one list of largestClass.
func newListMemory(limitBytes int, largestClass ListClass) *ListMemory {
	return &ListMemory{semaphore: semaphore.NewWeighted(max(int64(limitBytes), largestClass.memoryBytes))}
}

// Acquire waits for the memory of one list of class, and returns false if ctx ends first.
func (m *ListMemory) Acquire(ctx context.Context, class ListClass) bool {
	if m.semaphore.Acquire(ctx, class.memoryBytes) != nil {
		return false
	}
	m.usedBytes.Add(class.memoryBytes)
	return true
}

// Release returns the memory that Acquire took.
func (m *ListMemory) Release(class ListClass) {
	m.usedBytes.Add(-class.memoryBytes)
	m.semaphore.Release(class.memoryBytes)
}

// CountLists returns how many lists of class fit in the memory that is in use.
func (m *ListMemory) CountLists(class ListClass) int {
	return int(m.usedBytes.Load() / class.memoryBytes)
}
