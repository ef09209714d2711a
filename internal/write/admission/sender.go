package admission

import "github.com/quorlog/quorlog/internal/base/memory/capacity"

// SenderID identifies a client's connection or chain.
type SenderID uint64

// sender is a client with at least one Entry.
type sender[Value any] struct {
	id SenderID
	// byteCount covers all stages, and windowBytes only stageWaiting and stageInFlight.
	byteCount, windowBytes int
	// sentCount covers stageInFlight and stageHeld.
	sentCount int
	// duplicateCount is the number of its latest replies that were duplicates.
	duplicateCount int
	blocked        entryList[Value]
}

// senderTable reuses its records, because most clients are idle between two appends.
type senderTable[Value any] struct {
	byID      map[SenderID]*sender[Value]
	peakCount int
	unused    []*sender[Value]
}

func (t *senderTable[Value]) ensureSender(id SenderID) *sender[Value] {
	found := t.byID[id]
	if found != nil || id == 0 {
		return found
	}
	if lastIndex := len(t.unused) - 1; lastIndex >= 0 {
		found, t.unused = t.unused[lastIndex], t.unused[:lastIndex]
	} else {
		found = new(sender[Value])
	}
	if t.byID == nil {
		t.byID = map[SenderID]*sender[Value]{}
	}
	found.id, found.duplicateCount, t.byID[id] = id, 0, found
	t.peakCount = max(t.peakCount, len(t.byID))
	return found
}

func (t *senderTable[Value]) removeSender(s *sender[Value]) {
	delete(t.byID, s.id)
	t.unused = append(t.unused, s)
}

func (t *senderTable[Value]) trimCapacity() {
	t.byID, t.unused = capacity.TrimMap(t.byID, &t.peakCount), nil
}
