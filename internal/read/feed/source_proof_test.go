package feed

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

const sharedBatchCount, ownBatchCount = 20, 100

var forkBatchCounts = map[string]int{"shorter fork": 60, "longer fork": 160}

// startFork starts a voter that has the first sharedCount committed batches, and others up to batchCount.
func (c *testCluster) startFork(name string, sharedCount, batchCount int) *testMember {
	// A fork that reaches this cluster's leader disables itself, so its peers would have nothing to detect.
	c.startsCutOff = true
	defer func() { c.startsCutOff = false }()
	fork := c.startMember(service.RoleVoter, name)
	requireNoError(c.tb, fork.installBatches(c.listCommitted()[:sharedCount]))
	for int(fork.LogPosition().Index) < batchCount {
		requireNoError(c.tb, fork.installBatches([]event.Batch{buildBatch(c.tb, fork.LogPosition(), 2, 1, 50)}))
	}
	return fork
}

// runWithForks calls test for a cluster in which a fork is the only source besides the leader, and so ranks first.
func runWithForks(t *testing.T, test func(t *testing.T, c *testCluster, fork *testMember)) {
	t.Parallel()
	for name, batchCount := range forkBatchCounts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 1000)
			c.commitBatches(ownBatchCount, 1, 50)
			test(t, c, c.startFork("voter-2", sharedBatchCount, batchCount))
		})
	}
}

func requireWarningAbout(t *testing.T, m, source *testMember) {
	t.Helper()
	if warnings := m.ListSourceWarnings(); !slices.Equal(warnings, []string{service.DescribeForeignMember(source.Endpoint)}) {
		t.Fatalf("%s has the warnings %q, expected one about %s", m.Name, warnings, source.Name)
	}
}

// startReaderOfFork calls read on a new member, and again on another if a hedge to the leader ended the read before the fork had answered.
func (c *testCluster) startReaderOfFork(role service.Role, name string, read func(*testMember)) (reader *testMember) {
	c.tb.Helper()
	c.waitUntil("a reader has a warning", func() bool {
		reader = c.startMember(role, name)
		read(reader)
		return len(reader.ListSourceWarnings()) > 0
	})
	return reader
}

func TestReadThroughAvoidsFork(t *testing.T) {
	runWithForks(t, func(t *testing.T, c *testCluster, fork *testMember) {
		request := newLeaderRead(sharedBatchCount + 5)
		request.Limit = 1
		gateway := c.startReaderOfFork(service.RoleGateway, "gateway-1", func(m *testMember) { c.requirePage(m, request, request.From, request.From+1) })
		requireWarningAbout(t, gateway, fork)
		if gateway.ObserveRestart(fork.Endpoint); len(gateway.ListSourceWarnings()) > 0 {
			t.Error("the warning outlasts a restart of the source")
		}
	})
}

func TestForkAloneSuppliesNothing(t *testing.T) {
	runWithForks(t, func(t *testing.T, c *testCluster, _ *testMember) {
		c.replicas[0].stop()
		c.requireReadError(c.startMember(service.RoleGateway, "gateway-1"), newLeaderRead(sharedBatchCount+5), problem.Lagging)
	})
}

func TestForkServesNoRead(t *testing.T) {
	runWithForks(t, func(_ *testing.T, c *testCluster, fork *testMember) {
		fork.isCutOff.Store(false)
		// A shorter log waits for the confirmed position, and a longer one contradicts it.
		expected := problem.Lagging
		if fork.LogPosition().Index > ownBatchCount {
			expected = problem.NoQuorum
		}
		c.requireReadError(fork, newLeaderRead(sharedBatchCount+5), expected)
		c.requireReadError(fork, newFollowerRead(sharedBatchCount+5), problem.Lagging)
	})
}

