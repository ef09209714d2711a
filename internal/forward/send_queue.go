package forward

// sendQueue finds the copies that wait on the leader for a predecessor or the archive, without a
// message from the leader. The leader stores all other appends in the order of their arrival, so a
// copy waits if a later one has been stored. Such a copy is in no queue that new appends join.
type sendQueue[Token any] struct {
	// first and last are the ends of a list of the appends whose latest copy went to a voter, and
	// is neither answered nor overtaken, in the order of sending.
	first, last *attempt[Token]
	// overtakenCount counts the attempts with isOvertaken.
	overtakenCount int
}

// sendQueueEntry is an attempt's state in the sendQueue.
type sendQueueEntry[Token any] struct {
	previous, next        *attempt[Token]
	isQueued, isOvertaken bool
}

func (q *sendQueue[Token]) add(a *attempt[Token]) {
	a.sendQueueEntry = sendQueueEntry[Token]{isQueued: true}
	q.linkNeighbors(q.last, a)
	q.linkNeighbors(a, nil)
}

// remove accepts an attempt in any state.
func (q *sendQueue[Token]) remove(a *attempt[Token]) {
	if a.isQueued {
		q.linkNeighbors(a.previous, a.next)
	} else if a.isOvertaken {
		q.overtakenCount--
	}
	a.sendQueueEntry = sendQueueEntry[Token]{}
}

// linkNeighbors makes two attempts adjacent. nil denotes an end of the list.
func (q *sendQueue[Token]) linkNeighbors(previous, next *attempt[Token]) {
	if previous == nil {
		q.first = next
	} else {
		previous.next = next
	}
	if next == nil {
		q.last = previous
	} else {
		next.previous = previous
	}
}

// observeReply takes the reply to a's latest copy.
func (q *sendQueue[Token]) observeReply(a *attempt[Token], reply *Reply) {
	for a.isQueued && reply.isNewlyStored() && q.first != a {
		overtaken := q.first
		q.remove(overtaken)
		overtaken.isOvertaken = true
		q.overtakenCount++
	}
	q.remove(a)
}

// GetOvertakenCount returns how many unanswered copies were sent before one that has been stored.
func (f *Forwarder[Token]) GetOvertakenCount() int { return f.pending.sent.overtakenCount }
