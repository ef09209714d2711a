package budget

import "time"

// Reservation is one holder's share of a Budget. One goroutine at a time may use it.
type Reservation struct {
	// IsPinned, unless nil, prevents eviction while it returns true. It runs on any goroutine, and must not block.
	IsPinned func() bool

	budget *Budget
	evict  func()
	// entry is nil while the reservation is empty. Its class, size and blocks may be read without the mutex.
	entry *entry
}

// NewReservation returns an empty Reservation. evict may run on any goroutine, and must make the
// holder free the resource, usually by closing its connection.
func (b *Budget) NewReservation(evict func()) Reservation {
	return Reservation{budget: b, evict: evict}
}

// Resize is Replace for ClassRequest without blocks. The zero Reservation accepts any size.
func (r *Reservation) Resize(size int) bool {
	b := r.budget
	if b == nil || r.entry != nil && r.entry.class == ClassRequest && r.entry.size == size-size%b.Granularity {
		return true
	}
	return r.Replace(ClassRequest, size, nil)
}

// Replace makes the reservation cover size and blocks, and sets the Value of each block.
// It changes nothing and returns false if the reservation was
// evicted, or if it would grow beyond a limit or ahead of a waiter of its class.
// A reservation keeps its class until it is empty.
func (r *Reservation) Replace(class Class, size int, blocks []Block) bool {
	b := r.budget
	if size -= size % b.Granularity; size == 0 && len(blocks) == 0 {
		r.Release()
		return true
	}
	b.mutex.Lock()
	defer b.unlock()
	previous := r.entry
	if previous != nil && previous.isEvicted && previous.evict == nil {
		previous = nil
	}
	if previous != nil {
		if class = previous.class; previous.isEvicted || previous.granted != nil {
			return false
		}
	}
	next, previousTotal := &entry{class: class, size: size, blocks: b.resolveBlocks(blocks), evict: r.evict, isPinned: r.IsPinned}, b.getUsedTotal()
	if b.addCharge(next); previous != nil {
		b.removeCharge(previous)
	}
	if b.getUsedTotal() > previousTotal && (b.waiters[class].Len() > 0 || !b.evictUntilWithinLimits(class, previous)) {
		if previous != nil {
			// removeCharge has forgotten the blocks that only previous held.
			for _, block := range previous.blocks {
				b.blocks[block.Key] = block
			}
			b.addCharge(previous)
		}
		b.removeCharge(next)
		b.refusalCount++
		return false
	}
	if previous != nil {
		b.entries.Remove(previous.element)
	}
	r.entry, next.changeTime, next.element = next, time.Now(), b.entries.PushBack(next)
	return true
}

// Enqueue empties the reservation, and returns a channel that is closed once it covers size. The
// holder then calls Replace, before which an eviction only takes the grant back. Release ends the wait.
func (r *Reservation) Enqueue(class Class, size int) (granted <-chan struct{}) {
	r.Release()
	b := r.budget
	b.mutex.Lock()
	defer b.unlock()
	r.entry = &entry{class: class, size: size, granted: make(chan struct{})}
	r.entry.element = b.waiters[class].PushBack(r.entry)
	return r.entry.granted
}

// Shrink lowers the reservation's size by about byteCount, and keeps its blocks.
func (r *Reservation) Shrink(byteCount int) {
	b := r.budget
	if byteCount -= byteCount % b.Granularity; r.entry == nil || byteCount <= 0 {
		return
	}
	b.mutex.Lock()
	defer b.unlock()
	if !r.entry.isEvicted && r.entry.granted == nil {
		byteCount = min(byteCount, r.entry.size)
		r.entry.size -= byteCount
		b.used[r.entry.class] -= byteCount
	}
}

// Renew restarts the reservation's EvictionAge.
func (r *Reservation) Renew() {
	if r.entry == nil {
		return
	}
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !r.entry.isEvicted && r.entry.granted == nil {
		r.entry.changeTime = time.Now()
		b.entries.MoveToBack(r.entry.element)
	}
}

// Release empties the reservation, which stays usable.
func (r *Reservation) Release() {
	b, released := r.budget, r.entry
	if released == nil {
		return
	}
	r.entry = nil
	b.mutex.Lock()
	defer b.unlock()
	if released.granted != nil {
		b.waiters[released.class].Remove(released.element)
	} else if !released.isEvicted {
		b.entries.Remove(released.element)
		b.removeCharge(released)
	}
}
