package sequencing

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/dedup"
)

func TestResultsLeaveInChainOrderAndInBoundedSteps(t *testing.T) {
	const secondChainOffset = 1000
	queue := newResultQueue()
	var delivered []event.Offset
	addJob := func(chainID uint64, offset event.Offset) (complete func()) {
		job := lookupJob{chainID: chainID, complete: func(result dedup.Result, _ error) { delivered = append(delivered, result.Original.Offset) }}
		queue.interceptResult(&job)
		return func() { job.complete(dedup.Result{Original: dedup.Original{Offset: offset}}, nil) }
	}
	requireStep := func(expected ...event.Offset) {
		t.Helper()
		delivered = nil
		for _, queued := range queue.takeResults() {
			queued.deliver(queued.result, queued.err)
		}
		if !slices.Equal(delivered, expected) {
			t.Fatalf("a step delivered %v, expected %v", delivered, expected)
		}
	}
	completeFirst, offsets := addJob(1, 0), []event.Offset{0}
	for offset := event.Offset(1); offset <= resendStepJobs; offset++ {
		addJob(1, offset)()
		offsets = append(offsets, offset)
	}
	addJob(2, secondChainOffset)()
	requireStep(secondChainOffset)
	requireStep()
	completeFirst()
	addJob(2, secondChainOffset+1)()
	requireStep(offsets[:resendStepJobs]...)
	requireStep(secondChainOffset + 1)
	requireStep(resendStepJobs)
	if requireStep(); len(queue.byChainID) > 0 {
		t.Errorf("the queue keeps %d chains, expected 0", len(queue.byChainID))
	}
}
