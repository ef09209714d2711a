package sequencing

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/server/voter/node"
	"github.com/quorlog/quorlog/internal/storage/vfs"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

func TestOutcomesAcrossLeadershipChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voter := newLeader(t, vfs.NewMemory())
		voter.requireReceipt("committed", 0, false)
		voter.runLocked(func() { voter.hasLostQuorum = true })
		proposed := voter.startAppend("truncated", "")
		synctest.Wait()
		voter.ApplyControl(node.Control{Kind: node.ControlAdmission, Admission: sequencer.AdmissionPaused})
		queued := voter.startAppend("queued", "")
		synctest.Wait()
		voter.ApplyControl(node.Control{Kind: node.ControlStepDown})
		voter.requireError(proposed, problem.OutcomeUnknown)
		voter.requireError(queued, problem.NotLeader)
		voter.requireError(voter.startAppend("late", ""), problem.NotLeader)

		voter.ApplyControl(node.Control{Kind: node.ControlAdmission, Admission: sequencer.AdmissionStorageFull})
		voter.becomeLeader()
		voter.requireError(voter.startAppend("truncated", ""), problem.StorageFull)
		voter.requireReceipt("committed", 0, true)
		voter.ApplyControl(node.Control{Kind: node.ControlAdmission, Admission: sequencer.AdmissionOpen})
		voter.requireReceipt("truncated", 1, false)

		voter.runLocked(func() { voter.leaderTerm = 0 })
		voter.requireError(voter.startAppend("rejected", ""), problem.NotLeader)
	})
}

func TestEveryAppendIsAnsweredByDeadlineOrShutdown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voter := newLeader(t, vfs.NewMemory())
		voter.runLocked(func() { voter.hasLostQuorum = true })
		start := time.Now()
		proposed, held := voter.startAppend("x", ""), voter.startAppend("y", "missing")
		voter.requireError(held, problem.NoQuorum)
		voter.requireError(proposed, problem.OutcomeUnknown)
		if elapsed := time.Since(start); elapsed != service.DefaultTimeout {
			t.Fatalf("the reply took %v of virtual time, expected %v", elapsed, service.DefaultTimeout)
		}
		proposed = voter.startAppend("z", "")
		synctest.Wait()
		voter.stopPipeline()
		voter.requireError(proposed, problem.OutcomeUnknown)
		voter.becomeLeader()
		voter.requireError(voter.startAppend("late", ""), problem.NotLeader)
	})
}

func TestBlockedProposeBoundsInbox(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipeline, stop := runPipeline(t, Config{FS: vfs.NewMemory(), IndexDirectory: testDirectory, Log: &fakeVoter{}, Propose: func(event.Batch) bool {
			time.Sleep(time.Second)
			return false
		}})
		voter := &fakeVoter{t: t, Pipeline: pipeline}
		voter.ApplyControl(node.Control{Kind: node.ControlLead, LogPosition: event.LogPosition{Index: 1, Term: 1}})
		voter.startAppend("blocked", "")
		synctest.Wait()
		var unanswered sync.WaitGroup
		payload := make([]byte, 1<<20)
		for number := range sequencer.GetDefaultLimits().MaxPendingBytes / len(payload) {
			unanswered.Add(1)
			voter.Append(event.Append{RequestID: fmt.Sprint(number), EventCount: 1, Payload: payload}, time.Now().Add(time.Minute), func(event.Receipt, error) { unanswered.Done() })
		}
		voter.requireError(voter.startAppend("excess", ""), problem.Overloaded)
		stop()
		unanswered.Wait()
	})
}

func TestBlockedLogReadDelaysOnlyItsOwnAppend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voter := newLeader(t, vfs.NewMemory())
		voter.requireReceipt("old", 0, false)
		voter.becomeLeader()
		voter.runLocked(func() { voter.isReadBlocked = true })
		start := time.Now()
		blocked := voter.startAppend("old", "")
		if voter.requireReceipt("new", 1, false); time.Since(start) != 0 {
			t.Fatal("a new request ID waited for another's lookup")
		}
		voter.requireError(blocked, problem.Overloaded)
	})
}

func TestFindRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voter := newLeader(t, vfs.NewMemory())
		requireResult := func(requestID string, expected event.Receipt, expectedErr error) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if receipt, err := voter.FindRequest(ctx, requestID); receipt != expected || !errors.Is(err, expectedErr) {
				t.Fatalf("FindRequest(%s) = %+v, %v, expected %+v, %v", requestID, receipt, err, expected, expectedErr)
			}
		}
		for offset := range 100 {
			voter.requireReceipt(fmt.Sprint(offset), offset, false)
			requireResult(fmt.Sprint(offset), event.Receipt{Offset: event.Offset(offset), Count: 1}, nil)
		}
		voter.requireReceipt("uncached", 100, false)
		synctest.Wait()
		voter.runLocked(func() { voter.hasLostQuorum, voter.isReadBlocked = true, true })
		voter.startAppend("uncommitted", "")
		synctest.Wait()
		requireResult("uncommitted", event.Receipt{}, problem.NotFound)
		requireResult("uncached", event.Receipt{}, problem.Lagging)
		voter.ApplyControl(node.Control{Kind: node.ControlStepDown})
		requireResult("0", event.Receipt{}, problem.NotLeader)
	})
}

// sendChain pipelines a chain until every append is acknowledged, and returns their offsets.
func (v *fakeVoter) sendChain(name string, length int) []event.Offset {
	var offsets []event.Offset
	for len(offsets) < length {
		var results []<-chan appendResult
		for position, after := 0, ""; position < length; position++ {
			results = append(results, v.startAppend(fmt.Sprint(name, position), after))
			after = fmt.Sprint(name, position)
		}
		offsets = offsets[:0]
		for _, pending := range results {
			if result := <-pending; result.err == nil {
				offsets = append(offsets, result.receipt.Offset)
			}
		}
	}
	return offsets
}

func TestConcurrentChainsAreStoredOnceAndInOrderThroughFailovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const producerCount, chainCount, chainLength = 32, 20, 20
		voter := newLeader(t, vfs.NewMemory())
		var group sync.WaitGroup
		for sender := range 2 * producerCount { // Two goroutines send each chain.
			group.Go(func() {
				for chain := range chainCount {
					if sender == chain {
						voter.runLocked(func() { voter.hasLostQuorum = true })
						time.Sleep(time.Duration(chain%2) * time.Millisecond)
						voter.becomeLeader()
					}
					name := fmt.Sprintf("%d-%d-", sender/2, chain)
					offsets := voter.sendChain(name, chainLength)
					for position, offset := range offsets {
						if actual := voter.getRequestIDAt(offset); actual != fmt.Sprint(name, position) || position > 0 && offset <= offsets[position-1] {
							t.Errorf("chain %s has offsets %v, and offset %d holds %s", name, offsets, offset, actual)
						}
					}
				}
			})
		}
		group.Wait()
		if endOffset := voter.LogPosition().EndOffset; endOffset != producerCount*chainCount*chainLength {
			t.Fatalf("the log has %d events, expected %d", endOffset, producerCount*chainCount*chainLength)
		}
	})
}

func (v *fakeVoter) getRequestIDAt(offset event.Offset) string {
	batches, _, _ := v.ReadForLookup(v.t.Context(), offset, offset+1)
	for stored := range batches[0].Directory() {
		if stored.Offset == offset {
			return string(stored.RequestID)
		}
	}
	return ""
}
