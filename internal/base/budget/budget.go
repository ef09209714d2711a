// Package budget bounds the memory and the descriptors that clients can occupy in a member.
package budget

import (
	"container/list"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/problem"
)

// ErrMemoryExhausted refuses a request for which Resources.ClientMemory has no capacity.
var ErrMemoryExhausted = &problem.Error{Code: problem.Overloaded,
	Detail: "this member's memory for large requests and responses is in use; send the unanswered part again later or through another member"}

// Class selects the share of a Budget that a reservation may use. Each class of reads may use half
// of the limit, and both together three quarters, so every class has a quarter that reads cannot take from it.
type Class uint8

// The classes. Waiting reservations are granted in this order, and within a class in arrival order.
const (
	ClassRequest Class = iota
	ClassPriorityRead
	ClassRead
	classCount
)

// Budget shares a resource among reservations. When it is exhausted, it evicts those that have
// been unchanged for the longest, so that stalled clients cannot lock out active ones.
// It is safe for concurrent use.
type Budget struct {
	Limit int
	// Granularity is the multiple to which sizes are rounded down. A size that rounds as
	// before takes no lock.
	Granularity int
	// EvictionAge is how long a reservation must be unchanged before it can be evicted.
	EvictionAge time.Duration

	mutex sync.Mutex
	used  [classCount]int
	// entries holds the charged *entry values, by ascending changeTime.
	entries list.List
	// waiters holds the *entry values that are not charged yet.
	waiters           [classCount]list.List
	blocks            map[BlockKey]*heldBlock
	retained          [retentionCount]retainedBlocks
	isExpiryScheduled bool
	// isPolling is true while a timer is due to evict on behalf of the waiters.
	isPolling bool
	// evicted holds the entries whose evict is called after the mutex is unlocked.
	evicted      []*entry
	refusalCount uint64
}

// Block describes memory that several reservations hold. It is charged once, to the class of the first.
type Block struct {
	Key  BlockKey
	Size int
	// NewValue, unless nil, makes the Value if the budget does not have the block yet. It must not block.
	NewValue func() any
	// Value is the same for all holders. Reservation.Replace sets it.
	Value     any
	Retention Retention
}

// BlockKey identifies memory by its Address, or else by the ID of its content.
type BlockKey struct {
	Address *byte
	ID      [2]uint64
}

// heldBlock is a Block that has a holder, or is retained.
type heldBlock struct {
	Block
	class       Class
	holderCount int
	retainTime  time.Time
}

type entry struct {
	class      Class
	size       int
	blocks     []*heldBlock
	changeTime time.Time
	// evict is nil for a grant that its holder has not used yet, and can lose without harm.
	evict    func()
	isPinned func() bool
	// element is in Budget.waiters while granted is not nil, and then in Budget.entries.
	element   *list.Element
	granted   chan struct{}
	isEvicted bool
}

// GetReadLimit returns what one class of reads may use. A larger reservation is never granted.
func (b *Budget) GetReadLimit() int { return b.Limit / 2 }

// CountHolders returns the number of reservations that are charged.
func (b *Budget) CountHolders() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.entries.Len()
}

// HasWaiters reports whether a reservation waits for its grant.
func (b *Budget) HasWaiters() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.waiters[ClassRequest].Len()+b.waiters[ClassPriorityRead].Len()+b.waiters[ClassRead].Len() > 0
}

// CountRefusals returns how often a reservation could not grow.
func (b *Budget) CountRefusals() uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.refusalCount
}

// unlock first grants what has become available to the waiters.
func (b *Budget) unlock() {
	hasWaiter := false
	for class := range classCount {
		for queue := &b.waiters[class]; queue.Len() > 0; {
			next := queue.Front().Value.(*entry)
			if b.addCharge(next); !b.evictUntilWithinLimits(class, nil) {
				b.removeCharge(next)
				hasWaiter = true
				break
			}
			queue.Remove(next.element)
			close(next.granted)
			next.granted, next.changeTime, next.element = nil, time.Now(), b.entries.PushBack(next)
		}
	}
	if hasWaiter && !b.isPolling {
		b.isPolling = true
		time.AfterFunc(b.EvictionAge/20, func() {
			b.mutex.Lock()
			b.isPolling = false
			b.unlock()
		})
	}
	b.trimRetainedBlocks()
	evicted := b.evicted
	b.evicted = nil
	b.mutex.Unlock()
	for _, current := range evicted {
		current.evict()
	}
}

func (b *Budget) getUsedTotal() int {
	return b.used[ClassRequest] + b.used[ClassPriorityRead] + b.used[ClassRead]
}

// resolveBlocks sets the Value of each block. The caller must pass the result to addCharge.
func (b *Budget) resolveBlocks(blocks []Block) []*heldBlock {
	resolved := make([]*heldBlock, len(blocks))
	for i := range blocks {
		if resolved[i] = b.blocks[blocks[i].Key]; resolved[i] == nil {
			resolved[i] = b.addBlock(blocks[i])
		}
		blocks[i].Value = resolved[i].Value
	}
	return resolved
}

func (b *Budget) addBlock(block Block) *heldBlock {
	added := &heldBlock{Block: block}
	if block.NewValue != nil {
		added.Value = block.NewValue()
	}
	if b.blocks == nil {
		b.blocks = make(map[BlockKey]*heldBlock)
	}
	if b.blocks[block.Key] = added; block.Retention != RetentionNone {
		b.retainBlock(added)
	}
	return added
}

func (b *Budget) addCharge(added *entry) {
	b.used[added.class] += added.size
	for _, block := range added.blocks {
		if block.holderCount++; block.holderCount == 1 {
			block.class = added.class
			b.used[block.class] += block.Size
		}
	}
}

func (b *Budget) removeCharge(removed *entry) {
	b.used[removed.class] -= removed.size
	for _, block := range removed.blocks {
		if block.holderCount--; block.holderCount == 0 {
			b.used[block.class] -= block.Size
			b.forgetBlockIfUnused(block)
		}
	}
}

// isOverLimit reports whether a limit that applies to class is exceeded, and also covers other.
func (b *Budget) isOverLimit(class, other Class) bool {
	if b.getUsedTotal() > b.Limit {
		return true
	}
	return class != ClassRequest && other != ClassRequest &&
		(b.getUsedTotal()-b.used[ClassRequest] > b.Limit/4*3 || other == class && b.used[class] > b.GetReadLimit())
}

// evictUntilWithinLimits returns false if too few entries, other than excluded, have reached EvictionAge.
func (b *Budget) evictUntilWithinLimits(class Class, excluded *entry) bool {
	for element := b.entries.Front(); b.isOverLimit(class, class); {
		if element == nil {
			return false
		}
		oldest := element.Value.(*entry)
		if time.Since(oldest.changeTime) < b.EvictionAge {
			return false
		}
		if element = element.Next(); oldest != excluded && b.isOverLimit(class, oldest.class) && (oldest.isPinned == nil || !oldest.isPinned()) {
			b.entries.Remove(oldest.element)
			b.removeCharge(oldest)
			if oldest.isEvicted = true; oldest.evict != nil {
				b.evicted = append(b.evicted, oldest)
			}
		}
	}
	return true
}
