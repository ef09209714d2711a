package feedplan

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// alternative is what a member knows of one source in its ranking.
type alternative struct {
	service.Endpoint
	isLeader bool
	watch

	// retryDelay is 0 unless a connection failed recently. The next one waits until retryTime.
	retryDelay time.Duration
	retryTime  clock.Instant
	// probation is 0 unless the source failed as a parent or candidate, which it last did at faultTime.
	probation time.Duration
	faultTime clock.Instant
}

// watch is a connection on which a source reports its log position and sends no batches.
type watch struct {
	// watchID is 0 while there is none.
	watchID     uint64
	hasReported bool
	// contactTime is when the watch was opened, or last reported.
	contactTime clock.Instant
	// memberLag is how far this member is behind the source, and sourceLag the reverse.
	memberLag, sourceLag lagMeter
	// isPunctual is true if the source has had no lag of lateReportLag since punctualTime.
	isPunctual   bool
	punctualTime clock.Instant
}

func (a *alternative) getReportedIndex() event.Index { return a.sourceLag.reachedIndex }

func (a *alternative) observeReport(now clock.Instant, index event.Index) {
	a.hasReported, a.contactTime = true, now
	a.memberLag.observeTarget(now, index)
	lag, hasReached := a.sourceLag.observeProgress(now, index)
	switch {
	case lag >= lateReportLag:
		a.isPunctual = false
	case !a.isPunctual && (hasReached || !a.sourceLag.isBehind()):
		a.isPunctual, a.punctualTime = true, now
	case a.isPunctual && now.Sub(a.punctualTime) >= redialBackoff.Max:
		a.retryDelay = 0
	}
}

// isCurrent reports whether the source is known to keep up with this member.
func (a *alternative) isCurrent(now clock.Instant) bool {
	return a.isPunctual && now < a.sourceLag.getDeadline(lateReportLag)
}

func (a *alternative) getWatchDeadline() clock.Instant {
	if a.watchID == 0 {
		return clock.Never
	}
	if !a.hasReported {
		return a.contactTime.Add(watchTimeout)
	}
	return max(a.contactTime.Add(watchTimeout), a.sourceLag.getDeadline(watchTimeout))
}

func (a *alternative) recordFailure(now clock.Instant) {
	a.watch, a.retryDelay = watch{}, redialBackoff.GetDelay(a.retryDelay)
	// The low bits of the time differ between members, which therefore do not redial a returning zone together.
	a.retryTime = now.Add(backoff.AddJitter(a.retryDelay, float64(uint64(now)%jitterSteps)/jitterSteps))
}

func (a *alternative) extendProbation(now clock.Instant) {
	if now.Sub(a.faultTime) >= probationRetention {
		a.probation = 0
	}
	a.probation, a.faultTime = probationBackoff.GetDelay(a.probation), now
}
