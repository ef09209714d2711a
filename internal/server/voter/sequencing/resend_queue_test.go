package sequencing

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/background"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestResendQueueAlternatesBetweenChainsWithABacklog(t *testing.T) {
	queue, deferralCount := newResendQueue(), 0
	deferJob := func(chainID uint64) bool {
		return queue.deferJob(lookupJob{chainID: chainID, reportDeferral: func() { deferralCount++ }})
	}
	for chainID := range uint64(4) {
		for range minResendCount {
			queue.recordSearch(chainID, true)
		}
	}
	if queue.recordSearch(3, false); deferJob(0) || deferJob(3) {
		t.Error("the queue took a job without a chain, or of a chain that sends new appends again")
	}
	for range resendStepJobs + 1 {
		deferJob(1)
	}
	deferJob(2)
	var chainIDs []uint64
	for jobs := queue.takeJobs(); len(jobs) > 0; jobs = queue.takeJobs() {
		chainIDs = append(chainIDs, jobs[0].chainID)
		jobs[0].reportDeferral()
	}
	if expected := []uint64{1, 2, 1}; !slices.Equal(chainIDs, expected) || deferralCount != resendStepJobs+2 {
		t.Errorf("the steps served chains %v after %d deferrals, expected %v and one deferral for each job", chainIDs, deferralCount, expected)
	}
}

func TestOnlyLookupsOfOldAppendsWaitForTheScheduler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outageEnd := make(chan struct{})
		close(outageEnd)
		voter := &archivedVoter{fakeVoter: &fakeVoter{t: t}, outageEnd: outageEnd}
		voter.Pipeline, _ = runPipeline(t, Config{FS: vfs.NewMemory(), IndexDirectory: testDirectory, Log: voter, Propose: voter.proposeBatch})
		voter.fillArchive()
		scheduler, startTime := voter.config.Scheduler, time.Now()
		scheduler.ObserveCommit(clock.Now(), background.Commit{HasEvents: true})
		scheduler.ReserveStep(background.Step{Class: background.ClassResendRead, ByteCount: 1 << 40})
		resend := voter.startAppend("7", "")
		voter.requireReceipt(fmt.Sprint(archivedEventCount), archivedEventCount, true)
		voter.requireReceipt("new", archivedEventCount+1, false)
		if elapsed := time.Since(startTime); elapsed > 0 {
			t.Errorf("a recent resend and a new append waited for %s", elapsed)
		}
		if result := <-resend; result.err != nil || result.receipt.Offset != 7 || time.Since(startTime) == 0 {
			t.Errorf("the old resend returned %+v after %s, expected offset 7 after a wait", result, time.Since(startTime))
		}
	})
}
