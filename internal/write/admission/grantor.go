package admission

import (
	"cmp"
	"math"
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
	// MaxPendingBytes, unless 0, is the size of the leader's queue. It must not change after the first call.
	MaxPendingBytes int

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

	// These describe the current interval. maxEarliness is clock.Never minus its lowest residence.
	// A service rate is an append's backlog at its arrival divided by its residence, in bytes a second.
	departedBytes, maxEarliness, maxServiceRate atomic.Int64
	usage                                       usageHistogram
	// The goroutine that sets intervalEnd to clock.Never owns the fields below it.
	intervalEnd atomic.Int64
	// The credit limits nothing from limitedUntil.
	limitedUntil clock.Instant
	// bestSample holds the intervals' credits, negated.
	bestSample clock.RecentMinimum
	// peakBacklogBytes decays with each interval, so that a gap in the arrivals raises no credit.
	peakBacklogBytes float64
	// Throughput is in bytes a second, over periods of at least one residence. recentThroughput is the higher of the last two.
	periodStart                      clock.Instant
	lastThroughput, recentThroughput float64
	isServiceSlow                    bool
	bestServiceRate                  int64
}

// Departure describes appends of one block that the leader has answered or deferred.
type Departure struct {
	// ClientBytes is the block's InFlightBytes, and BacklogBytes the result of its ObserveArrival.
	ByteCount, ClientBytes, BacklogBytes int
	// Transit lasts from the block's sending to its arrival, and Residence from then on.
	Transit, Residence time.Duration
	IsNewlyStored      bool
}

// ObserveCommitDuration records the longest time from proposal to commit among the batches that have just committed.
// A slower disk or voter raises it in a step, and a queue of batches gradually.
func (g *Grantor) ObserveCommitDuration(duration time.Duration) {
	previous := time.Duration(g.commitDuration.Swap(int64(duration)))
	g.previousCommitDuration.Store(int64(previous))
	if isStep(previous, duration) && !g.isCongested.Load() || g.backlogBytes.Load() < minBacklogBytes || int64(duration) < g.baseCommitDuration.Load() {
		g.baseCommitDuration.Store(int64(duration))
	}
}

func isStep(previous, current time.Duration) bool {
	return current >= 2*previous && current-previous >= 2*targetDelay
}

// ObserveArrival records a block that costs byteCount, and returns the backlog with it.
func (g *Grantor) ObserveArrival(now clock.Instant, byteCount int) (backlogBytes int) {
	if backlogBytes = int(g.backlogBytes.Add(int64(byteCount))); backlogBytes == byteCount {
		g.busySince.Store(int64(now))
	}
	return backlogBytes
}

