package readfilter

import (
	"context"
	"slices"
	"sync"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/service"
)

// partSet holds the results of the parallel reads of one keyed page. The first part is always kept,
// so that a lookup without memory advances like a plain read, whose page the caller charges.
type partSet struct {
	// cancels end the read of each part.
	cancels []context.CancelFunc

	mutex        sync.Mutex
	memory       budget.Reservation
	chargedBytes int
	parts        []service.Page
	failures     []error
}

// readParts reads as many spans in parallel as the budget allows. Each after the first is charged as a full
// page until its size is known, and every part is charged before it is decoded or waits for the others.
// With isSparse, it sets the KeyEvents of the charged parts.
func (r *keyedReader) readParts(ctx context.Context, spans []service.OffsetSpan, isSparse bool) ([]service.Page, []error) {
	set := &partSet{cancels: make([]context.CancelFunc, len(spans)), parts: make([]service.Page, len(spans)), failures: make([]error, len(spans))}
	// An eviction may run inside adjustCharge, which holds the mutex.
	set.memory = r.memory.NewReservation(func() { go set.discardParts(1) })
	contexts := make([]context.Context, len(spans))
	for i := range spans {
		contexts[i], set.cancels[i] = context.WithCancel(ctx)
	}
	var reads sync.WaitGroup
	for i, span := range spans {
		estimatedBytes := min(i, 1) * maxKeyedPageBytes
		if i > 0 && !set.adjustCharge(estimatedBytes) {
			set.discardParts(i)
			break
		}
		reads.Go(func() {
			defer set.cancels[i]()
			part, err := r.log.Read(contexts[i], service.ReadRequest{From: span.From, Limit: int(span.End - span.From), Consistency: service.ConsistencyFollower, MinEndOffset: span.End})
			if err == nil && !set.adjustCharge(part.CountBytes()+part.CountUncompressedBytes()-estimatedBytes) {
				set.discardParts(max(i, 1))
			} else if err == nil && isSparse {
				part.KeyEvents, err = selectKeyEvents(part, r.key)
			}
			set.storePart(i, part, err)
		})
	}
	reads.Wait()
	set.memory.Release()
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return slices.Clone(set.parts), slices.Clone(set.failures)
}

// adjustCharge adds byteCount, which may be negative, to the reservation.
func (s *partSet) adjustCharge(byteCount int) (isCharged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requiredBytes := s.chargedBytes + byteCount
	if isCharged = s.memory.Replace(budget.ClassRead, requiredBytes, nil); isCharged {
		s.chargedBytes = requiredBytes
	}
	return isCharged
}

// storePart ignores a part that has been discarded.
func (s *partSet) storePart(index int, part service.Page, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failures[index] == nil {
		s.parts[index], s.failures[index] = part, err
	}
}

// discardParts fails the parts from firstIndex on, and cancels their reads.
func (s *partSet) discardParts(firstIndex int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := firstIndex; i < len(s.parts); i++ {
		s.parts[i], s.failures[i] = service.Page{}, budget.ErrMemoryExhausted
		s.cancels[i]()
	}
}
