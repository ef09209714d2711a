package admission

import "github.com/quorlog/quorlog/internal/base/clock"

// stage is an Entry's position in a Queue.
type stage uint8

const (
	stageAbsent stage = iota
	// stageBlocked waits for its sender's window, and stageWaiting for the member's.
	stageBlocked
	stageWaiting
	stageInFlight
	// stageHeld was sent before an append that has been stored, or before a probe that has been answered.
	// The leader stores appends in the order of their arrival, so this one waits for a predecessor or a lookup, and occupies no window.
	// The appends of a sender that resends a backlog wait for lookups too.
	stageHeld
)

// Request describes an append.
type Request struct {
	// Sender is 0 for a client that has one append at a time.
	Sender    SenderID
	ByteCount int
	// Deadline is when the leader must have answered, or 0 for no limit.
	Deadline clock.Instant
	// AttemptNumber, RequestID and After are those of event.Append.
	AttemptNumber    uint32
	RequestID, After string
}

// Reply describes the leader's answer to an append.
type Reply struct {
	// IsNewlyStored is false for a problem or a duplicate, which can overtake the leader's queue.
	IsNewlyStored, IsDuplicate bool
	// IsOverloaded includes the refusal of an append that reached the leader too late.
	IsOverloaded bool
	// IsMarked is the result of Marker.ObserveReply.
	IsMarked bool
	// IsCallerGone means that the client has closed its connection. It may be false for a latency under MinOverdueLatency.
	IsCallerGone bool
}

// Entry is the state of one append in a Queue. The caller embeds it, so that a Queue allocates nothing for an append.
type Entry[Value any] struct {
	value          Value
	previous, next *Entry[Value]
	// sender is nil if Request.Sender is 0.
	sender           *sender[Value]
	byteCount        int
	requestID, after string
	// queuedAt is the start of stageBlocked, and then that of stageWaiting.
	queuedAt, sentAt clock.Instant
	deadline         clock.Instant
	// overdueFrom is when a reply becomes overdue. It is 0 until RetainExpired, after which the entry has no sender.
	overdueFrom clock.Instant
	loadAtSend  load
	priority    uint8
	stage       stage
	// isSurplus is true for an append that was sent from stageBlocked, because no other was waiting.
	isSurplus bool
	// isProbe is true for an append that was sent although a window was full.
	isProbe bool
	// wasSentUnderMark is Queue.IsLeaderMarking at sentAt.
	wasSentUnderMark bool
}

// IsQueued reports whether the append awaits a Decision.
func (e *Entry[Value]) IsQueued() bool { return e.stage == stageBlocked || e.stage == stageWaiting }

// entryList is an intrusive doubly linked list.
type entryList[Value any] struct{ first, last *Entry[Value] }

func (l *entryList[Value]) pushBack(e *Entry[Value]) {
	l.linkNeighbors(l.last, e)
	l.linkNeighbors(e, nil)
}

func (l *entryList[Value]) remove(e *Entry[Value]) {
	l.linkNeighbors(e.previous, e.next)
	e.previous, e.next = nil, nil
}

// linkNeighbors makes two entries adjacent. nil denotes an end of the list.
func (l *entryList[Value]) linkNeighbors(previous, next *Entry[Value]) {
	if previous == nil {
		l.first = next
	} else {
		previous.next = next
	}
	if next == nil {
		l.last = previous
	} else {
		next.previous = previous
	}
}
