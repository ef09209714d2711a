package forward

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/write/admission"
)

// attempt is one submitted operation, with what is known of its copies.
type attempt[Token any] struct {
	id                    uint64
	operation             Operation
	token                 Token
	submittedAt, deadline clock.Instant
	// dueAt is the time of a scheduled retry, or else deadline.
	dueAt     clock.Instant
	heapIndex int

	// copyCount is also the number of the latest copy.
	copyCount          uint32
	isLatestUnanswered bool
	// earlierUnanswered holds the numbers of the other copies without a reply. A closed
	// connection does not answer a copy: the voter may have ordered it.
	earlierUnanswered []uint32
	hasUnknownReply   bool
	// lastProblem is the latest error reply other than NotLeader, or nil.
	lastProblem *problem.Error
	isForPeer   bool
	// sentAt is when the latest copy was sent.
	sentAt clock.Instant
	// wasRelayed is true if the first copy went to the relay. isRelayed is true while the relay
	// is responsible for the attempt, which includes resending it to a new leader.
	mayUseRelay, wasRelayed, isRelayed bool
	// entry is used only by an append, which has no copy while it is queued.
	entry admission.Entry[*attempt[Token]]
}

func (a *attempt[Token]) getSize() int { return a.operation.Append.Size() + attemptOverheadBytes }

// getCopyTimeout returns the time that the leader has for a copy that is sent at now.
func (a *attempt[Token]) getCopyTimeout(now clock.Instant) time.Duration {
	remaining := a.deadline.Sub(now)
	return remaining - min(remaining/replyMarginDivisor, maxReplyMargin)
}

// isCallerGone is false before checkAt, because the check costs a system call.
func (a *attempt[Token]) isCallerGone(now, checkAt clock.Instant) bool {
	return now >= checkAt && a.operation.Append.IsCallerGone != nil && a.operation.Append.IsCallerGone()
}

func (a *attempt[Token]) addCopy() TransmissionID {
	if a.isLatestUnanswered {
		a.earlierUnanswered = append(a.earlierUnanswered, a.copyCount)
	}
	a.copyCount++
	a.isLatestUnanswered = true
	return TransmissionID{Attempt: a.id, Number: a.copyCount}
}

// isHedged reports whether the relay is still responsible for an attempt that has a direct copy too.
func (a *attempt[Token]) isHedged() bool { return a.isRelayed && a.copyCount > 1 }

// markAnswered reports whether the copy with that number was unanswered.
func (a *attempt[Token]) markAnswered(number uint32) bool {
	if number == a.copyCount && a.isLatestUnanswered {
		a.isLatestUnanswered = false
		return true
	}
	index := slices.Index(a.earlierUnanswered, number)
	if index >= 0 {
		a.earlierUnanswered = slices.Delete(a.earlierUnanswered, index, index+1)
	}
	return index >= 0
}

// mayCommit reports whether the attempt is an append with a copy that was not refused.
func (a *attempt[Token]) mayCommit() bool {
	return a.operation.Kind == KindAppend && (a.isLatestUnanswered || len(a.earlierUnanswered) > 0 || a.hasUnknownReply)
}

// attemptTable indexes the pending attempts by ID and by due time.
type attemptTable[Token any] struct {
	byID      map[uint64]*attempt[Token]
	byDueTime attemptHeap[Token]
	byteCount int
	// peakCount is the argument of capacity.TrimMap for byID.
	peakCount int
	// relayedCount counts the attempts with isRelayed.
	relayedCount int
	queue        admission.Queue[*attempt[Token]]
	// expired holds by ID the appends that have a result, but whose latest copy is still unanswered on the route. Only queue counts them.
	expired map[uint64]*attempt[Token]
}

func (t *attemptTable[Token]) add(a *attempt[Token]) {
	t.byID[a.id] = a
	t.peakCount = max(t.peakCount, len(t.byID))
	t.byteCount += a.getSize()
	heap.Push(&t.byDueTime, a)
}

func (t *attemptTable[Token]) remove(a *attempt[Token]) {
	t.setRelayed(a, false)
	if t.expired[a.id] == nil {
		t.queue.Remove(&a.entry)
	}
	delete(t.byID, a.id)
	t.byteCount -= a.getSize()
	heap.Remove(&t.byDueTime, a.heapIndex)
}

func (t *attemptTable[Token]) removeExpired(a *attempt[Token]) {
	t.queue.Remove(&a.entry)
	if delete(t.expired, a.id); len(t.expired) == 0 {
		t.expired = nil // A map never shrinks.
	}
}

func (t *attemptTable[Token]) addExpired(a *attempt[Token]) {
	if t.expired == nil {
		t.expired = map[uint64]*attempt[Token]{}
	}
	t.expired[a.id] = a
}

func (t *attemptTable[Token]) setRelayed(a *attempt[Token], isRelayed bool) {
	if a.isRelayed {
		t.relayedCount--
	}
	if a.isRelayed = isRelayed; isRelayed {
		t.relayedCount++
	}
}

func (t *attemptTable[Token]) hasUnrelayed() bool {
	return len(t.byID) > t.relayedCount+t.queue.GetQueuedCount()
}

func (t *attemptTable[Token]) setDueTime(a *attempt[Token], dueAt clock.Instant) {
	if a.dueAt != dueAt {
		a.dueAt = dueAt
		heap.Fix(&t.byDueTime, a.heapIndex)
	}
}

// getEarliest returns the attempt that is due first, or nil.
func (t *attemptTable[Token]) getEarliest() *attempt[Token] {
	if len(t.byDueTime) == 0 {
		return nil
	}
	return t.byDueTime[0]
}

// findOldestUnhedged returns the first attempt whose only copy is at the relay, or nil.
func (t *attemptTable[Token]) findOldestUnhedged() (oldest *attempt[Token]) {
	for _, a := range t.byDueTime {
		if a.isRelayed && !a.isHedged() && (oldest == nil || a.id < oldest.id) {
			oldest = a
		}
	}
	return oldest
}

// listInOrder returns the attempts in the order of submission.
func (t *attemptTable[Token]) listInOrder() []*attempt[Token] {
	return slices.SortedFunc(slices.Values(t.byDueTime), func(a, b *attempt[Token]) int { return cmp.Compare(a.id, b.id) })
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
	a.heapIndex = len(*h)
	*h = append(*h, a)
}

func (h *attemptHeap[Token]) Pop() any {
	lastIndex := len(*h) - 1
	a := (*h)[lastIndex]
	*h = slices.Delete(*h, lastIndex, lastIndex+1)
	return a
}
