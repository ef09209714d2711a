package admission

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/write/block"
)

// Grantor decides the credit that the leader states. It is the same for each client of every member, so it
// limits only the clients that send the most. The zero value limits none. It is safe for concurrent use.
//
// Appends that took the residence R would have taken the target T with T/R times the bytes in flight. Each block states the bytes
// that its client had in flight then, so the credit follows from the stored appends alone, however long they have waited.
type Grantor struct {
	backlogBytes atomic.Int64
	// limitBytes is 0 for maxCreditBytes.
	limitBytes  atomic.Int64
	isCongested atomic.Bool
	// These are a time.Duration. baseCommitDuration is the part of commitDuration that is no queue of batches.
	commitDuration, previousCommitDuration, baseCommitDuration, latency atomic.Int64
	// These are a clock.Instant: of the last stored append, the end of the last idle period and of the last stall.
	storedAt, busySince, resumedAt atomic.Int64
	// excusedUntil is leaderDrainFactor times as far ahead as the residence that stalls explain.
	excusedUntil atomic.Int64

	// throughput is in bytes a second. maxFactor is the interval's highest T/R, in units of 1/fixedPointScale.
	throughput, departedBytes, maxFactor atomic.Int64
	usage                                usageHistogram
	// The goroutine that sets intervalEnd to clock.Never owns the fields below it.
	intervalEnd atomic.Int64
	// The credit limits nothing from limitedUntil.
	limitedUntil clock.Instant
	// bestSample holds the samples, negated.
	bestSample clock.RecentMinimum
	trial      throughputTrial
}

// throughputTrial measures whether a lower credit costs throughput, in periods of at least one residence.
type throughputTrial struct {
	periodStart clock.Instant
	// recentThroughput is the higher of the last two periods, and bestThroughput that of the congestion.
	recentThroughput, bestThroughput float64
	// slowPeriodCount counts the last periods that missed bestThroughput.
	slowPeriodCount int
}

// Departure describes appends of one block that the leader has answered or deferred.
type Departure struct {
	// ClientBytes is the block's InFlightBytes.
	ByteCount, ClientBytes int
	// Transit lasts from the block's sending to its arrival, and Residence from then on.
	Transit, Residence time.Duration
	// Only stored appends measure the queue, because the others can overtake it.
	IsNewlyStored bool
}

// ObserveCommitDuration records the longest time from proposal to commit among the batches that have just committed.
// A slower disk or voter raises it in a step, and a queue of batches gradually.
func (g *Grantor) ObserveCommitDuration(duration time.Duration) {
	previous := time.Duration(g.commitDuration.Swap(int64(duration)))
	g.previousCommitDuration.Store(int64(previous))
	if g.isCongested.Load() {
		previous *= 2 // The credit itself allows more than the base.
	}
	if isStep(previous, duration) || g.backlogBytes.Load() < minBacklogBytes || int64(duration) < g.baseCommitDuration.Load() {
		g.baseCommitDuration.Store(int64(duration))
	}
}

func isStep(previous, current time.Duration) bool {
	return current >= 2*previous && current-previous >= 2*targetDelay
}

// ObserveArrival records a block that costs byteCount.
func (g *Grantor) ObserveArrival(now clock.Instant, byteCount int) {
	if g.backlogBytes.Add(int64(byteCount)) == int64(byteCount) {
		g.busySince.Store(int64(now))
	}
}

// ObserveDeparture must cover each byte of ObserveArrival once.
func (g *Grantor) ObserveDeparture(now clock.Instant, departure Departure) {
	backlogBytes := g.backlogBytes.Add(-int64(departure.ByteCount)) + int64(departure.ByteCount)
	if g.departedBytes.Add(int64(departure.ByteCount)); !departure.IsNewlyStored {
		return
	}
	latency := departure.Transit + departure.Residence
	g.latency.Add((int64(latency) - g.latency.Load()) / latencySmoothing)
	g.observeSilence(now, min(now.Sub(clock.Instant(g.storedAt.Swap(int64(now)))), latency))

	target := g.getTargetResidence(now)
	// The first appends of a burst are timely, however long it is. They must not raise the credit again.
	fittingBytes := float64(g.throughput.Load()) * target.Seconds()
	factor := min(float64(target)/float64(departure.Residence+1), max(fittingBytes/float64(backlogBytes), 1))
	factor = min(max(factor, minBacklogBytes/float64(backlogBytes)), maxCreditGrowth)
	raiseTo(&g.maxFactor, int64(factor*fixedPointScale))
	g.usage.addDeparture(&departure)
	if end := g.intervalEnd.Load(); int64(now) >= end && g.intervalEnd.CompareAndSwap(end, int64(clock.Never)) {
		g.finishInterval(now, departure.Residence, target, backlogBytes)
		g.intervalEnd.Store(int64(now.Add(creditInterval)))
	}
}

