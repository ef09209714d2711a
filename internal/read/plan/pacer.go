package feedplan

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// Transfer is the measurement of one fetch reply.
type Transfer struct {
	Peer      string
	ByteCount int
	// Duration is the time from admission to the reply's arrival.
	Duration time.Duration
	// RoundTrip is that of a small frame, which waited in the same queues as the other replies.
	RoundTrip time.Duration
	// WasQueued marks a request that waited long for the source's window. More requests would only wait there too.
	WasQueued bool
	// IsCommitSlow is the verdict of the source's CommitMonitor. Only the source acts on it.
	IsCommitSlow bool
	// MinWindowBytes, unless 0, overrides both signals.
	MinWindowBytes int
}

// Pacer bounds the fetched bytes that a member has in flight in one direction. The window grows
// while it is the limit, and shrinks when transfers meet a standing queue or slow commits. A
// window smaller than a transfer becomes a pause after that transfer.
type Pacer struct {
	windowBytes, maxWindowBytes   int
	inFlightBytes                 int
	pauseEndTime, idleTime        clock.Instant
	negligibleTime, nextYieldTime clock.Instant
	// baseRoundTrips holds each peer's typical round trip through empty queues.
	baseRoundTrips map[string]time.Duration
	// jitter is the mean difference between consecutive queueing delays, which a standing queue
	// does not raise. A queue that is shorter than it does not show in the tail latency of commits.
	jitter, lastDelay time.Duration
	round             pacerRound
}

type pacerRound struct {
	startTime                            clock.Instant
	sampleCount, delayedCount, slowCount int
	isWindowLimited                      bool
}

// NewPacer returns a Pacer whose window never exceeds maxWindowBytes.
func NewPacer(maxWindowBytes int) *Pacer {
	return &Pacer{
		windowBytes:    min(2*ChunkBytes, maxWindowBytes),
		maxWindowBytes: maxWindowBytes,
		baseRoundTrips: make(map[string]time.Duration),
	}
}

// Admit reserves byteCount until Release. If it refuses, call it again after a Release or at retryTime.
func (p *Pacer) Admit(now clock.Instant, byteCount int) (isAdmitted bool, retryTime clock.Instant) {
	switch {
	case now < p.pauseEndTime:
		retryTime = p.pauseEndTime
	case p.inFlightBytes > 0 && p.inFlightBytes+byteCount > p.windowBytes:
		retryTime = clock.Never
	default:
		p.inFlightBytes += byteCount
		return true, now
	}
	p.round.isWindowLimited = true
	return false, retryTime
}

// ObserveCommit closes the window of an unused pacer. A window that was learned on an idle log, or
// never learned, would delay commits for the half second that it takes to shrink.
func (p *Pacer) ObserveCommit(now clock.Instant) {
	if now >= p.idleTime {
		p.windowBytes = min(p.windowBytes, restartWindowBytes)
	}
}

// Release returns what Admit reserved.
func (p *Pacer) Release(byteCount int) { p.inFlightBytes -= byteCount }

// ObserveTransfer records a finished transfer.
func (p *Pacer) ObserveTransfer(now clock.Instant, transfer Transfer) {
	if transfer.ByteCount > negligibleWindowBytes {
		if p.idleTime = now.Add(inactivityDelay); p.windowBytes > negligibleWindowBytes {
			p.negligibleTime = p.idleTime
		}
	}
	if excessBytes := min(transfer.ByteCount, ChunkBytes) - p.windowBytes; excessBytes > 0 {
		p.pauseEndTime = now.Add(min(transfer.Duration*time.Duration(excessBytes)/time.Duration(p.windowBytes), maxPause))
	}
	p.round.sampleCount++
	if p.measureQueueingDelay(transfer) > max(targetQueueingDelay, p.jitter*3/4) || transfer.WasQueued {
		p.round.delayedCount++
	}
	if transfer.IsCommitSlow {
		p.round.slowCount++
	}
	if p.round.sampleCount >= minRoundSamples && now.Sub(p.round.startTime) >= roundDuration {
		p.adjustWindow()
		p.round = pacerRound{startTime: now}
	}
	p.windowBytes = max(p.windowBytes, min(transfer.MinWindowBytes, p.maxWindowBytes))
}

func (p *Pacer) measureQueueingDelay(transfer Transfer) time.Duration {
	if len(p.baseRoundTrips) > maxPeerCount {
		clear(p.baseRoundTrips)
	}
	base, isKnown := p.baseRoundTrips[transfer.Peer]
	switch {
	case !isKnown:
		base = transfer.RoundTrip
	case p.windowBytes <= ChunkBytes:
		// A lone transfer does not queue behind itself, so it measures the path.
		base += (transfer.RoundTrip - base) / 8
	case transfer.RoundTrip < base:
		// With the minimum as the base, the jitter of a path would count as a queue.
		base += (transfer.RoundTrip - base) / 256
	}
	p.baseRoundTrips[transfer.Peer] = base
	delay := transfer.RoundTrip - base
	p.jitter += (min((delay-p.lastDelay).Abs(), maxJitterSample) - p.jitter) / 32
	p.lastDelay = delay
	return delay
}

func (p *Pacer) adjustWindow() {
	switch round := p.round; {
	case 2*round.slowCount > round.sampleCount:
		if round.startTime >= p.nextYieldTime {
			p.windowBytes, p.nextYieldTime = max(p.windowBytes/2, MinWindowBytes), round.startTime.Add(yieldInterval)
		}
	case 4*round.delayedCount >= 3*round.sampleCount && p.windowBytes >= ChunkBytes:
		// A standing queue delays nearly every sample; scheduling noise delays only some.
		p.windowBytes = max(p.windowBytes*3/4, ChunkBytes)
	case round.isWindowLimited:
		p.windowBytes = min(p.windowBytes+max(p.windowBytes/8, MinWindowBytes), p.maxWindowBytes)
	}
}

// IsTrafficNegligible reports whether fetches have been absent or near their lowest rate for
// inactivityDelay, so that it is not the cause of the present commit latency. A window that has only
// just closed does not count: the baseline would then be sampled in every latency spike, and only there.
func (p *Pacer) IsTrafficNegligible(now clock.Instant) bool { return now >= p.negligibleTime }
