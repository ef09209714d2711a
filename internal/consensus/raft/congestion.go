package raft

import (
	"cmp"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// replicationSample is the state of the leader's replication at one heartbeat.
type replicationSample struct {
	takenAt clock.Instant
	// commitPosition is the tail's position of the commit index.
	commitPosition int64
	// acceptedIndex is the highest of any other voter.
	acceptedIndex event.Index
}

// getCommitRate returns the bytes a second that were committed since earlier.
func (s replicationSample) getCommitRate(earlier replicationSample) float64 {
	return float64(s.commitPosition-earlier.commitPosition) / max(s.takenAt.Sub(earlier.takenAt), TickInterval).Seconds()
}

// congestion is a period in which the leader's link is too small for a copy to each voter.
type congestion struct {
	isActive  bool
	startedAt clock.Instant
	// commitRate is the bytes a second that were committed over the full link, or else in the first loadPeriod.
	commitRate  float64
	periodStart replicationSample
	// directIndex is the last batch that was proposed before the congestion.
	directIndex event.Index
}

// ReportQueueing reports that messages to most voters wait in a queue. If this voter leads, and has
// enough batches in flight to be the cause, it starts to use forwarders.
func (r *Replica) ReportQueueing(now clock.Instant) {
	r.advanceTime(now)
	l := r.leading
	if l == nil || l.congestion.isActive || len(r.peerIDs) <= forwarderCount {
		return
	}
	var inFlightBytes int64
	for _, id := range r.peerIDs {
		if r.isReplicating(id) {
			inFlightBytes += r.log.countBytes(l.progress[id].windowStart, l.progress[id].sentIndex)
		}
	}
	if inFlightBytes >= r.config.Limits.CongestionBytes {
		r.startCongestion(r.takeSample().getCommitRate(l.samples[sampleCount-1]))
		r.updateRoutes()
	}
}

func (r *Replica) startCongestion(commitRate float64) {
	r.leading.congestion = congestion{isActive: true, startedAt: r.now, commitRate: commitRate, periodStart: r.takeSample(), directIndex: r.log.getLastIndex()}
}

func (r *Replica) isLinkCongested() bool {
	return r.leading != nil && r.leading.congestion.isActive || r.now < r.congestionExpiresAt
}

func (r *Replica) takeSample() replicationSample {
	sample := replicationSample{takenAt: r.now, commitPosition: r.log.getPosition(r.log.commitIndex)}
	for _, id := range r.peerIDs {
		sample.acceptedIndex = max(sample.acceptedIndex, r.leading.progress[id].acceptedIndex)
	}
	return sample
}

// updateCongestion runs at each periodic heartbeat.
func (r *Replica) updateCongestion() {
	l, current := r.leading, r.takeSample()
	copy(l.samples[1:], l.samples[:])
	l.samples[0] = current
	switch c := &l.congestion; {
	case !c.isActive && r.isLinkCongested() && r.log.commitIndex >= l.firstIndex:
		r.startCongestion(0) // The first commit has shown which voters are running.
	case c.isActive && r.now.Sub(c.periodStart.takenAt) >= loadPeriod:
		commitRate := current.getCommitRate(c.periodStart)
		c.isActive = commitRate > lowLoadRatio*c.commitRate && r.now.Sub(c.startedAt) < maxCongestionDuration
		c.commitRate, c.periodStart = cmp.Or(c.commitRate, commitRate), current
	}
}
