package feed

import (
	"context"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// GetStart returns the last trimmed batch that this member knows of, or zero. Read and Tail refuse the events through it.
// The methods that return batches supply those for as long as any member or the archive has them.
func (l *Log) GetStart() event.LogPosition {
	if l.config.GetStart == nil {
		return event.LogPosition{}
	}
	return l.config.GetStart()
}

// checkRetained returns problem.Trimmed if a trim has removed the batch at position.
func (l *Log) checkRetained(position feedplan.Position) error {
	if start := l.GetStart(); start.Index > 0 && position.IsReachedBy(start) {
		return problem.NewTrimmed(uint64(start.EndOffset))
	}
	return nil
}

// proposedTrim is a committed record of a trim. Only the replicated state tells whether it took effect.
type proposedTrim struct {
	startOffset event.Offset
	arrivalTime time.Time
}

func (l *Log) observeTrimRecords(batches []event.Batch) {
	for _, batch := range batches {
		records, _ := batch.DecodeControlRecords() // The replicated state reports malformed records.
		for _, record := range records {
			if record.Key != logstate.TrimKey {
				continue
			}
			if trim, err := logstate.DecodeTrimRecord(record.Value); err == nil {
				l.proposedTrim.Store(&proposedTrim{startOffset: trim.Last.EndOffset, arrivalTime: time.Now()})
			}
		}
	}
}

// checkReadStart is checkRetained for a reader. If a trim record that has just arrived may remove from, it first asks the leader,
// which a follower otherwise does only every feedplan.ConfirmInterval.
func (l *Log) checkReadStart(ctx context.Context, from event.Offset) error {
	proposed := l.proposedTrim.Load()
	isUndecided := proposed != nil && from < proposed.startOffset && from >= l.GetStart().EndOffset
	if isUndecided && time.Since(proposed.arrivalTime) < 2*feedplan.ConfirmInterval {
		_, _ = l.confirmCommitBy(ctx, time.Now().Add(refreshTimeout)) // A follower read needs no leader.
	}
	return l.checkRetained(feedplan.AtOffset(from))
}
