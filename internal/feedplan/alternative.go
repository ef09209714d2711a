package feedplan

import (
	"time"

	"github.com/quorlog/quorlog/internal/backoff"
	"github.com/quorlog/quorlog/internal/clock"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/service"
)

const (
	// lateReportLag is the lag behind this member from which an alternative is no use to it.
	lateReportLag = ReportInterval + maxParentLag
	// watchTimeout closes a watch that owes a report. Its peer may be a process that no longer exists.
	watchTimeout = 2 * time.Second
	// probationRetention is how long a source must have had no fault for its next one to count as the first.
	probationRetention = time.Minute
)

var (
	// redialBackoff separates the connections to a source that keeps failing.
	redialBackoff = backoff.Policy{Min: 50 * time.Millisecond, Max: time.Second}
	// probationBackoff is how long a former parent must be punctual before the member returns to it.
	probationBackoff = backoff.Policy{Min: time.Second, Max: 16 * time.Second}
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

// watch is a connection on which a source reports its tip and sends no batches.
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
	a.retryTime = now.Add(a.retryDelay)
}

func (a *alternative) extendProbation(now clock.Instant) {
	if now.Sub(a.faultTime) >= probationRetention {
		a.probation = 0
	}
	a.probation, a.faultTime = probationBackoff.GetDelay(a.probation), now
}
