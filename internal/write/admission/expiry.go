package admission

import "github.com/quorlog/quorlog/internal/base/clock"

// RetainExpired takes an append whose deadline has passed, and reports whether it stays in the member's window.
// The caller must then still pass its reply to ObserveReply, and Remove it after that or after the end of its connection.
//
// It still occupies the path to the leader. If expiry freed the window, a queue that is longer than the clients'
// timeout would sustain itself: appends would be sent as fast as they arrive, and no reply would report the congestion.
func (q *Queue[Value]) RetainExpired(now, lastCopySentAt clock.Instant, e *Entry[Value]) (isRetained bool) {
	if e.stage != stageInFlight {
		return false
	}
	s := e.sender
	q.adjustCounts(e, -1)
	e.sender, e.requestID, e.after = nil, "", ""
	e.overdueFrom = lastCopySentAt.Add(max(now.Sub(e.queuedAt)+roundTripAllowance, MinOverdueLatency))
	q.adjustCounts(e, 1)
	if s != nil && s.byteCount == 0 {
		q.senders.removeSender(s)
	}
	return true
}

// observeOverdueReplies marks for the leader, which cannot see a queue in the network or in its own sockets.
//
// The leader answers within an append's timeout, so a latency beyond that and a round trip proves such a queue, and not a slow disk.
// On a long path, the latency must also be twice the lowest one.
// A stall does not count, because replies wait in the sockets of a paused member. The replies behind a queue keep arriving.
// The mark lasts while the member refuses appends, because their retries would refill the queue within a round trip.
func (q *Queue[Value]) observeOverdueReplies(now clock.Instant, e *Entry[Value], reply Reply) {
	w := &q.window
	if reply.IsCallerGone {
		e.overdueFrom = e.sentAt.Add(MinOverdueLatency) // The client's own timeout is unknown, and has passed.
	}
	switch {
	case e.overdueFrom != 0 && now >= max(e.overdueFrom, e.sentAt.Add(2*w.lowestLatency)).Add(q.shedder.getStallDuration(now, e.sentAt)):
		w.overdueAt, w.markedUntil = now, now.Add(holdDuration)
	case now >= w.markedUntil:
		w.overdueAt = 0
	case w.overdueAt != 0 && (reply.IsNewlyStored || reply.IsDuplicate || reply.IsOverloaded) && now < q.shedder.overloadedUntil:
		w.markedUntil = now.Add(holdDuration)
	}
}