func TestForkCannotContaminateCatchUp(t *testing.T) {
	runWithForks(t, func(t *testing.T, c *testCluster, fork *testMember) {
		empty := c.startReaderOfFork(service.RoleVoter, "voter-3", func(empty *testMember) {
			empty.isCutOff.Store(true)
			requireNoError(t, empty.CatchUp(c.ctx, event.LogPosition{}, c.getLogPosition, isNeverUrgent, empty.installBatches))
			if empty.LogPosition() != c.getLogPosition() {
				t.Fatalf("the tip is %+v, expected %+v", empty.LogPosition(), c.getLogPosition())
			}
		})
		requireWarningAbout(t, empty, fork)
	})
}

func TestVerifySourceAcceptsOnlyThisHistory(t *testing.T) {
	runWithForks(t, func(t *testing.T, c *testCluster, fork *testMember) {
		lagging, empty := c.startFork("voter-3", ownBatchCount/2, 0), c.startMember(service.RoleVoter, "voter-4")
		getAnchor := func(context.Context, event.Index) (event.LogPosition, error) { return c.getLogPosition(), nil }
		requireNoError(t, empty.VerifySource(c.ctx, c.replicas[0].Endpoint, getAnchor))
		requireNoError(t, empty.VerifySource(c.ctx, lagging.Endpoint, getAnchor))
		if err := empty.VerifySource(c.ctx, fork.Endpoint, getAnchor); !errors.Is(err, feedplan.ErrHistoryMismatch) && !errors.Is(err, errUnproven) {
			t.Fatalf("the fork gave %v", err)
		}
	})
}

// The fork's batches continue the follower's log, so their checksum chain alone does not reveal it.
func TestFeedRejectsForkThatExtendsTheLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1<<20)
	c.commitBatches(sharedBatchCount, 1, 50)
	fork := c.startFork("voter-2", sharedBatchCount, 2*sharedBatchCount)
	follower := c.startMember(service.RoleFollower, "follower-1")
	c.waitForChildCounts(c.replicas, 1)
	c.waitUntil("the follower avoids the fork", func() bool { return follower.IsForeign(fork.Endpoint) })
	c.commitBatches(1, 1, 50)
	c.waitUntilCurrent(follower)
	requireWarningAbout(t, follower, fork)
}

func TestUnprovenWatchDeliversNoBatchOfAFork(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1<<20)
	c.commitBatches(sharedBatchCount, 1, 50)
	follower, watched := c.startMember(service.RoleFollower, "follower-1"), c.replicas[2]
	c.waitForChildCounts(c.replicas, 0, 1, 0)
	count := follower.confirmationCount.Load()
	c.waitUntil("three more confirmations", func() bool { return follower.confirmationCount.Load() >= count+3 })
	requireNoError(t, watched.installBatches([]event.Batch{buildBatch(t, watched.LogPosition(), 2, 1, 50)}))
	c.waitUntil("the follower accepts or rejects the fork", func() bool {
		return follower.IsForeign(watched.Endpoint) || follower.LogPosition() != c.getLogPosition()
	})
	if actual := follower.LogPosition(); actual != c.getLogPosition() {
		t.Errorf("the follower has batch %d, expected %d", actual.Index, c.getLogPosition().Index)
	}
}

func TestStalledFeedIsReportedUntilItResumes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1<<20)
	c.commitBatches(1, 1, 50)
	c.replicas[0].isSilent.Store(true)
	follower := c.startMember(service.RoleFollower, "follower-1")
	c.waitUntil("the follower looks for a parent", func() bool {
		follower.mutex.Lock()
		defer follower.mutex.Unlock()
		return follower.isSubscribed
	})
	requireNoError(t, follower.CheckProgress())
	c.commitBatches(1, 1, 50)
	c.waitUntil("the follower reports the stall", func() bool { return follower.CheckProgress() != nil })
	c.replicas[0].isSilent.Store(false)
	c.waitUntilCurrent(follower)
	requireNoError(t, follower.CheckProgress())
}
