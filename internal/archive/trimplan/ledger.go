// Package trimplan decides what a retention trims, and which objects of the archive a trim deletes.
// It does no I/O, reads no clock and is deterministic. See docs/trim.md.
package trimplan

import (
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

const (
	// TickInterval is how often the leader measures its uptime.
	TickInterval = 500 * time.Millisecond
	// maxTickDuration bounds what one tick counts, so that a suspension or a jump of the monotonic clock counts for little.
	maxTickDuration = 4 * TickInterval
	// maxRetentionSpeed is the log time that a retention may remove in each unit of uptime.
	maxRetentionSpeed = 2
	// A Ledger advances in stepCount steps for each grace period or retention, and at least every maxStepDuration.
	stepCount       = 32
	maxStepDuration = 10 * time.Minute
)

// Ledger is what successive leaders have measured with their monotonic clocks. It is in the replicated state.
// A leader that stops loses what it has not written, which only delays a removal.
type Ledger struct {
	// RetentionTime is the time before which the retention trims, or 0 while it is off.
	RetentionTime event.Timestamp `json:"retention_time"`
	// Pending has the trims in their grace period, oldest first.
	Pending []PendingTrim `json:"pending"`
	// Expired is the latest trim whose events this cluster needs no more, neither to read nor to be restored.
	Expired logstate.Trim `json:"expired"`
}

// IsEqual reports whether l and other have the same fields.
func (l Ledger) IsEqual(other Ledger) bool {
	return l.RetentionTime == other.RetentionTime && l.Expired == other.Expired && slices.Equal(l.Pending, other.Pending)
}

// PendingTrim is a trim, and the uptime since a leader first saw it.
type PendingTrim struct {
	logstate.Trim
	Age time.Duration
}

// Input is what the leader knows at one step.
type Input struct {
	// Uptime is the sum of CountTick since the Ledger was written.
	Uptime time.Duration
	// Trim is the latest one.
	Trim logstate.Trim

	// Retention is 0 if it is off.
	Retention   time.Duration
	IsRehearsal bool
	// AgreedTime is 0 unless the clocks of a majority agree on it now.
	AgreedTime event.Timestamp
	// FirstTime is the timestamp of the first event of the log. It is needed only if NeedsFirstTime, and is 0 if unknown.
	FirstTime event.Timestamp

	HasArchive  bool
	GracePeriod time.Duration
	// CheckpointIndex is the last batch that the archive's checkpoint covers.
	CheckpointIndex event.Index
}

// CountTick returns the uptime that a tick adds, elapsed after the previous one.
func CountTick(elapsed time.Duration) time.Duration { return min(max(elapsed, 0), maxTickDuration) }

func (i Input) hasRetention() bool { return i.Retention > 0 && !i.IsRehearsal }

// NeedsFirstTime reports whether Advance would start a retention.
func (l Ledger) NeedsFirstTime(input Input) bool { return input.hasRetention() && l.RetentionTime == 0 }

// IsDue reports whether to write the result of Advance now. An idle cluster without a retention or a pending trim writes nothing.
func (l Ledger) IsDue(input Input) bool {
	return input.hasRetention() && input.Uptime >= min(input.Retention/stepCount, maxStepDuration) ||
		input.hasRetention() != (l.RetentionTime != 0) && input.AgreedTime != 0 ||
		l.admitsTrim(input) ||
		len(l.Pending) > 0 && input.Uptime >= min(input.GracePeriod/stepCount, maxStepDuration)
}

// Advance returns the Ledger after input.Uptime.
func (l Ledger) Advance(input Input) Ledger {
	l.RetentionTime, l.Pending = l.advanceRetentionTime(input), slices.Clone(l.Pending)
	for i := range l.Pending {
		l.Pending[i].Age += input.Uptime
	}
	// A restore from an earlier checkpoint would not know of the trim, and would need its events.
	for len(l.Pending) > 0 && l.Pending[0].Age >= input.GracePeriod && l.Pending[0].RecordIndex <= input.CheckpointIndex {
		l.Expired, l.Pending = l.Pending[0].Trim, l.Pending[1:]
	}
	if l.admitsTrim(input) {
		l.Pending = append(l.Pending, PendingTrim{Trim: input.Trim})
	}
	return l
}

// admitsTrim reports whether the grace period of input.Trim starts now. It starts later if an entry is recent, which bounds Pending.
func (l Ledger) admitsTrim(input Input) bool {
	newest := PendingTrim{Trim: l.Expired, Age: input.GracePeriod}
	if len(l.Pending) > 0 {
		newest = l.Pending[len(l.Pending)-1]
	}
	isNew := input.HasArchive && input.Trim.Last.Index > newest.Last.Index
	return isNew && newest.Age >= input.GracePeriod/stepCount && len(l.Pending) <= 2*stepCount
}

// advanceRetentionTime bounds the harm of wrong clocks, even if all voters have the same error.
func (l Ledger) advanceRetentionTime(input Input) event.Timestamp {
	previous := l.RetentionTime
	switch {
	case !input.hasRetention():
		return 0
	case input.AgreedTime == 0:
		return previous
	case previous == 0:
		if previous = input.FirstTime; previous == 0 {
			return 0
		}
	}
	reachable := max(previous, input.Trim.Last.Timestamp) + event.Timestamp(maxRetentionSpeed*input.Uptime)
	return max(min(reachable, input.AgreedTime-event.Timestamp(input.Retention)), 1)
}

// GetTrimTime returns the time before which the leader trims after it has written l, the result of Advance for input, or 0.
func (l Ledger) GetTrimTime(input Input) event.Timestamp {
	if input.AgreedTime == 0 || l.RetentionTime <= input.Trim.Last.Timestamp {
		return 0
	}
	return l.RetentionTime
}
