package forward

import (
	"container/heap"
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/memory/capacity"
	"github.com/quorlog/quorlog/internal/base/memory/prefetch"
)

// attemptTable holds the pending attempts in the order of their submission.
type attemptTable[Token any] struct {
	first, last *attempt[Token]
	count       int
	// byDueTime has at least those that are due by horizon. Most attempts end earlier, and so cost no operation of the heap.
	byDueTime attemptHeap[Token]
	horizon   clock.Instant
	queries   map[uint64]*attempt[Token]
	unused    []*attempt[Token]
	lastID    uint64
	byteCount int
	// peakQueryCount is the argument of capacity.TrimMap for queries.
	peakQueryCount int
	// relayedCount counts the attempts with isRelayed.
	relayedCount int
}

// create returns an attempt that is not pending yet.
func (t *attemptTable[Token]) create(now clock.Instant, kind Kind, deadline clock.Instant) (a *attempt[Token]) {
	prefetch.LoadStackTop(t.unused)
	if lastIndex := len(t.unused) - 1; lastIndex >= 0 {
		a, t.unused = t.unused[lastIndex], t.unused[:lastIndex]
	} else {
		a = new(attempt[Token])
	}
	a.kind, a.submittedAt, a.deadline = kind, now, deadline
	return a
}

func (t *attemptTable[Token]) recycle(a *attempt[Token]) {
	*a = attempt[Token]{}
	if len(t.unused) < maxUnusedAttemptCount {
		t.unused = append(t.unused, a)
	}
}

func (t *attemptTable[Token]) add(a *attempt[Token], dueAt clock.Instant) {
	t.lastID++
	if t.count == len(t.byDueTime) {
		t.horizon = a.submittedAt.Add(horizonDistance)
	}
	if t.last == nil {
		t.first = a
	} else {
		t.last.next = a
	}
	a.id, a.previous, t.last = t.lastID, t.last, a
	t.count++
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
	t.count--
	if a.isInHeap {
		heap.Remove(&t.byDueTime, a.heapIndex)
	}
	if a.previous == nil {
		t.first = a.next
	} else {
		a.previous.next = a.next
	}
	if a.next == nil {
		t.last = a.previous
	} else {
		a.next.previous = a.previous
	}
	if a.kind != KindAppend {
		delete(t.queries, a.id)
	}
	t.recycle(a)
}

func (t *attemptTable[Token]) trimCapacity() {
	t.queries, t.byDueTime = capacity.TrimMap(t.queries, &t.peakQueryCount), capacity.Trim(t.byDueTime)
	if capacity.IsExcessive[attempt[Token]](t.count, len(t.unused)) {
		t.unused = nil
	}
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
	a.dueAt = dueAt
	if a.isInHeap {
		heap.Fix(&t.byDueTime, a.heapIndex)
	} else if dueAt <= t.horizon {
		heap.Push(&t.byDueTime, a)
	}
}

// getDeadline returns when findDue next has work.
func (t *attemptTable[Token]) getDeadline() clock.Instant {
	deadline := clock.Never
	if t.count > len(t.byDueTime) {
		deadline = t.horizon
	}
	if len(t.byDueTime) > 0 {
		deadline = min(deadline, t.byDueTime[0].dueAt)
	}
	return deadline
}

// findDue returns the attempt that has been due the longest, or nil.
func (t *attemptTable[Token]) findDue(now clock.Instant) *attempt[Token] {
	if now >= t.horizon {
		t.horizon = now.Add(horizonDistance)
		for a := t.first; a != nil; a = a.next {
			t.setDueTime(a, a.dueAt)
		}
	}
	if len(t.byDueTime) == 0 || t.byDueTime[0].dueAt > now {
		return nil
	}
	return t.byDueTime[0]
}

// attemptHeap implements heap.Interface.
type attemptHeap[Token any] []*attempt[Token]

func (h attemptHeap[Token]) Len() int { return len(h) }

func (h attemptHeap[Token]) Less(i, j int) bool {
	return h[i].dueAt < h[j].dueAt || h[i].dueAt == h[j].dueAt && h[i].id < h[j].id
}

func (h attemptHeap[Token]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *attemptHeap[Token]) Push(value any) {
	a := value.(*attempt[Token])
	a.heapIndex, a.isInHeap = len(*h), true
	*h = append(*h, a)
}

func (h *attemptHeap[Token]) Pop() any {
	lastIndex := len(*h) - 1
	a := (*h)[lastIndex]
	*h = slices.Delete(*h, lastIndex, lastIndex+1)
	return a
}
