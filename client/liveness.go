package client

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/phi"
)

// livenessAction is what a session must do after a check.
type livenessAction uint8

const (
	actionWait livenessAction = iota
	actionPing
	// actionCompare dials another server, which replaces this one if it is measurably faster.
	actionCompare
	actionClose
)

// comparisonLimits limits the comparisons of a session and of those that replace it.
type comparisonLimits struct {
	budget phi.HedgeBudget
	// slowComparisonAt is the earliest time of a comparison for slowRoundTrip, and reportComparisonAt for isReportedSlow.
	slowComparisonAt, reportComparisonAt clock.Instant
}

// liveness judges one server by pings, which the server answers itself. A late call starts a
// ping and is no evidence, because the leader may be its cause. It reads no clock.
type liveness struct {
	silenceTimeout  time.Duration
	pingDelays      backoff.Policy
	roundTrips      phi.Model
	lastRoundTrip   time.Duration
	slowSampleCount int
	hasBeenFast     bool
	// isReportedSlow is true if the reply to the last ping said that the gateway's path to the leader is slow.
	isReportedSlow bool
	limits         comparisonLimits

	// silentSince is the last evidence of the server, or the start of the calls if that is later.
	silentSince clock.Instant
	pingDelay   time.Duration
	// pingedAt is the send time of the last ping, and periodicPingAt the latest time of the next.
	pingedAt, periodicPingAt clock.Instant
	isPingOutstanding        bool
	hasPingedSinceReply      bool
	// comparedSilence is how long a ping had waited at the last comparison, which was at comparedAt.
	comparedSilence time.Duration
	comparedAt      clock.Instant
}

func newLiveness(silenceTimeout time.Duration) liveness {
	return liveness{silenceTimeout: silenceTimeout, pingDelays: readPingDelays, pingDelay: readPingDelays.Min, roundTrips: phi.NewModel(roundTripBounds)}
}

// startWaiting records a call on an idle session. It reports whether to send a ping with the call,
// without which a timeout that noise has raised would never fall.
func (l *liveness) startWaiting(now clock.Instant) (needsSample bool) {
	if now.Sub(l.silentSince) >= sampleInterval {
		l.pingDelay = l.pingDelays.Min
	}
	l.silentSince, l.periodicPingAt = now, now.Add(l.silenceTimeout/pingsPerSilenceTimeout)
	return !l.isPingOutstanding && l.lastRoundTrip > 0 && l.roundTrips.GetTimeout() > roundTripBounds.MinTimeout && now.Sub(l.pingedAt) >= sampleInterval
}

func (l *liveness) recordPing(now clock.Instant) {
	if now.Sub(l.comparedAt) >= comparisonMemory {
		l.comparedSilence = 0
	}
	l.pingedAt, l.periodicPingAt, l.isPingOutstanding = now, now.Add(l.silenceTimeout/pingsPerSilenceTimeout), true
}

// recordPingReply takes no sample if isQueued, that is if the ping waited for the client's own traffic.
func (l *liveness) recordPingReply(now clock.Instant, isQueued bool) {
	if !isQueued {
		l.recordRoundTrip(now.Sub(l.pingedAt))
	}
	l.limits.budget.RecordRequest()
	l.silentSince, l.isPingOutstanding = now, false
}

func (l *liveness) recordRoundTrip(roundTrip time.Duration) {
	l.roundTrips.Observe(roundTrip)
	l.lastRoundTrip = max(roundTrip, 1)
	if l.slowSampleCount++; roundTrip <= slowRoundTrip {
		l.slowSampleCount, l.hasBeenFast = 0, true
	}
}

// takeSlowComparison reports whether to compare a server that answers, but always slowly or with isReportedSlow.
func (l *liveness) takeSlowComparison(now clock.Instant) bool {
	if l.isReportedSlow && now >= l.limits.reportComparisonAt {
		l.limits.reportComparisonAt = now.Add(reportComparisonInterval)
		return true
	}
	if l.slowSampleCount < minSlowSampleCount || l.hasBeenFast && l.slowSampleCount < minSlowedSampleCount || now < l.limits.slowComparisonAt {
		return false
	}
	l.limits.slowComparisonAt = now.Add(comparisonInterval)
	return true
}

func (l *liveness) recordReply(now clock.Instant) {
	if !l.hasPingedSinceReply {
		l.pingDelay = max(l.pingDelay/2, l.pingDelays.Min)
	}
	l.limits.budget.RecordRequest()
	l.silentSince, l.hasPingedSinceReply = now, false
}

// excludePause keeps a pause of this process out of the server's silence.
func (l *liveness) excludePause(now clock.Instant, pause time.Duration) {
	l.silentSince, l.pingedAt = min(l.silentSince.Add(pause), now), min(l.pingedAt.Add(pause), now)
}

// getPingSilence returns how long the outstanding ping has waited without any progress, or 0.
func (l *liveness) getPingSilence(now clock.Instant) time.Duration {
	if !l.isPingOutstanding {
		return 0
	}
	return now.Sub(max(l.silentSince, l.pingedAt))
}

// getPingTimeout adds a round trip to phi's timeout, in which TCP repairs the loss of one segment.
func (l *liveness) getPingTimeout() time.Duration {
	return l.roundTrips.GetTimeout() + l.roundTrips.GetMean()
}

func (l *liveness) getNextPingTime() clock.Instant {
	return min(l.silentSince.Add(l.pingDelay+l.roundTrips.GetMean()), l.periodicPingAt)
}

// getNextCheckTime is valid while calls are outstanding.
func (l *liveness) getNextCheckTime(now clock.Instant) clock.Instant {
	if !l.isPingOutstanding {
		return l.getNextPingTime()
	}
	wait := max(l.getPingTimeout(), 2*l.comparedSilence) - l.getPingSilence(now)
	if wait <= 0 {
		wait = l.pingDelay
	}
	return now.Add(min(wait, l.silenceTimeout/pingsPerSilenceTimeout))
}

// takeAction is valid while calls are outstanding. It returns actionCompare only if canCompare.
func (l *liveness) takeAction(now clock.Instant, canCompare bool) livenessAction {
	silence, mean := l.getPingSilence(now), l.roundTrips.GetMean()
	switch {
	case l.isPingOutstanding && now.Sub(l.silentSince) >= l.silenceTimeout:
		return actionClose
	case !l.isPingOutstanding && now >= l.getNextPingTime():
		if now < l.periodicPingAt {
			l.pingDelay, l.hasPingedSinceReply = l.pingDelays.GetDelay(l.pingDelay), true
		}
		return actionPing
	case canCompare && silence >= 2*l.comparedSilence && l.limits.budget.TryHedge(&l.roundTrips, silence-mean):
		l.comparedSilence, l.comparedAt = silence, now
		return actionCompare
	}
	return actionWait
}
