package admission

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// shedder decides how long an append may wait in the Queue.
type shedder struct {
	// resumedAt is the first reply after the last stall, and stalledAt the last one before it.
	lastReplyAt, stalledAt, resumedAt clock.Instant
	// initialWait is the age of the oldest append at congestionStart. A stall or a slower path caused that backlog.
	initialWait                      time.Duration
	congestionStart, overloadedUntil clock.Instant
}

func (s *shedder) isStalled(now clock.Instant) bool {
	return s.lastReplyAt == 0 || now.Sub(s.lastReplyAt) >= stallTimeout
}

// getStallDuration returns the part of the current or last stall that followed sentAt.
func (s *shedder) getStallDuration(now, sentAt clock.Instant) time.Duration {
	if s.isStalled(now) {
		return now.Sub(max(s.lastReplyAt, sentAt))
	}
	return max(0, s.resumedAt.Sub(max(s.stalledAt, sentAt)))
}

// observeReply alone starts an overload, because a silence may be the start of a stall.
func (s *shedder) observeReply(now, answeredQueuedAt, oldestQueuedAt clock.Instant, isCongested bool) {
	if s.isStalled(now) {
		s.stalledAt, s.resumedAt = s.lastReplyAt, now
	}
	if s.lastReplyAt = now; (s.resumedAt == now || !isCongested) && now >= s.overloadedUntil {
		s.congestionStart, s.initialWait = now, max(now.Sub(answeredQueuedAt), s.getBacklogDelay(now))
	}
	if now.Sub(oldestQueuedAt) >= max(maxWait, s.getBacklogDelay(now)*3/2) {
		s.prolongOverload(now)
	}
}

func (s *shedder) getBacklogDelay(now clock.Instant) time.Duration {
	return max(0, s.initialWait-now.Sub(s.congestionStart)/drainFactor)
}

// prolongOverload outlasts a short stall. Any longer, and rare refusals would sustain each other after the overload.
func (s *shedder) prolongOverload(now clock.Instant) { s.overloadedUntil = now.Add(2 * stallTimeout) }

// getPriority returns for how many targetDelays an append may wait in an overload. With equal odds
// for each attempt, some appends are refused until their timeout while most never are.
//
// An unnumbered attempt gets its priority from the clock: a constant would let the clients that do
// count starve it, and a random number for each append would leave gaps in a pipelined chain.
func getPriority(now clock.Instant, attemptNumber uint32) uint8 {
	if attemptNumber == 0 {
		return uint8(maxPriority - now.Sub(0).Milliseconds()%maxPriority)
	}
	return uint8(min(attemptNumber, maxPriority))
}
