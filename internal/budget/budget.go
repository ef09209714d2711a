// Package budget bounds the memory and the descriptors that clients can occupy in a member.
// A member is one process and both resources belong to the process, so the budgets are global.
package budget

import (
	"container/list"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/problem"
)

// UnreservedBytes is what a connection may hold in each direction without a reservation.
const UnreservedBytes = 32 << 10

// ClientMemory covers partly received requests and unsent responses, in bytes.
var ClientMemory = &Budget{Limit: 256 << 20, Granularity: UnreservedBytes, EvictionAge: time.Second}

// ErrMemoryExhausted refuses a request for which ClientMemory has no capacity.
var ErrMemoryExhausted = &problem.Error{Code: problem.Overloaded,
	Detail: "this member's memory for large requests and responses is in use; send the unanswered part again later or through another member"}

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
	used  int
	// entries holds *entry values, by ascending changeTime.
	entries list.List
}

type entry struct {
	size       int
	changeTime time.Time
	evict      func()
	isEvicted  bool
}

// Reservation is one holder's share of a Budget. One goroutine at a time may use it.
type Reservation struct {
	budget *Budget
	evict  func()
	size   int
	// element is nil while size is 0.
	element *list.Element
}

// NewReservation returns an empty Reservation. evict may run on any goroutine, and must make the
// holder free the resource, usually by closing its connection.
func (b *Budget) NewReservation(evict func()) Reservation {
	return Reservation{budget: b, evict: evict}
}

// Resize changes nothing and returns false if size does not fit or the reservation was evicted.
// The zero Reservation accepts any size.
func (r *Reservation) Resize(size int) bool {
	b := r.budget
	if b == nil {
		return true
	}
	if size -= size % b.Granularity; size == r.size {
		return true
	}
	b.mutex.Lock()
	evicted, isResized := r.resizeLocked(size)
	b.mutex.Unlock()
	for _, current := range evicted {
		current.evict()
	}
	return isResized
}

// Release empties the reservation, which stays usable.
func (r *Reservation) Release() { r.Resize(0) }

func (r *Reservation) resizeLocked(size int) (evicted []*entry, isResized bool) {
	b, now := r.budget, time.Now()
	if r.element != nil && r.element.Value.(*entry).isEvicted {
		if size == 0 {
			r.size, r.element = 0, nil
		}
		return nil, size == 0
	}
	for b.used+size-r.size > b.Limit {
		oldest := b.entries.Front()
		if oldest != nil && oldest == r.element {
			oldest = oldest.Next()
		}
		if oldest == nil || now.Sub(oldest.Value.(*entry).changeTime) < b.EvictionAge {
			return evicted, false
		}
		removed := b.entries.Remove(oldest).(*entry)
		b.used -= removed.size
		removed.isEvicted, evicted = true, append(evicted, removed)
	}
	if r.element != nil {
		b.entries.Remove(r.element)
	}
	b.used += size - r.size
	if r.size, r.element = size, nil; size > 0 {
		r.element = b.entries.PushBack(&entry{size: size, changeTime: now, evict: r.evict})
	}
	return evicted, true
}
