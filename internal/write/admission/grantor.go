package admission

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/write/block"
)

// Grantor decides the credit that the leader states. It is the same for all members, so it limits only
// those that send the most. The zero value limits none. It is safe for concurrent use.
//
// It works in rounds. Each scales the credit so that the backlog takes targetDelay longer than the commits explain.
type Grantor struct {
	backlogBytes atomic.Int64
	// limitBytes is 0 for maxCreditBytes.
	limitBytes  atomic.Int64
	isCongested atomic.Bool
	// These are a time.Duration. baseCommitDuration is the part of commitDuration that is no queue of batches.
	commitDuration, baseCommitDuration, latency atomic.Int64
	// These are a clock.Instant: of the last stored append, and of the arrival that ended the last idle period.
	storedAt, busySince atomic.Int64

	// These describe the current round. maxEarliness is clock.Never minus its lowest residence.
	departedBytes, maxMemberBytes, maxEarliness, maxSilence atomic.Int64
	// The round ends when both are reached. The goroutine that sets roundEnd to clock.Never owns history.
	roundEnd, roundBytes atomic.Int64
	history              grantHistory
}

// grantHistory is what a round needs of the earlier ones.
type grantHistory struct {
	roundStart clock.Instant
	// residence is the last round's lowest, and backlogBytes that at its end.
	residence    time.Duration
	backlogBytes int64
	// drainRoundCount is positive while the backlog is that of a stall, which is no overload.
	drainRoundCount int
	// bestThroughput is in bytes a second, and 0 without congestion. slowRoundCount counts the last rounds that missed it.
	bestThroughput float64
	slowRoundCount int
}

// ObserveCommitDuration records the longest time from proposal to commit among the batches that have just committed.
// A slower disk or voter raises it in a step, and a queue of batches gradually.
func (g *Grantor) ObserveCommitDuration(duration time.Duration) {
	previous := time.Duration(g.commitDuration.Swap(int64(duration)))
	if isStep(previous, duration) || int64(duration) < g.baseCommitDuration.Load() || g.backlogBytes.Load() < minBacklogBytes {
		g.baseCommitDuration.Store(int64(duration))
	}
}

func isStep(previous, current time.Duration) bool {
	return current >= 2*previous && current-previous >= 2*targetDelay
}

// ObserveArrival records a block that costs byteCount. memberBytes is its InFlightBytes.
func (g *Grantor) ObserveArrival(now clock.Instant, byteCount, memberBytes int) {
	if g.backlogBytes.Add(int64(byteCount)) == int64(byteCount) {
		g.busySince.Store(int64(now))
	}
	raiseTo(&g.maxMemberBytes, int64(memberBytes))
}

// ObserveDeparture records appends that were answered or deferred residence after their arrival, which followed their
// sending by transit. Only stored appends measure the queue, because the others can overtake it.
func (g *Grantor) ObserveDeparture(now clock.Instant, byteCount int, residence, transit time.Duration, isNewlyStored bool) {
	backlogBytes, departedBytes := g.backlogBytes.Add(-int64(byteCount))+int64(byteCount), g.departedBytes.Add(int64(byteCount))
	if !isNewlyStored {
		return
	}
	raiseTo(&g.maxSilence, int64(now)-g.storedAt.Swap(int64(now)))
	g.latency.Add((int64(residence+transit) - g.latency.Load()) / latencySmoothing)
	raiseTo(&g.maxEarliness, int64(clock.Never)-int64(residence))
	if end := g.roundEnd.Load(); int64(now) >= end && departedBytes >= g.roundBytes.Load() && g.roundEnd.CompareAndSwap(end, int64(clock.Never)) {
		g.finishRound(now, backlogBytes, residence)
		g.roundEnd.Store(int64(now.Add(targetDelay)))
	}
}

func raiseTo(maximum *atomic.Int64, value int64) {
	for current := maximum.Load(); value > current && !maximum.CompareAndSwap(current, value); {
		current = maximum.Load()
	}
}