func raiseTo(maximum *atomic.Int64, value int64) {
	for current := maximum.Load(); value > current && !maximum.CompareAndSwap(current, value); {
		current = maximum.Load()
	}
}

// observeSilence lets the backlog of a stall at normal load drain in the leader, oldest first. Equal credits would starve the busiest members meanwhile.
func (g *Grantor) observeSilence(now clock.Instant, silence time.Duration) {
	if silence >= minStallDuration+2*time.Duration(g.previousCommitDuration.Load()) && !g.isCongested.Load() {
		g.excusedUntil.Store(int64(now.Add(leaderDrainFactor * min(g.getExcusedResidence(now)+silence*5/4, maxExcusedResidence))))
		g.resumedAt.Store(int64(now))
	}
}

func (g *Grantor) getExcusedResidence(now clock.Instant) time.Duration {
	return max(clock.Instant(g.excusedUntil.Load()).Sub(now), 0) / leaderDrainFactor
}

// getTargetResidence allows for the append's own commit, and half of the one in progress.
func (g *Grantor) getTargetResidence(now clock.Instant) time.Duration {
	commit := min(g.commitDuration.Load(), max(g.baseCommitDuration.Load(), int64(minBaseCommitDuration)))
	return max(time.Duration(commit)*3/2, g.getExcusedResidence(now)) + targetDelay
}

func (g *Grantor) finishInterval(now clock.Instant, residence, target time.Duration, backlogBytes int64) {
	factor := float64(g.maxFactor.Swap(0)) / fixedPointScale
	// As in CoDel, only a standing queue starts a limit: no append of the interval was timely.
	if factor < 1 || factor < heldFactor && now < g.limitedUntil {
		g.limitedUntil = now.Add(creditHoldDuration + target/2)
	}
	// A client above a new credit sends nothing for a while, so part of the queue has only the samples of smaller ones.
	sampleBytes := g.usage.takeCredit(factor)
	bestBytes := -int64(g.bestSample.ObserveSample(now, -time.Duration(sampleBytes), max(residence/3, 2*creditInterval)))
	limitBytes := min(max(bestBytes, 1), maxCreditBytes)
	if now >= g.limitedUntil {
		limitBytes = 0
	}
	isCongested := limitBytes > 0 && residence > target/2
	g.limitBytes.Store(limitBytes)
	g.isCongested.Store(isCongested)
	// A stall explains only a backlog that is not much longer than itself.
	isTooLong := float64(backlogBytes) > 2*g.trial.recentThroughput*g.getExcusedResidence(now).Seconds()
	if (backlogBytes < minBacklogBytes || isTooLong) && now.Sub(clock.Instant(g.resumedAt.Load())) >= minStallDuration {
		g.excusedUntil.Store(0)
	}
	if period := now.Sub(g.trial.periodStart); period >= max(residence, 2*targetDelay) {
		throughput := float64(g.departedBytes.Swap(0)) / period.Seconds()
		g.trial.recentThroughput = max(throughput, float64(g.throughput.Swap(int64(throughput))))
		g.adjustBaseCommitDuration(throughput, isCongested)
		g.trial.periodStart = now
	}
}

// adjustBaseCommitDuration corrects it by trial during congestion. It falls while commits take longer, for as long as that costs no throughput.
func (g *Grantor) adjustBaseCommitDuration(throughput float64, isCongested bool) {
	trial := &g.trial
	trial.bestThroughput = max(trial.bestThroughput, throughput)
	switch {
	case !isCongested:
		trial.bestThroughput, trial.slowPeriodCount = throughput, 0
	case throughput >= keptThroughputShare*trial.bestThroughput:
		trial.slowPeriodCount = 0
		if base := g.baseCommitDuration.Load(); g.commitDuration.Load() > base*5/4 {
			g.baseCommitDuration.Store(base * 3 / 4)
		}
	case trial.slowPeriodCount == 0:
		trial.slowPeriodCount++
	default:
		trial.bestThroughput, trial.slowPeriodCount = throughput, 0
		g.baseCommitDuration.Store(g.commitDuration.Load())
	}
}

// GetCredit returns what the leader states at now.
func (g *Grantor) GetCredit(now clock.Instant) block.Credit {
	credit := block.Credit{ByteCount: int(cmp.Or(g.limitBytes.Load(), maxCreditBytes)), Latency: time.Duration(g.latency.Load())}
	if g.backlogBytes.Load() > 0 {
		silence := now.Sub(clock.Instant(max(g.storedAt.Load(), g.busySince.Load())))
		credit.Latency, credit.IsCongested = max(credit.Latency, silence), g.isCongested.Load()
	}
	return credit
}

// HasBacklog reports whether enough appends are unanswered to delay the members' other messages.
func (g *Grantor) HasBacklog() bool { return g.backlogBytes.Load() >= 8*minBacklogBytes }
