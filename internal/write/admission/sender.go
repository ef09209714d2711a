package admission

import (
	"cmp"

	"github.com/quorlog/quorlog/internal/base/memory/capacity"
	"github.com/quorlog/quorlog/internal/base/memory/intrusive"
)

// SenderID identifies a client's connection or chain.
type SenderID uint64

// sender is the Request.Sender or Request.Client of at least one Entry.
type sender[Value any] struct {
	id SenderID
	// referenceCount counts the fields of entries that point to it.
	referenceCount int
	// clientBytes covers all stages of the entries with this Client.
	clientBytes, inFlightBytes int
	resending, waiting         intrusive.List[Entry[Value]]
	// hasTurn is true while it is in the turnHeap.
	hasTurn bool
	// turn is the virtual time at which its first entry is sent, and turnNumber orders equal ones.
	turn, turnNumber uint64
	heapIndex        int
	// runBytes covers the appends of its turn after the first.
	runBytes int
}

func (s *sender[Value]) getFirstEntry() *Entry[Value] {
	return cmp.Or(s.resending.GetFirst(), s.waiting.GetFirst())
}

// senderTable reuses its records, because most clients are idle between two appends.
type senderTable[Value any] struct {
	byID      map[SenderID]*sender[Value]
	peakCount int
	unused    []*sender[Value]
}

func (t *senderTable[Value]) acquireSender(id SenderID) *sender[Value] {
	found := t.byID[id]
	if found == nil {
		if lastIndex := len(t.unused) - 1; lastIndex >= 0 {
			found, t.unused = t.unused[lastIndex], t.unused[:lastIndex]
		} else {
			found = new(sender[Value])
		}
		if t.byID == nil {
			t.byID = map[SenderID]*sender[Value]{}
		}
		found.id, found.runBytes, t.byID[id] = id, 0, found
		t.peakCount = max(t.peakCount, len(t.byID))
	}
	found.referenceCount++
	return found
}

func (t *senderTable[Value]) releaseSender(s *sender[Value]) {
	s.referenceCount--
	if s.referenceCount == 0 {
		delete(t.byID, s.id)
		t.unused = append(t.unused, s)
	}
}

func (t *senderTable[Value]) trimCapacity() {
	t.byID = capacity.TrimMap(t.byID, &t.peakCount)
	if capacity.IsExcessive[sender[Value]](len(t.byID), len(t.unused)) {
		t.unused = nil
	}
}

// turnHeap implements heap.Interface for the senders that may send.
type turnHeap[Value any] []*sender[Value]

func (h turnHeap[Value]) Len() int { return len(h) }

func (h turnHeap[Value]) Less(i, j int) bool {
	return h[i].turn < h[j].turn || h[i].turn == h[j].turn && h[i].turnNumber < h[j].turnNumber
}

func (h turnHeap[Value]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *turnHeap[Value]) Push(value any) {
	s := value.(*sender[Value])
	s.heapIndex, s.hasTurn = len(*h), true
	*h = append(*h, s)
}

func (h *turnHeap[Value]) Pop() any {
	s := (*h)[len(*h)-1]
	s.hasTurn, *h = false, (*h)[:len(*h)-1]
	return s
}
