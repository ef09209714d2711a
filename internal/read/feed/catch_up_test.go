package feed

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

func isNeverUrgent() bool { return false }

func TestCatchUpUsesNonLeadersAndResumes(t *testing.T) {
	c := startCluster(t, 4, 64<<10)
	c.commitBatches(1000, 35, 500)
	receiver := c.startMember(service.RoleVoter, "voter-5")
	errInterrupted := errors.New("interrupted")
	var progress *service.CatchUpProgress
	err := receiver.CatchUp(c.ctx, receiver.LogPosition(), c.getLogPosition, isNeverUrgent, func(batches []event.Batch) error {
		if progress = receiver.GetCatchUpProgress(); batches[0].Index() > 500 {
			return errInterrupted
		}
		return receiver.installBatches(batches)
	})
	if !errors.Is(err, errInterrupted) || progress.EndOffset != receiver.LogPosition().EndOffset || progress.TargetEndOffset != 35_000 ||
		progress.BytesFromLeader != 0 || progress.BytesPerSecond <= 0 || progress.RemainingSeconds <= 0 {
		t.Fatalf("error %v with progress %+v", err, progress)
	}
	requireNoError(t, receiver.CatchUp(c.ctx, receiver.LogPosition(), c.getLogPosition, func() bool { return true }, receiver.installBatches))
	if receiver.LogPosition() != c.getLogPosition() || receiver.GetCatchUpProgress() != nil {
		t.Fatalf("tip %+v with progress %+v", receiver.LogPosition(), receiver.GetCatchUpProgress())
	}
	for i, source := range c.replicas {
		if byteCount := source.store.readBytes.Load(); (byteCount == 0) != (i == 0) {
			t.Errorf("%s supplied %d bytes", source.Name, byteCount)
		}
	}
	// A source that was slow to answer would rank last until its backoff ends.
	receiver.fetcher.mutex.Lock()
	for _, source := range c.replicas {
		receiver.fetcher.selector.ObserveSuccess(source.Name)
	}
	receiver.fetcher.mutex.Unlock()
	if first := receiver.fetcher.rankSources()[0]; first == receiver.fetcher.rankSources()[0] {
		t.Errorf("%s ranks first twice, expected rotation once no request is open", first.Name)
	}
}

func TestProofCostsAtMostOneReadForEachConnection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1000)
	c.commitBatches(300, 1, 50)
	anchor := c.getLogPosition()
	c.commitBatches(50, 1, 50)
	receiver, source := c.startMember(service.RoleVoter, "voter-3"), c.replicas[1]
	c.replicas[0].stop()
	for index := range anchor.Index - 1 {
		_, err := receiver.fetchUnshared(c.ctx, newLogPositionRequest(index+1, anchor))
		requireNoError(t, err)
	}
	if proofCount := source.store.readCount.Load() - int64(anchor.Index-1); proofCount != 1 || source.fetchConnCount.Load() != 1 {
		t.Errorf("proofCount is %d on %d connections, expected 1 on 1", proofCount, source.fetchConnCount.Load())
	}
}

func TestCatchUpSurvivesFailingSourcesWithoutLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, 64<<10)
	c.commitBatches(1000, 35, 500)
	c.setLeader("")
	c.replicas[1].isSilent.Store(true)
	c.replicas[2].store.isDamaged.Store(true)
	c.startMember(service.RoleFollower, "follower-1")
	receiver := c.startMember(service.RoleVoter, "voter-5")
	receiver.isCutOff.Store(true)
	requireNoError(t, receiver.CatchUp(c.ctx, event.LogPosition{}, c.getLogPosition, isNeverUrgent, func(batches []event.Batch) error {
		if batches[0].Index() > 100 {
			c.replicas[3].stop()
		}
		return receiver.installBatches(batches)
	}))
	if receiver.LogPosition() != c.getLogPosition() {
		t.Fatalf("the tip is %+v, expected %+v", receiver.LogPosition(), c.getLogPosition())
	}
}

