package forward

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/memory/capacity"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/write/admission"
	"github.com/quorlog/quorlog/internal/write/block"
)

// attempt is one submitted operation, with what is known of its copies.
type attempt[Token any] struct {
	// id is 0 unless the attempt is pending.
	id uint64
	// kind, entry.Append and expectedOffset are the Operation.
	kind                  Kind
	entry                 block.Entry
	expectedOffset        event.Offset
	token                 Token
	submittedAt, deadline clock.Instant
	// dueAt is when Tick examines the attempt.
	dueAt            clock.Instant
	heapIndex        int
	isRetryScheduled bool

	// copyCount is also the number of the latest copy.
	copyCount uint32
	// sentAt is when the latest copy of a query was sent.
	sentAt clock.Instant
	// unansweredCount counts an append's copies without an outcome. A closed connection does not answer a copy: the voter may have ordered it.
	unansweredCount uint32
	hasUnknownReply bool
	// lastProblem is the latest error reply other than NotLeader, or nil.
	lastProblem *problem.Error
	// isRelayed is true while the relay is responsible for the attempt, which includes resending it to a new leader.
	mayUseRelay, isRelayed bool
	// queueEntry is used only by this member's own appends.
	queueEntry admission.Entry[*attempt[Token]]

	// isForPeer is true for another member's operation. peer gets the outcome of such an append, under peerID.
	isForPeer bool
	peer      block.Sender
	peerID    block.ID
	// isAwaitingBlock is true while it is in peerAppends.unsent.
	isAwaitingBlock bool
}

// attemptReference outlasts an attempt, whose memory is reused.
type attemptReference[Token any] struct {
	attempt *attempt[Token]
	id      uint64
}

// getPending returns nil once the attempt has ended.
func (r attemptReference[Token]) getPending() *attempt[Token] {
	if r.attempt.id != r.id {
		return nil
	}
	return r.attempt
}

func (a *attempt[Token]) getSize() int { return block.GetCost(&a.entry.Append) }

// getCopyTimeout returns the time that the leader has for a copy that is sent at now.
func (a *attempt[Token]) getCopyTimeout(now clock.Instant) time.Duration {
	remaining := a.deadline.Sub(now)
	return remaining - min(remaining/replyMarginDivisor, maxReplyMargin)
}

// getCheckTime returns dueAt without a scheduled retry.
func (a *attempt[Token]) getCheckTime(now clock.Instant) clock.Instant {
	if a.entry.Append.WaitsForCapacity {
		return min(a.deadline, max(a.submittedAt.Add(quorumWait), now.Add(AnnouncementInterval)))
	}
	return a.deadline
}

// mayCommit reports whether the attempt is an append with a copy that was not refused.
func (a *attempt[Token]) mayCommit() bool {
	return a.kind == KindAppend && (a.unansweredCount > 0 || a.hasUnknownReply)
}

// attemptTable holds the pending attempts by due time.
type attemptTable[Token any] struct {
	byDueTime attemptHeap[Token]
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
	a.id, a.dueAt = t.lastID, dueAt
	t.byteCount += a.getSize()
	heap.Push(&t.byDueTime, a)
	if a.kind != KindAppend {
		t.queries[a.id] = a
		t.peakQueryCount = max(t.peakQueryCount, len(t.queries))
	}
}

func (t *attemptTable[Token]) remove(a *attempt[Token]) {
	t.setRelayed(a, false)
	t.byteCount -= a.getSize()
	heap.Remove(&t.byDueTime, a.heapIndex)
	if a.kind != KindAppend {
		delete(t.queries, a.id)
	}
	t.recycle(a)
}

func (t *attemptTable[Token]) trimCapacity() {
	t.queries, t.byDueTime = capacity.TrimMap(t.queries, &t.peakQueryCount), capacity.Trim(t.byDueTime)
	if capacity.IsExcessive[attempt[Token]](len(t.byDueTime), len(t.unused)) {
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
