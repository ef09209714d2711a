package forward

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/memory/capacity"
	"github.com/quorlog/quorlog/internal/base/memory/intrusive"
)

// attemptTable holds the pending attempts in the order of their submission.
type attemptTable[Token any] struct {
	all intrusive.List[attempt[Token]]
	// byDueTime has at least those that are due by horizon. Most attempts end earlier, and so cost no operation of the heap.
	byDueTime intrusive.Heap[attempt[Token]]
	horizon   clock.Instant
	queries   map[uint64]*attempt[Token]
	unused    intrusive.FreeList[attempt[Token]]
	lastID    uint64
	byteCount int
	// peakQueryCount is the argument of capacity.TrimMap for queries.
	peakQueryCount int
	// relayedCount counts the attempts with isRelayed.
	relayedCount int
}

// create returns an attempt that is not pending yet.
func (t *attemptTable[Token]) create(now clock.Instant, kind Kind, deadline clock.Instant) *attempt[Token] {
	a := t.unused.Take()
	a.kind, a.submittedAt, a.deadline = kind, now, deadline
	return a
}

func (t *attemptTable[Token]) recycle(a *attempt[Token]) {
	*a = attempt[Token]{}
	t.unused.Put(a)
}

func (t *attemptTable[Token]) add(a *attempt[Token], dueAt clock.Instant) {
	t.lastID++
	if t.all.Len() == t.byDueTime.Len() {
		t.horizon = a.submittedAt.Add(horizonDistance)
	}
	a.id = t.lastID
	t.all.PushBack(a, &a.link)
	t.byteCount += a.getSize()
	t.setDueTime(a, dueAt)
	if a.kind != KindAppend {
		t.queries[a.id] = a
		t.peakQueryCount = max(t.peakQueryCount, len(t.queries))
	}
}

func (t *attemptTable[Token]) remove(a *attempt[Token]) {
	t.setRelayed(a, false)
	t.byteCount -= a.getSize()
	a.link.Remove()
	t.byDueTime.Remove(&a.dueLink)
	if a.kind != KindAppend {
		delete(t.queries, a.id)
	}
	t.recycle(a)
}

func (t *attemptTable[Token]) trimCapacity() {
	t.queries = capacity.TrimMap(t.queries, &t.peakQueryCount)
	t.byDueTime.TrimCapacity()
	t.unused.TrimCapacity(t.all.Len())
}

func (t *attemptTable[Token]) setRelayed(a *attempt[Token], isRelayed bool) {
	if a.isRelayed {
		t.relayedCount--
	}
	if a.isRelayed = isRelayed; isRelayed {
		t.relayedCount++
	}
}

func (t *attemptTable[Token]) setDueTime(a *attempt[Token], dueAt clock.Instant) {
	if a.dueAt = dueAt; a.dueLink.IsLinked() || dueAt <= t.horizon {
		t.byDueTime.SetPriority(a, &a.dueLink, intrusive.Priority{Key: int64(dueAt), Order: a.id})
	}
}

// getDeadline returns when findDue next has work.
func (t *attemptTable[Token]) getDeadline() clock.Instant {
	deadline := clock.Never
	if t.all.Len() > t.byDueTime.Len() {
		deadline = t.horizon
	}
	if first := t.byDueTime.GetFirst(); first != nil {
		deadline = min(deadline, first.dueAt)
	}
	return deadline
}

// findDue returns the attempt that has been due the longest, or nil.
func (t *attemptTable[Token]) findDue(now clock.Instant) *attempt[Token] {
	if now >= t.horizon {
		t.horizon = now.Add(horizonDistance)
		for a := range t.all.IterateElements {
			t.setDueTime(a, a.dueAt)
		}
	}
	if first := t.byDueTime.GetFirst(); first != nil && first.dueAt <= now {
		return first
	}
	return nil
}