// ObserveDeparture must cover each byte of ObserveArrival once.
func (g *Grantor) ObserveDeparture(now clock.Instant, departure Departure) {
	backlogBytes := g.backlogBytes.Add(-int64(departure.ByteCount)) + int64(departure.ByteCount)
	g.departedBytes.Add(int64(departure.ByteCount))
	if latency := departure.Transit + departure.Residence; departure.IsNewlyStored {
		g.latency.Add((int64(latency) - g.latency.Load()) / latencySmoothing)
		g.observeSilence(now, min(now.Sub(clock.Instant(g.storedAt.Swap(int64(now)))), latency))
	} else if departure.Residence < g.getTargetResidence(now) {
		return // It may have overtaken the queue.
	}
	raiseTo(&g.maxEarliness, int64(clock.Never)-int64(departure.Residence))
	raiseTo(&g.maxServiceRate, int64(float64(departure.BacklogBytes)/max(departure.Residence, time.Millisecond).Seconds()))
	g.usage.addDeparture(&departure)
	if end := g.intervalEnd.Load(); int64(now) >= end && g.intervalEnd.CompareAndSwap(end, int64(clock.Never)) {
		g.finishInterval(now, min(time.Duration(int64(clock.Never)-g.maxEarliness.Swap(0)), departure.Residence), float64(backlogBytes))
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

// getTargetResidence allows for two commits: the one in progress, and the append's own.
func (g *Grantor) getTargetResidence(now clock.Instant) time.Duration {
	commit := min(g.commitDuration.Load(), max(g.baseCommitDuration.Load(), int64(minBaseCommitDuration)))
	return max(2*time.Duration(commit), g.getExcusedResidence(now)) + targetDelay
}

// getMaxBacklogBytes keeps a fast leader's queue from filling within the target residence. A refusal costs the leader most of
// an append's work, and frees the sender's credit at once, so refusals would take its CPUs. See journal/measurements/tenfold-load.md.
func (g *Grantor) getMaxBacklogBytes(now clock.Instant) float64 {
	switch {
	case g.MaxPendingBytes == 0:
		return math.Inf(1)
	case g.getExcusedResidence(now) > 0:
		return excusedQueueShare * float64(g.MaxPendingBytes)
	}
	return targetQueueShare * float64(g.MaxPendingBytes)
}

// finishInterval takes the interval's lowest residence. As in CoDel, only a standing queue starts a limit.
func (g *Grantor) finishInterval(now clock.Instant, residence time.Duration, backlogBytes float64) {
	target := g.getTargetResidence(now)
	g.peakBacklogBytes = max(backlogBytes, g.peakBacklogBytes*peakDecay, 1)
	// The first appends of a burst are timely, however long it is. They must not raise the credit again.
	factor := min(float64(target)/float64(max(residence, 1)), max(g.recentThroughput*target.Seconds()/g.peakBacklogBytes, 1))
	factor = min(factor, g.getMaxBacklogBytes(now)/g.peakBacklogBytes)
	factor = min(max(factor, minBacklogBytes/g.peakBacklogBytes), maxCreditGrowth)
	if factor < 1 || factor < heldFactor && now < g.limitedUntil {
		g.limitedUntil = now.Add(creditHoldDuration + target/2)
	}
	// A client above a new credit sends nothing for a while, so part of the queue has only the appends of smaller ones.
	bestBytes := -int64(g.bestSample.ObserveSample(now, -time.Duration(g.usage.takeCredit(factor)), max(residence/2, 2*creditInterval)))
	limitBytes := min(max(bestBytes, 1), maxCreditBytes)
	if now >= g.limitedUntil {
		limitBytes = 0
	}
	isCongested := limitBytes > 0 && factor < heldFactor
	g.limitBytes.Store(limitBytes)
	g.isCongested.Store(isCongested)

	// A stall explains only a backlog that is not much longer than itself. Of one that fills the queue, an unknown part waits in the sockets.
	isTooLong := g.recentThroughput > 0 && backlogBytes > 2*g.recentThroughput*g.getExcusedResidence(now).Seconds() || g.peakBacklogBytes > g.getMaxBacklogBytes(now)
	if (backlogBytes < minBacklogBytes || isTooLong) && now.Sub(clock.Instant(g.resumedAt.Load())) >= minStallDuration {
		g.excusedUntil.Store(0)
	}
	if period := now.Sub(g.periodStart); clock.Instant(g.resumedAt.Load()) > g.periodStart {
		g.periodStart = now // A stall is no part of a throughput.
		g.departedBytes.Store(0)
	} else if period >= max(residence, 2*targetDelay) {
		throughput := float64(g.departedBytes.Swap(0)) / period.Seconds()
		g.periodStart, g.lastThroughput, g.recentThroughput = now, throughput, max(throughput, g.lastThroughput)
		g.adjustBaseCommitDuration(g.maxServiceRate.Swap(0), isCongested)
	}
}

// adjustBaseCommitDuration corrects it during congestion. A queue is served at a steady rate, however long it is. Slow commits are not.
func (g *Grantor) adjustBaseCommitDuration(serviceRate int64, isCongested bool) {
	base, commit := g.baseCommitDuration.Load(), g.commitDuration.Load()
	wasSlow := g.isServiceSlow
	g.isServiceSlow = (isCongested || wasSlow) && float64(serviceRate) < keptRateShare*float64(g.bestServiceRate)
	switch {
	case g.isServiceSlow:
		g.baseCommitDuration.Store(commit)
		// One slow period may be a pause.
		if wasSlow && time.Duration(commit) > minBaseCommitDuration {
			g.limitedUntil = 0
		}
		if wasSlow {
			g.bestServiceRate, g.isServiceSlow = serviceRate, false
		}
	case !isCongested:
		g.bestServiceRate = serviceRate
	default:
		// The batches that were replicated during a pause commit at once, and show a rate that the path never had.
		g.bestServiceRate += min(max(serviceRate-g.bestServiceRate, 0), cmp.Or(g.bestServiceRate/2, serviceRate)) / 4
		if commit > base*3/2 && base > int64(maxTrustedCommitDuration) {
			g.baseCommitDuration.Store(base * 3 / 4)
		}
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

// IsLimiting reports whether the credit is limited, which outlasts a congestion by creditHoldDuration.
func (g *Grantor) IsLimiting() bool { return g.limitBytes.Load() != 0 }

// GetBacklogBytes returns the cost of the appends that are neither answered nor deferred.
func (g *Grantor) GetBacklogBytes() int { return int(g.backlogBytes.Load()) }

// HasBacklog reports whether enough appends are unanswered to delay the members' other messages.
func (g *Grantor) HasBacklog() bool { return g.backlogBytes.Load() >= 8*minBacklogBytes }
