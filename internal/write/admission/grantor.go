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
	// commitDuration and latency are a time.Duration.
	commitDuration, latency atomic.Int64
	// progressAt is the clock.Instant of the last stored append, or of the arrival that ended an idle period.
	progressAt atomic.Int64

	// These describe the current round. maxEarliness is clock.Never minus its lowest residence.
	departedBytes, maxMemberBytes, maxEarliness atomic.Int64
	// The round ends when both are reached. The goroutine that sets roundEnd to clock.Never owns history.
	roundEnd, roundBytes atomic.Int64
	history              grantHistory
}

// grantHistory is what a round needs of the earlier ones.
type grantHistory struct {
	roundStart clock.Instant
	// residence is the last round's lowest, and baseResidence the part of it that is no queue.
	residence, baseResidence time.Duration
	// bestThroughput is in bytes a second, and 0 without congestion. slowRoundCount counts the last rounds that missed it.
	bestThroughput float64
	slowRoundCount int
}

// ObserveCommitDuration records the longest time from proposal to commit among the batches that have just committed.
func (g *Grantor) ObserveCommitDuration(duration time.Duration) {
	g.commitDuration.Store(int64(duration))
}

// ObserveArrival records a block that costs byteCount. memberBytes is its InFlightBytes.
func (g *Grantor) ObserveArrival(now clock.Instant, byteCount, memberBytes int) {
	if g.backlogBytes.Add(int64(byteCount)) == int64(byteCount) {
		g.progressAt.Store(int64(now))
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
	g.progressAt.Store(int64(now))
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
	h.observeRound(residence, throughput, backlogBytes, wasCongested)
	h.roundStart = now

	// An append waits for at most two commits, unless batches queue up for a voter's link.
	target := 2*min(h.baseResidence, time.Duration(g.commitDuration.Load())) + targetDelay
	factor := min(max(throughput*target.Seconds()/float64(backlogBytes), minCreditFactor), maxCreditFactor)
	switch {
	case backlogBytes < minBacklogBytes || residence <= target && !wasCongested:
		factor = maxCreditFactor
	case factor < 1 && memberBytes > 0:
		limitBytes = min(limitBytes, memberBytes)
	}
	limitBytes = min(max(int64(float64(limitBytes)*factor), minCreditBytes), maxCreditBytes)
	g.limitBytes.Store(limitBytes)
	g.isCongested.Store(factor < 1 || memberBytes*maxCreditFactor >= limitBytes)
	// The effect of a lower credit shows only once the present backlog has departed.
	if factor >= 1 {
		backlogBytes = 0
	}
	g.roundBytes.Store(min(backlogBytes, g.backlogBytes.Load()))
}

// observeRound raises baseResidence only on evidence that the residence is no queue.
func (h *grantHistory) observeRound(residence time.Duration, throughput float64, backlogBytes int64, isCongested bool) {
	if h.bestThroughput = max(h.bestThroughput, throughput); !isCongested {
		h.bestThroughput = 0
	}
	if h.slowRoundCount++; throughput >= lostThroughputShare*h.bestThroughput {
		h.slowRoundCount = 0
	}
	if h.slowRoundCount == 2 {
		h.baseResidence, h.bestThroughput = residence, throughput
	}
	if backlogBytes < minBacklogBytes || !isCongested && residence >= stepFactor*h.residence {
		h.baseResidence = residence
	}
	h.residence, h.baseResidence = residence, min(h.baseResidence, residence)
}

// GetCredit returns what the leader states at now.
func (g *Grantor) GetCredit(now clock.Instant) block.Credit {
	credit := block.Credit{ByteCount: int(cmp.Or(g.limitBytes.Load(), maxCreditBytes)), Latency: time.Duration(g.latency.Load())}
	if g.backlogBytes.Load() > 0 {
		credit.Latency, credit.IsCongested = max(credit.Latency, now.Sub(clock.Instant(g.progressAt.Load()))), g.isCongested.Load()
	}
	return credit
}

// HasBacklog reports whether enough appends are unanswered to delay the members' other messages.
func (g *Grantor) HasBacklog() bool { return g.backlogBytes.Load() >= 8*minBacklogBytes }
