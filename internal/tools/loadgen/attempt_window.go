package loadgen

import "github.com/quorlog/quorlog/internal/net/clientproto"

// attemptWindow holds the unanswered attempts of one connection by consecutive correlation ID.
type attemptWindow struct {
	// slots is a ring whose length is a power of two. An answered slot has an attemptCount of 0.
	slots []operation
	// Invariant: oldestID is unanswered, or equals nextID.
	oldestID, nextID clientproto.CorrelationID
	unansweredCount  int
}

func (w *attemptWindow) getSlot(id clientproto.CorrelationID) *operation {
	return &w.slots[int(id)&(len(w.slots)-1)]
}

func (w *attemptWindow) addAttempt(attempt operation) clientproto.CorrelationID {
	if int(w.nextID-w.oldestID) == len(w.slots) {
		// In two copies of the ring, every ID finds its slot under the longer mask too.
		if w.slots = append(w.slots, w.slots...); len(w.slots) == 0 {
			w.slots = make([]operation, 1)
		}
	}
	*w.getSlot(w.nextID) = attempt
	w.nextID++
	w.unansweredCount++
	return w.nextID - 1
}

func (w *attemptWindow) removeAttempt(id clientproto.CorrelationID) (attempt operation, isFound bool) {
	if id < w.oldestID || id >= w.nextID || w.getSlot(id).attemptCount == 0 {
		return attempt, false
	}
	attempt = *w.getSlot(id)
	w.getSlot(id).attemptCount = 0
	w.unansweredCount--
	for w.oldestID < w.nextID && w.getSlot(w.oldestID).attemptCount == 0 {
		w.oldestID++
	}
	return attempt, true
}
