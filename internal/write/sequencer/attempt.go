package sequencer

import (
	"cmp"
	"container/heap"
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/memory/intrusive"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// GetQueuedBytes returns what an append counts toward Limits.MaxPendingBytes.
func GetQueuedBytes(request *event.Append) int { return request.Size() + attemptOverheadBytes }

// attempt is an admitted Request until it has a reply, or is in a batch.
type attempt struct {
	*Request
	state *idState
	// predecessor is the state of Append.After, or nil.
	predecessor *idState
	arrivalTime clock.Instant
	byteCount   int
	// isHeld is true while the attempt waits for a predecessor or a deferred lookup.
	isHeld bool
	// isDetached is true once Request shares no memory with its block.
	isDetached bool

	// isHeldInChain is true while the attempt is at heapIndex in chain.held.
	isHeldInChain bool
	heapIndex     int
	// chain is the state of ChainPosition's chain until the attempt is settled, and otherwise nil.
	chain *chainState
	// requiredCommitIndex is valid in Sequencer.awaitingCommit and Sequencer.awaitingState.
	requiredCommitIndex event.Index
	// versionLookup is nil unless the append has versions that may be on the disk.
	versionLookup *logstate.VersionLookup

	arrivalNumber uint64
	setIndex      int
	link          intrusive.Link[attempt]
}

func (a *attempt) isWaitingForPredecessor() bool {
	return a.predecessor != nil && a.link.GetList() == &a.predecessor.waiters
}

type attemptList = intrusive.List[attempt]

func (a *attempt) addTo(list *attemptList) { list.PushBack(a, &a.link) }

// markReady queues an attempt that is in no list for a batch.
func (s *Sequencer) markReady(current *attempt, isFirst bool) {
	if s.readyBytes += current.byteCount; isFirst {
		s.ready.PushFront(current, &current.link)
		return
	}
	if last := s.ready.GetLast(); current.Append.Frame == nil && last != nil && last.Append.Frame != nil {
		s.hasUnframedAfterFrame = true
	}
	current.addTo(&s.ready)
}

// attemptSet is a set with constant-time removal and a deterministic order.
type attemptSet struct {
	attempts []*attempt
	// orderDeadlines[i] is when attempts[i] is refused unless its request ID has been ordered.
	// It is separate, so that a scan for expired attempts has no cache miss for the others.
	orderDeadlines []clock.Instant
	byteCount      int
	arrivalCount   uint64
	free           freeList[attempt]
}

func (s *attemptSet) add(request *Request, orderDeadline clock.Instant) *attempt {
	added := s.free.takeObject()
	*added = attempt{Request: request, byteCount: GetQueuedBytes(&request.Append), arrivalNumber: s.arrivalCount, setIndex: len(s.attempts)}
	s.attempts, s.orderDeadlines = append(s.attempts, added), append(s.orderDeadlines, orderDeadline)
	s.byteCount += added.byteCount
	s.arrivalCount++
	return added
}

func (s *attemptSet) remove(removed *attempt) {
	lastIndex := len(s.attempts) - 1
	moved := s.attempts[lastIndex]
	s.attempts[removed.setIndex], moved.setIndex = moved, removed.setIndex
	s.attempts[lastIndex], s.orderDeadlines[removed.setIndex] = nil, s.orderDeadlines[lastIndex]
	s.attempts, s.orderDeadlines = s.attempts[:lastIndex], s.orderDeadlines[:lastIndex]
	s.byteCount -= removed.byteCount
}

// selectAttempts returns the matching attempts in arrival order.
func (s *attemptSet) selectAttempts(matches func(*attempt) bool) []*attempt {
	var selected []*attempt
	for _, current := range s.attempts {
		if matches(current) {
			selected = append(selected, current)
		}
	}
	return sortByArrival(selected)
}

// selectExpired returns, in arrival order, the attempts that expire by cutoff. nextExpiry is not later than that of any other.
func (s *attemptSet) selectExpired(cutoff clock.Instant) (expired []*attempt, nextExpiry clock.Instant) {
	nextExpiry = clock.Never
	for i, expiry := range s.orderDeadlines {
		if expiry <= cutoff && s.attempts[i].state.status == statusOrdered {
			expiry = s.attempts[i].Deadline
		}
		if expiry <= cutoff {
			expired = append(expired, s.attempts[i])
		} else {
			nextExpiry = min(nextExpiry, expiry)
		}
	}
	return sortByArrival(expired), nextExpiry
}

// sortByArrival orders replies, so that a gateway that resends on each reply keeps its chains in order.
func sortByArrival(attempts []*attempt) []*attempt {
	slices.SortFunc(attempts, func(a, b *attempt) int { return cmp.Compare(a.arrivalNumber, b.arrivalNumber) })
	return attempts
}

// unlinkAttempt removes an attempt from its list or heap, if any, and returns it.
func (s *Sequencer) unlinkAttempt(current *attempt) *attempt {
	if current.isHeld {
		current.isHeld = false
		s.heldBytes -= current.byteCount
		s.heldCount--
	}
	if current.isHeldInChain {
		heap.Remove(&current.chain.held, current.heapIndex)
	}
	if current.link.GetList() == &s.ready {
		s.readyBytes -= current.byteCount
	}
	current.link.Remove()
	return current
}

// removeAttempt accompanies every reply to an attempt, so an attempt cannot be ordered after its refusal.
func (s *Sequencer) removeAttempt(current *attempt) {
	s.unlinkAttempt(current)
	current.state.attemptCount--
	s.ids.release(current.state)
	if current.predecessor != nil {
		s.ids.release(current.predecessor)
	}
	if current.chain != nil {
		current.chain.attemptCount--
	}
	s.pending.remove(current)
}

// recycleAttempt is removeAttempt for an attempt that no caller uses afterwards.
func (s *Sequencer) recycleAttempt(current *attempt) {
	s.removeAttempt(current)
	current.Request = nil
	s.pending.free.addObject(current)
}
