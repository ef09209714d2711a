package sequencer

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/problem"
)

// getOrderDeadline reserves the end of an attempt's time for the commit, or for the refusal to
// reach the producer. Without the margin, a long queue would order only appends that are about
// to time out, and goodput would fall to zero.
//
// A request that has waited before Submit still needs time for a commit. That takes at least the age of the oldest
// uncommitted batch. Only a quarter of the timeout is reserved, because on slow disks a retry learns the offset.
func (s *Sequencer) getOrderDeadline(now clock.Instant, request *Request) clock.Instant {
	commitMargin := min(s.window.getOldestAge(now), request.Append.Timeout/4)
	return request.Deadline.Add(-min(max(request.Deadline.Sub(now)/4, commitMargin), maxOrderMargin))
}

// GetConfirmationTimeout returns the time for the heartbeat round that Replies.SplitUnconfirmed asks for.
// A commit is such a round and a sync, so the time follows the distance between the voters.
func (s *Sequencer) GetConfirmationTimeout() time.Duration {
	return max(maxOrderMargin, 2*s.commitDuration)
}

// reserveConfirmationTime ends the wait for a predecessor early enough to confirm that it is missing.
func (s *Sequencer) reserveConfirmationTime(current *attempt) {
	if margin := s.GetConfirmationTimeout(); margin > maxOrderMargin {
		expiry := &s.pending.orderDeadlines[current.setIndex]
		*expiry = min(*expiry, current.Deadline.Add(-min(margin, current.Deadline.Sub(current.arrivalTime)/2)))
		s.nextExpiry = min(s.nextExpiry, *expiry)
	}
}

// GetNextExpiry returns when to call NextBatch even without new inputs, or clock.Never.
func (s *Sequencer) GetNextExpiry() clock.Instant { return min(s.nextExpiry, s.nextBatchAt) }

// expireAttempts scans all attempts and uncommitted appends. In a healthy cluster that happens once for each
// timeout period, which costs less than a priority queue operation for each append.
func (s *Sequencer) expireAttempts(now clock.Instant) {
	if now < s.nextExpiry {
		return
	}
	cutoff := now.Add(time.Duration(len(s.pending.attempts)+s.window.appendCount) * scanIntervalPerAttempt)
	expired, nextExpiry := s.pending.selectExpired(cutoff)
	s.nextExpiry = nextExpiry
	for i := range s.window.batches {
		s.nextExpiry = min(s.nextExpiry, s.failOrderedAppends(&s.window.batches[i], cutoff, errMayStillCommit))
	}
	for _, current := range expired {
		if current.isHeldInChain || current.link.GetList() == &s.released {
			s.refuseAttempt(current, errChainIncomplete)
		} else if current.isWaitingForPredecessor() && current.predecessor.status == statusAbsent {
			s.refuseAttempt(current, newPredecessorMissingError(current))
		} else if current.isKafkaBatchWithUnreadPredecessor() {
			s.refuseAttempt(current, problem.ErrUnreadablePredecessor)
		} else if current.isHeld {
			s.refuseAttempt(current, errExpiredWhileHeld)
		} else {
			s.refuseAttempt(current, errExpiredUnordered)
		}
	}
}