// The backoffs allow 12 attempts for each source within testTimeout.
func TestFetchesFromTheLeaderDoNotWaitForUnreachableSources(t *testing.T) {
	t.Parallel()
	const fetchCount = 100
	c := startCluster(t, 4, 64<<10)
	c.commitBatches(fetchCount, 1, 50)
	for _, source := range c.replicas[1:] {
		source.isSilent.Store(true)
	}
	receiver := c.startMember(service.RoleVoter, "voter-5")
	for index := range event.Index(fetchCount) {
		request := newLogPositionRequest(index+1, c.getLogPosition())
		request.priority = feedplan.PriorityCatchUp
		_, err := receiver.fetcher.fetchChunk(c.ctx, request)
		requireNoError(t, err)
	}
	for _, source := range c.replicas[1:] {
		if connCount := source.fetchConnCount.Load(); connCount > fetchCount/2 {
			t.Errorf("%s got %d connections for %d fetches, expected at most half as many", source.Name, connCount, fetchCount)
		}
	}
}

func TestCatchUpEndsWhileLogGrows(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 64<<10)
	c.commitBatches(300, 35, 500)
	receiver := c.startMember(service.RoleVoter, "voter-3")
	var result atomic.Pointer[error]
	go func() {
		result.Store(new(receiver.CatchUp(c.ctx, event.LogPosition{}, c.getLogPosition, isNeverUrgent, receiver.installBatches)))
	}()
	c.waitUntil("the catch-up ends", func() bool {
		c.commitBatches(4, 5, 500)
		return result.Load() != nil
	})
	if requireNoError(t, *result.Load()); receiver.LogPosition().Index < 300 {
		t.Fatalf("the catch-up ended at index %d, expected at least 300", receiver.LogPosition().Index)
	}
}

// A former leader restarts with uncommitted batches 95 to 100, which the others have replaced.
func TestFormerLeaderNeverServesUncommittedBatches(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1000)
	c.commitBatches(120, 1, 50)
	formerLeader := c.startMember(service.RoleVoter, "voter-3")
	requireNoError(t, formerLeader.installBatches(c.listCommitted()[:94]))
	storedLogPosition := formerLeader.LogPosition()
	for storedLogPosition.Index < 100 {
		batch := buildBatch(t, storedLogPosition, 1, 1, 60)
		formerLeader.store.appendBatches([]event.Batch{batch})
		storedLogPosition = batch.LogPosition()
	}
	// The Store keeps the stale batches, as it does until the disk has caught up.
	publish := func(batches []event.Batch) error { formerLeader.Publish(batches); return nil }
	if err := formerLeader.CatchUp(c.ctx, storedLogPosition, c.getLogPosition, isNeverUrgent, publish); !errors.Is(err, feedplan.ErrHistoryMismatch) {
		t.Fatalf("a catch-up from an uncommitted tip returned %v", err)
	}
	requireNoError(t, formerLeader.CatchUp(c.ctx, formerLeader.LogPosition(), c.getLogPosition, isNeverUrgent, publish))
	c.requirePage(formerLeader, newLeaderRead(90), 90, 120)

	c.replicas[1].stop()
	batches, err := c.replicas[0].FetchBatches(c.ctx, 90, 100)
	if requireNoError(t, err); len(batches) != 5 {
		t.Fatalf("the former leader supplied %d batches, expected 90 to 94", len(batches))
	}
	if batches, err := c.replicas[0].FetchBatches(c.ctx, 95, 100); err == nil {
		t.Fatalf("the former leader supplied %d uncommitted batches", len(batches))
	}
}

func TestCatchUpWaitsForSource(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1000)
	c.replicas[0].stop()
	lagging := c.replicas[1]
	c.replicas = c.replicas[:1]
	c.commitBatches(1, 1, 50)
	ctx, cancel := context.WithTimeout(c.ctx, 300*time.Millisecond)
	defer cancel()
	if err := lagging.CatchUp(ctx, event.LogPosition{}, c.getLogPosition, isNeverUrgent, lagging.installBatches); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("CatchUp returned %v with no source", err)
	}
}

func TestFetchRedialsRestartedSource(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1000)
	c.commitBatches(20, 1, 50)
	for range 2 {
		source := c.startMember(service.RoleVoter, "voter-2")
		requireNoError(t, source.installBatches(c.listCommitted()))
		batches, err := c.replicas[0].FetchBatches(c.ctx, 3, 5)
		if requireNoError(t, err); len(batches) != 3 || batches[0].Index() != 3 {
			t.Fatalf("received %d batches from index %d, expected 3 to 5", len(batches), batches[0].Index())
		}
		source.stop()
	}
}
