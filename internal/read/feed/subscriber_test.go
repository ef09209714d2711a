package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

func (c *testCluster) waitForChildCounts(members []*testMember, expected ...int32) {
	c.tb.Helper()
	c.waitUntil(fmt.Sprint("the child counts are ", expected), func() bool {
		return slices.EqualFunc(members, expected, func(m *testMember, count int32) bool { return m.childCount.Load() == count })
	})
}

func TestTreeDeliversEveryEventThroughFailures(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 32<<10)
	voters := slices.Clone(c.replicas)
	var followers []*testMember
	for i := range 30 {
		followers = append(followers, c.startMember(service.RoleFollower, fmt.Sprintf("follower-%02d", i)))
	}
	c.waitForChildCounts(slices.Concat(voters, followers[:6]), 0, 2, 1, 1, 1, 5, 5, 5, 5, 5, 0)
	faults := []func(){
		voters[2].stop,
		followers[0].stop,
		func() { c.replicas = voters[:4] }, // The fifth voter stays reachable and receives no commits.
		func() { c.setLeader("voter-2") },
	}
	var results []<-chan error
	for _, follower := range followers[1:] {
		results = append(results, c.startTail(follower, 0, event.Offset(len(faults)*100*3)))
	}
	for _, injectFault := range faults {
		injectFault()
		for range 100 {
			c.commitBatches(1, 3, 100)
			time.Sleep(time.Millisecond)
		}
	}
	for _, result := range results {
		requireNoError(t, <-result)
	}
	c.waitForChildCounts(voters[1:2], 0)
}

func TestLeaderFeedsOnlyWhileOthersFail(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1<<20)
	c.replicas[1].isSilent.Store(true)
	c.replicas[2].stop()
	follower := c.startMember(service.RoleFollower, "follower-1")
	c.waitForChildCounts(c.replicas, 1, 0, 0)
	c.commitBatches(5, 1, 50)
	c.waitUntilCurrent(follower)
	c.replicas[1].isSilent.Store(false)
	c.waitForChildCounts(c.replicas, 0, 1, 0)
}

func TestWatchRevealsLaggingParent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1<<20)
	voters := append(slices.Clone(c.replicas), c.startMember(service.RoleVoter, "voter-3"))
	follower := c.startMember(service.RoleFollower, "follower-1")
	c.waitForChildCounts(voters, 0, 1, 0)
	// Neither the parent nor the leader's feed gets the batch, and a voter is tried only after its report.
	c.replicas = voters[2:]
	c.commitBatches(1, 1, 50)
	c.waitUntilCurrent(follower)
	c.waitForChildCounts(voters, 0, 0, 1)
	requireNoError(t, voters[1].installBatches(c.listCommitted()))
	// That report may be late, and an idle source sends no other, so the parent needs further batches to show that it keeps up.
	c.replicas = voters[1:]
	c.waitUntil("the follower has returned to its first parent", func() bool {
		c.commitBatches(1, 1, 50)
		c.waitUntilCurrent(follower)
		return voters[0].childCount.Load() == 0 && voters[1].childCount.Load() == 1 && voters[2].childCount.Load() == 0
	})
}

func TestGatewayIsIdleWithoutWaitingReaders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1<<20)
	follower := c.startMember(service.RoleFollower, "follower-1")
	startTime := time.Now()
	gateway := c.startMember(service.RoleGateway, "gateway-1")
	c.waitUntil("the gateway has confirmed the end of the log at its start", gateway.hasConfirmed)
	sources := []*testMember{c.replicas[0], follower}
	c.commitBatches(5, 1, 50)
	c.requirePage(gateway, newLeaderRead(0), 0, 5)
	c.waitForChildCounts(sources, 1, 0)
	count := gateway.confirmationCount.Load()
	if idleCount := int32(time.Since(startTime) / idleConfirmInterval); count < 2 || count > 2+idleCount {
		t.Fatalf("the gateway made %d confirmations, expected one at its start, one for the read and at most %d while idle", count, idleCount)
	}
	result := c.startTail(gateway, 2, 6)
	c.waitForChildCounts(sources, 1, 1)
	c.commitBatches(1, 1, 50)
	requireNoError(t, <-result)
	c.waitForChildCounts(sources, 1, 0)
	c.commitBatches(1, 1, 50)
	c.requirePage(gateway, newLeaderRead(0), 0, 7)
}

