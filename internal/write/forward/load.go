package forward

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// LoadMeter decides on the leader whether it is busy: whether packets from other hosts cost it
// so much that members should merge them. The zero value is not busy.
type LoadMeter struct {
	intervalStart, busyUntil clock.Instant
	isBusy                   bool
}

// ObserveInterval records the socket reads and the requests from other hosts since the previous call.
func (m *LoadMeter) ObserveInterval(now clock.Instant, readCount, requestCount int64) {
	seconds := now.Sub(m.intervalStart).Seconds()
	if float64(readCount) > busyReadsPerSecond*seconds || m.isBusy && float64(requestCount) > busyRequestsPerSecond*seconds {
		m.busyUntil = now.Add(busyDuration)
	}
	m.intervalStart, m.isBusy = now, now < m.busyUntil
}

// IsBusy returns the value for Announcement.IsBusy.
func (m *LoadMeter) IsBusy() bool { return m.isBusy }

// IsLeaderBusy reports whether a leader has recently announced that it is busy. A gateway should
// then name a relay with SetRelay.
func (f *Forwarder[Token]) IsLeaderBusy(now clock.Instant) bool { return now < f.leaderBusyUntil }

// GetStepInterval returns the least time between two calls of FormBlocks. It is 0 unless several appends would share
// a block, so a quiet member pays nothing. Nor is it longer than a full block needs.
func (f *Forwarder[Token]) GetStepInterval() time.Duration {
	gap := f.arrivals.meanGap
	interval := min(f.smoothedLatency/stepsPerLatency, fullStepCount*gap)
	if f.arrivals.isRelaying && fullStepCount*gap <= maxFrameStepInterval {
		interval = min(f.smoothedLatency/stepsPerLatency, frameStepCount*gap, maxFrameStepInterval)
	} else if f.arrivals.isRelaying {
		interval = min(interval, maxRelayStepInterval)
	} else if f.queue.CountSenders() >= minSharedStepSenderCount {
		interval = min(f.smoothedLatency/stepsPerLatency, sharedStepCount*gap)
	}
	if f.pending.all.Len() < minSteppedCount || interval < 2*gap {
		return 0
	}
	return interval
}

// arrivalMeter measures the time between a member's appends, with those of its peers.
type arrivalMeter struct {
	intervalStart    clock.Instant
	count, peerCount int
	meanGap          time.Duration
	// isRelaying is true if most appends of the last interval came from peers.
	isRelaying bool
}

func (m *arrivalMeter) observeAppends(now clock.Instant, count int, areFromPeer bool) {
	if m.count += count; areFromPeer {
		m.peerCount += count
	}
	if elapsed := now.Sub(m.intervalStart); elapsed >= arrivalInterval {
		*m = arrivalMeter{intervalStart: now, meanGap: elapsed / time.Duration(m.count), isRelaying: 2*m.peerCount > m.count}
	}
}

func (f *Forwarder[Token]) observeLatency(latency time.Duration) {
	f.smoothedLatency += (min(latency, stepsPerLatency*maxStepInterval) - f.smoothedLatency) / latencySmoothing
}

// bulkDetector finds the periods in which a member's own appends exceed bulkBytes.
type bulkDetector struct {
	intervalEnd, bulkUntil clock.Instant
	byteCount              int
}

func (d *bulkDetector) observeAppend(now clock.Instant, byteCount int) (isBulk bool) {
	if now >= d.intervalEnd {
		d.intervalEnd, d.byteCount = now.Add(bulkInterval), 0
	}
	if d.byteCount += byteCount; d.byteCount > bulkBytes {
		d.bulkUntil = d.intervalEnd.Add(bulkInterval)
	}
	return now < d.bulkUntil
}