func (g *Grantor) finishRound(now clock.Instant, backlogBytes int64, lastResidence time.Duration) {
	h, wasCongested := &g.history, g.isCongested.Load()
	residence := min(time.Duration(int64(clock.Never)-g.maxEarliness.Swap(0)), lastResidence)
	throughput := float64(g.departedBytes.Swap(0)) / max(now.Sub(h.roundStart), targetDelay).Seconds()
	memberBytes, limitBytes := g.maxMemberBytes.Swap(0), cmp.Or(g.limitBytes.Load(), maxCreditBytes)
	hasStalled := time.Duration(g.maxSilence.Swap(0)) >= minStallDuration+2*h.residence
	h.observeBacklog(backlogBytes, hasStalled && !wasCongested)
	h.roundStart, h.residence = now, residence
	g.adjustBaseCommitDuration(throughput, wasCongested)

	// An append waits for at most two commits.
	excused := min(2*g.commitDuration.Load(), max(2*g.baseCommitDuration.Load(), int64(minExcusedResidence)))
	target := time.Duration(excused) + targetDelay
	factor := min(max(throughput*target.Seconds()/float64(backlogBytes), minCreditFactor), maxCreditFactor)
	switch {
	case backlogBytes < minBacklogBytes || h.drainRoundCount > 0 || residence <= target && !wasCongested:
		factor = maxCreditFactor
	case factor < 1 && memberBytes > 0:
		limitBytes = min(limitBytes, memberBytes)
	}
	limitBytes = min(max(int64(float64(limitBytes)*factor), minCreditBytes), maxCreditBytes)
	g.limitBytes.Store(limitBytes)
	g.isCongested.Store(factor < 1 || memberBytes*maxCreditFactor >= limitBytes)
	// The effect of the new credit shows only once the present backlog has departed.
	g.roundBytes.Store(g.backlogBytes.Load())
}

// observeBacklog excuses the backlog of a stall while it arrives, and then while it shrinks. All members then wait alike.
func (h *grantHistory) observeBacklog(backlogBytes int64, hasStalled bool) {
	switch {
	case hasStalled:
		h.drainRoundCount = stallRoundCount
	case h.drainRoundCount > 1 || h.drainRoundCount == 1 && float64(backlogBytes) > drainShare*float64(h.backlogBytes):
		h.drainRoundCount--
	}
	h.backlogBytes = backlogBytes
}

// adjustBaseCommitDuration corrects it by experiment during congestion. It falls for as long as that costs no throughput.
func (g *Grantor) adjustBaseCommitDuration(throughput float64, isCongested bool) {
	h := &g.history
	if h.bestThroughput = max(h.bestThroughput, throughput); !isCongested {
		h.bestThroughput, h.slowRoundCount = 0, 0
		return
	}
	if throughput >= lostThroughputShare*h.bestThroughput {
		h.slowRoundCount = 0
		g.baseCommitDuration.Store(int64(drainShare * float64(g.baseCommitDuration.Load())))
	} else if h.slowRoundCount++; h.slowRoundCount == 2 {
		h.bestThroughput, h.slowRoundCount = throughput, 0
		g.baseCommitDuration.Store(g.commitDuration.Load())
	}
}

// GetCredit returns what the leader states at now.
func (g *Grantor) GetCredit(now clock.Instant) block.Credit {
	credit := block.Credit{ByteCount: int(cmp.Or(g.limitBytes.Load(), maxCreditBytes)), Latency: time.Duration(g.latency.Load())}
	if g.backlogBytes.Load() > 0 {
		credit.Latency, credit.IsCongested = max(credit.Latency, now.Sub(clock.Instant(max(g.storedAt.Load(), g.busySince.Load())))), g.isCongested.Load()
	}
	return credit
}

// HasBacklog reports whether enough appends are unanswered to delay the members' other messages.
func (g *Grantor) HasBacklog() bool { return g.backlogBytes.Load() >= 8*minBacklogBytes }