func TestForeignHistoryIsNeverServed(t *testing.T) {
	t.Parallel()
	for name, idMask := range map[string]byte{"same cluster ID": 0, "other cluster ID": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 1<<20)
			c.commitBatches(1, 1, 50)
			c.clusterID[0] ^= idMask
			// A voter that had confirmed the end of the log would know of the mismatch, and offer the follower nothing to reject.
			c.startsCutOff = true
			foreign := c.startMember(service.RoleVoter, "voter-2")
			c.startsCutOff = false
			for range 5 {
				requireNoError(t, foreign.installBatches([]event.Batch{buildBatch(t, foreign.LogPosition(), 7, 1, 50)}))
			}
			c.clusterID[0] ^= idMask
			follower := c.startMember(service.RoleFollower, "follower-1")
			c.waitForChildCounts(c.replicas, 1)
			c.commitBatches(4, 1, 50)
			c.requirePage(follower, newLeaderRead(0), 0, 5)
			c.waitUntil("the follower has reported the mismatch", func() bool { return follower.errorCount.Load() > 0 })
			foreign.isCutOff.Store(false)
			c.requireReadError(foreign, newFollowerRead(0), problem.Lagging)
			if foreign.errorCount.Load() == 0 || foreign.CheckDivergence() == nil {
				t.Fatal("the foreign voter did not report the mismatch")
			}
		})
	}
}

func TestProvenWatchBecomesFeedWithoutNewConnection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1<<20)
	voters := slices.Clone(c.replicas)
	follower := c.startMember(service.RoleFollower, "follower-1")
	c.waitForChildCounts(voters, 0, 1, 0)
	// The proof needs a confirmation that began after the watch was opened, and later batches.
	// A hedge on busy CPUs replaces the watch, so each new connection or feed restarts the counts.
	var connCount, firstConfirmationCount int32
	var laterBatchCount int
	c.waitUntil("one watch has been open for two confirmations and 100 later batches", func() bool {
		c.commitBatches(1, 1, 50)
		if count := voters[2].feedConnCount.Load(); count != connCount || voters[2].childCount.Load() > 0 || voters[1].childCount.Load() == 0 {
			connCount, firstConfirmationCount, laterBatchCount = count, follower.confirmationCount.Load(), 0
		}
		if follower.confirmationCount.Load() >= firstConfirmationCount+2 {
			laterBatchCount++
		}
		return laterBatchCount > 100
	})
	voters[0].isSilent.Store(true)
	voters[2].isSilent.Store(true)
	c.replicas = voters[2:]
	c.commitBatches(1, 1, 50)
	c.waitUntilCurrent(follower)
	c.waitForChildCounts(voters, 0, 0, 1)
}

func TestWatchIsProvenOnlyByBatchCommittedAfterItsStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1<<20)
	member := c.replicas[0]
	confirmCommit := func() {
		_, err := member.confirmCommitBy(c.ctx, time.Now().Add(testTimeout))
		requireNoError(t, err)
	}
	c.commitBatches(1, 1, 50)
	confirmCommit()
	c.commitBatches(1, 1, 50)
	proof := watchProof{connectTime: clock.Now()}
	requireProven := func(description string, reported event.LogPosition, expected bool) {
		t.Helper()
		if isProven := member.proveWatch(&proof, reported); isProven != expected {
			t.Fatalf("after %s isProven is %t, expected %t", description, isProven, expected)
		}
	}
	requireProven("a batch that follows an earlier confirmation", c.getLogPosition(), false)
	confirmCommit()
	requireProven("the confirmed batch", c.getLogPosition(), false)
	forked := buildBatch(t, c.getLogPosition(), 7, 1, 50).LogPosition()
	requireProven("a batch that the member lacks", forked, false)
	c.commitBatches(1, 1, 50)
	requireProven("a forked batch", forked, false)
	requireProven("a new batch of the cluster", c.getLogPosition(), true)
}
