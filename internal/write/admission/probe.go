package admission

import (
	"cmp"
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// needsProbe reports whether the appends in flight may all be held. Sends do not disprove that, because
// the window also advances when held appends expire. After a probe has overtaken some, the appends
// that took their window may be held too, so the next probe follows at once.
func (q *Queue[Value]) needsProbe(now clock.Instant, hasProbeSucceeded bool) bool {
	if q.queuedCount == 0 || now < q.window.markedUntil {
		return false
	}
	if oldest := q.waiting.first; oldest != nil && (hasProbeSucceeded || now.Sub(max(oldest.queuedAt, q.lastProgressAt)) >= targetDelay) {
		return true
	}
	return now.Sub(q.lastSendAt) >= targetDelay
}

// selectProbe returns an append to send although a window is full. All that is in flight may be held,
// which only a later append can show.
func (q *Queue[Value]) selectProbe() *Entry[Value] {
	if q.waiting.first == nil {
		selected := q.blockedSenders[0]
		q.blockedSenders = append(slices.Delete(q.blockedSenders, 0, 1), selected)
		return selected.blocked.first
	}
	selected := cmp.Or(q.findIndependentEntry(), q.waiting.first)
	selected.queuedAt = q.waiting.first.queuedAt // The probe must not advance the window.
	return selected
}

// findIndependentEntry returns the waiting append that is least likely to be held, or nil. It is the first of a
// sender with nothing at the leader, and its predecessor is neither waiting nor in flight. Of those, it is the
// oldest that is its sender's only append, or else that of the sender with the fewest bytes: a backlog may be a resend.
func (q *Queue[Value]) findIndependentEntry() (selected *Entry[Value]) {
	var pendingIDs map[string]bool
	visitedSenders := map[*sender[Value]]bool{}
	for e := q.waiting.first; e != nil; e = e.next {
		s := e.sender
		if s != nil {
			if s.sentCount > 0 || visitedSenders[s] {
				continue
			}
			visitedSenders[s] = true
		}
		if e.after != "" && pendingIDs == nil {
			pendingIDs = q.collectRequestIDs()
		}
		switch {
		case e.after != "" && pendingIDs[e.after]:
		case s == nil || s.byteCount == e.byteCount:
			return e
		case selected == nil || s.byteCount < selected.sender.byteCount:
			selected = e
		}
	}
	return selected
}

func (q *Queue[Value]) collectRequestIDs() map[string]bool {
	requestIDs := map[string]bool{}
	for _, list := range []entryList[Value]{q.inFlight, q.waiting} {
		for e := list.first; e != nil; e = e.next {
			requestIDs[e.requestID] = true
		}
	}
	return requestIDs
}
