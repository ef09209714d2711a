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
	// queuedBytes covers those two lists, and sendableBytes the part that fitted the sender's limit at its last change.
	queuedBytes, sendableBytes int
	// turn is the virtual time at which its first entry is sent, while turnLink is in Queue.turns.
	turn     uint64
	turnLink intrusive.HeapLink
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
	unused    intrusive.FreeList[sender[Value]]
}

func (t *senderTable[Value]) acquireSender(id SenderID) *sender[Value] {
	found := t.byID[id]
	if found == nil {
		found = t.unused.Take()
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
		t.unused.Put(s)
	}
}

func (t *senderTable[Value]) trimCapacity() {
	t.byID = capacity.TrimMap(t.byID, &t.peakCount)
	t.unused.TrimCapacity(len(t.byID))
}
