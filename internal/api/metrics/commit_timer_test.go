package metrics

import (
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

func TestCommitTimerMeasuresOnlyCommitsOfTheProposingTerm(t *testing.T) {
	timer, start := NewRegistry().NewCommitTimer(), clock.Now()
	for index := range event.Index(3) {
		timer.RecordProposal(start.Add(time.Duration(index)*time.Millisecond), event.LogPosition{Term: 1, Index: index + 1})
	}
	timer.RecordCommit(start.Add(5*time.Millisecond), event.LogPosition{Term: 1, Index: 2})
	timer.RecordCommit(start.Add(time.Second), event.LogPosition{Term: 2, Index: 3})

	durations := timer.ListRecentDurations(start.Add(time.Second))
	if expected := []time.Duration{5 * time.Millisecond, 4 * time.Millisecond}; !slices.Equal(durations, expected) || len(timer.proposals) > 0 {
		t.Fatalf("durations are %v with %d proposals left, expected %v and none", durations, len(timer.proposals), expected)
	}
	if summary := SummarizeDurations(durations); summary.P99Milliseconds != 5 {
		t.Errorf("summary is %+v, expected a p99 of 5 ms", summary)
	}
	if summary := SummarizeDurations(timer.ListRecentDurations(start.Add(time.Minute))); summary != nil {
		t.Errorf("summary of an idle leader is %+v, expected nil", summary)
	}
}
