package metrics

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// CommitTimer measures each batch of a leader from its proposal to its commit. It is not safe
// for concurrent use.
type CommitTimer struct {
	histogram prometheus.Observer
	// proposals are uncommitted, in log order.
	proposals []proposal
	// samples is a ring, and sampleCount is the number of writes to it.
	samples     [maxSampleCount]commitSample
	sampleCount uint
}

type proposal struct {
	logPosition event.LogPosition
	proposedAt  clock.Instant
}

type commitSample struct {
	committedAt clock.Instant
	duration    time.Duration
}

// NewCommitTimer registers a voter's commit histogram.
func (r Registry) NewCommitTimer() *CommitTimer {
	return &CommitTimer{histogram: r.NewDurationHistogram("quorlog_commit_duration_seconds", "Time from this leader's proposal of a batch until a majority has synced it.")}
}

// RecordProposal starts timing the batch that log position describes.
func (t *CommitTimer) RecordProposal(now clock.Instant, logPosition event.LogPosition) {
	t.proposals = append(t.proposals, proposal{logPosition: logPosition, proposedAt: now})
}

// RecordCommit ends the timing of the batches through commit. It discards those of earlier terms,
// which may have been truncated. It returns the longest duration, or 0 if it ends none.
func (t *CommitTimer) RecordCommit(now clock.Instant, commit event.LogPosition) (longest time.Duration) {
	t.proposals = slices.DeleteFunc(t.proposals, func(pending proposal) bool {
		if pending.logPosition.Term == commit.Term && pending.logPosition.Index <= commit.Index {
			duration := now.Sub(pending.proposedAt)
			t.histogram.Observe(duration.Seconds())
			t.samples[t.sampleCount%maxSampleCount] = commitSample{committedAt: now, duration: duration}
			t.sampleCount++
			longest = max(longest, duration)
		}
		return !commit.IsBehind(pending.logPosition)
	})
	return longest
}

// ListRecentDurations returns the input of SummarizeDurations, which is too slow to run under the
// caller's lock.
func (t *CommitTimer) ListRecentDurations(now clock.Instant) (durations []time.Duration) {
	for _, sample := range t.samples[:min(t.sampleCount, maxSampleCount)] {
		if now.Sub(sample.committedAt) < summaryWindow {
			durations = append(durations, sample.duration)
		}
	}
	return durations
}

// SummarizeDurations sorts durations. It returns nil if there are none.
func SummarizeDurations(durations []time.Duration) *service.LatencySummary {
	if len(durations) == 0 {
		return nil
	}
	slices.Sort(durations)
	getPercentile := func(percent int) float64 { return float64(durations[len(durations)*percent/100].Microseconds()) / 1000 }
	return &service.LatencySummary{P50Milliseconds: getPercentile(50), P99Milliseconds: getPercentile(99)}
}
