package feedplan

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	// IdleNoticeDelay is the time after its last batch at which a parent reports its position.
	// Longer silence after a batch is thus a failure, and an idle feed needs no heartbeats.
	IdleNoticeDelay = 50 * time.Millisecond

	// silenceTimeout bounds a parent's silence after a batch, and a candidate's time to qualify.
	silenceTimeout = 200 * time.Millisecond
	// lagTimeout bounds the time to reach a known commit index. It exceeds silenceTimeout, so
	// that a parent replaces its own silent parent before its children leave.
	lagTimeout = 400 * time.Millisecond
	// After all candidates have failed, a member tries them again after reconnectDelay if it
	// has no parent, and after upgradeDelay otherwise.
	reconnectDelay = 50 * time.Millisecond
	upgradeDelay   = time.Second
	// Each timeout doubles the next, or a link too slow for one large batch would never deliver it.
	maxBackoffShift   = 4
	backoffResetDelay = 5 * time.Second
)

// Subscription is one connection to a parent. Its ID is never reused, and 0 means none.
type Subscription struct {
	ID     uint64
	Source service.Endpoint
}

// ParentSelector chooses the feed's source. A candidate replaces the parent only after it has
// shown that it is current, so trying a better-ranked member that is still down adds no lag.
// The zero value is ready to use.
type ParentSelector struct {
	parent, candidate Subscription
	lastID            uint64
	// silenceDeadline is clock.Never while the parent is idle.
	silenceDeadline clock.Instant
	// The candidate must report requiredIndex by candidateDeadline.
	requiredIndex     event.Index
	candidateDeadline clock.Instant
	// The member must reach lagIndex by lagDeadline.
	lagIndex    event.Index
	lagDeadline clock.Instant
	// failed holds the sources to skip. It is cleared at retryTime, which is 0 until set.
	failed    []service.Endpoint
	retryTime clock.Instant

	backoffShift int
	backoffTime  clock.Instant
}

// Selection is the set of subscriptions that must be open.
type Selection struct {
	Parent, Candidate Subscription
	// Deadline is the latest time for the next call of SelectSubscriptions.
	Deadline clock.Instant
}

// SelectSubscriptions applies timeouts and chooses a candidate. ranking is from Topology.RankParents,
// tipIndex is the member's tip, and commitIndex the highest index known to be committed.
func (s *ParentSelector) SelectSubscriptions(now clock.Instant, ranking []service.Endpoint, tipIndex, commitIndex event.Index) Selection {
	if now.Sub(s.backoffTime) >= backoffResetDelay {
		s.backoffShift = 0
	}
	if tipIndex >= s.lagIndex {
		s.lagIndex, s.lagDeadline = commitIndex, clock.Never
		if commitIndex > tipIndex {
			s.lagDeadline = now.Add(lagTimeout << s.backoffShift)
		}
	}
	if s.parent.ID != 0 && now >= min(s.silenceDeadline, s.lagDeadline) {
		s.ObserveFailure(s.parent.ID)
		s.increaseBackoff(now)
	}
	if s.candidate.ID != 0 && now >= s.candidateDeadline {
		s.ObserveFailure(s.candidate.ID)
	}
	if s.candidate.ID == 0 {
		s.requiredIndex = max(tipIndex, commitIndex)
		s.chooseCandidate(now, ranking)
	}
	return Selection{Parent: s.parent, Candidate: s.candidate, Deadline: s.getDeadline()}
}

func (s *ParentSelector) chooseCandidate(now clock.Instant, ranking []service.Endpoint) {
	if s.retryTime != 0 && now >= s.retryTime {
		s.failed, s.retryTime = nil, 0
	}
	for _, source := range ranking {
		if source == s.parent.Source {
			break
		}
		if !slices.Contains(s.failed, source) {
			s.lastID++
			s.candidate = Subscription{ID: s.lastID, Source: source}
			s.candidateDeadline = now.Add(silenceTimeout << s.backoffShift)
			return
		}
	}
	switch {
	case s.retryTime != 0:
	case s.parent.ID == 0:
		s.retryTime = now.Add(reconnectDelay << s.backoffShift)
		s.increaseBackoff(now)
	case len(s.failed) > 0:
		s.retryTime = now.Add(upgradeDelay)
	}
}

func (s *ParentSelector) increaseBackoff(now clock.Instant) {
	s.backoffShift, s.backoffTime = min(s.backoffShift+1, maxBackoffShift), now
}

func (s *ParentSelector) getDeadline() clock.Instant {
	deadline := clock.Never
	if s.parent.ID != 0 {
		deadline = min(s.silenceDeadline, s.lagDeadline)
	}
	if s.candidate.ID != 0 {
		return min(deadline, s.candidateDeadline)
	}
	if s.retryTime != 0 {
		return min(deadline, s.retryTime)
	}
	return deadline
}

// ObserveFrame records that the source of subscription id has sourceIndex, as shown by batches
// or by a report of its position. It returns true if SelectSubscriptions must be called before its deadline.
func (s *ParentSelector) ObserveFrame(now clock.Instant, id uint64, sourceIndex event.Index, hasBatches bool) (mustSelect bool) {
	if id == s.candidate.ID && sourceIndex >= s.requiredIndex {
		s.parent, s.candidate, s.lagIndex = s.candidate, Subscription{}, 0
		mustSelect = true
	}
	if id != s.parent.ID {
		return false
	}
	previousDeadline := s.silenceDeadline
	s.silenceDeadline = clock.Never
	if hasBatches {
		s.silenceDeadline = now.Add(silenceTimeout << s.backoffShift)
	}
	return mustSelect || s.silenceDeadline < previousDeadline
}

// ObserveFailure records the end of subscription id. Call SelectSubscriptions afterwards.
func (s *ParentSelector) ObserveFailure(id uint64) {
	switch id {
	case s.parent.ID:
		// Earlier failures are cleared, so that the leader is chosen only after every other
		// source has failed again.
		s.failed, s.retryTime = []service.Endpoint{s.parent.Source}, 0
		s.parent = Subscription{}
	case s.candidate.ID:
		s.failed = append(s.failed, s.candidate.Source)
		s.candidate = Subscription{}
	}
}
