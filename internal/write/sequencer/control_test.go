package sequencer

import (
	"errors"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
)

func TestControlBatchesIgnoreFullStorageAndAreNotPipelined(t *testing.T) {
	leader, queue := New(GetDefaultLimits(), event.LogPosition{Index: 1, Term: 1}), &ControlQueue{}
	addAndExpect := func(expectedCount int) {
		t.Helper()
		err, recordCount := queue.Add(event.ControlRecord{}), 0
		if draft := leader.NextControlBatch(queue, 0); draft != nil {
			recordCount = len(draft.ControlRecords)
		}
		if err != nil || recordCount != expectedCount {
			t.Fatalf("the batch has %d records, expected %d (error: %v)", recordCount, expectedCount, err)
		}
	}
	leader.SetAdmission(AdmissionPaused)
	addAndExpect(0)
	leader.SetAdmission(AdmissionStorageFull)
	addAndExpect(2)
	addAndExpect(0)
	leader.Commit(0, event.LogPosition{Index: 2, Term: 1})
	addAndExpect(2)
	oversized := event.ControlRecord{StateWrite: event.StateWrite{Value: make([]byte, maxQueuedControlBytes)}}
	if err := queue.Add(oversized); !errors.Is(err, problem.Overloaded) {
		t.Fatalf("Add returned %v, expected %v", err, problem.Overloaded)
	}
}
