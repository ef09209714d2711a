package feed

import (
	"errors"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
)

func newFollowerRead(from event.Offset) service.ReadRequest {
	return service.ReadRequest{From: from, Limit: 1000, Consistency: service.ConsistencyFollower}
}

func newLeaderRead(from event.Offset) service.ReadRequest {
	return service.ReadRequest{From: from, Limit: 1000, Consistency: service.ConsistencyLeader}
}

func (c *testCluster) startEachRole() []*testMember {
	return []*testMember{c.replicas[0], c.startMember(service.RoleFollower, "follower-1"), c.startMember(service.RoleGateway, "gateway-1")}
}

func TestLeaderReadIncludesEveryCommit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2000)
	members := c.startEachRole()
	for i := range event.Offset(40) {
		for _, m := range members {
			c.requirePage(m, newLeaderRead(0), 0, 3*i)
		}
		c.commitBatches(1, 3, 50)
		c.commitBatches(int(i%3), 0, 0)
	}
	for _, m := range members {
		c.requirePage(m, service.ReadRequest{From: 4, Limit: 7}, 4, 11)
		c.requirePage(m, newFollowerRead(500), 500, 500)
	}
}

func TestSinceSelectsFirstEventNotBefore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1000)
	members := c.startEachRole()
	c.requirePage(members[0], service.ReadRequest{Since: time.Unix(0, 0), Limit: 1}, 0, 0)
	c.commitBatches(50, 2, 50)
	c.commitBatches(2, 0, 0)
	for _, m := range members {
		for timestamp, expected := range map[int64]event.Offset{-5: 0, 10: 0, 11: 2, 250: 48, 500: 98, 501: 100, 9999: 100} {
			c.requirePage(m, service.ReadRequest{From: 7, Since: time.Unix(0, timestamp), Limit: 1}, expected, min(expected+1, 100))
		}
	}
}

func TestCutOffMemberNeverDeniesAnOffset(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1<<20)
	c.commitBatches(5, 2, 50)
	for _, m := range c.startEachRole() {
		c.requirePage(m, newLeaderRead(0), 0, 10)
		m.isCutOff.Store(true)
		c.requirePage(m, newFollowerRead(4), 4, 10)
		c.requireReadError(m, newFollowerRead(10), problem.Lagging)
		c.requireReadError(m, newLeaderRead(4), problem.NoQuorum)
		request := newFollowerRead(10)
		request.Wait = 10 * time.Millisecond
		c.requireReadError(m, request, problem.Lagging)
		request = newFollowerRead(0)
		request.MinEndOffset = 11
		c.requireReadError(m, request, problem.Lagging)
	}
}

func TestRestartedVoterAnswersOnlyAtConfirmedLogPosition(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1<<20)
	c.commitBatches(10, 1, 50)
	restarted := c.startMember(service.RoleVoter, "voter-3")
	requireNoError(t, restarted.installBatches(c.listCommitted()[:5]))
	c.requireReadError(restarted, newFollowerRead(0), problem.Lagging)
	c.requireReadError(restarted, newLeaderRead(0), problem.Lagging)
	requireNoError(t, restarted.installBatches(c.listCommitted()[5:]))
	c.requirePage(restarted, newFollowerRead(0), 0, 10)
}

func TestReadWaitsForEventAndMinEndOffset(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1<<20)
	for _, m := range c.startEachRole() {
		end := c.getLogPosition().EndOffset
		c.requirePage(m, service.ReadRequest{From: end, Limit: 9, Wait: 20 * time.Millisecond}, end, end)
		for _, request := range []service.ReadRequest{{From: end, Limit: 9, Wait: time.Minute}, {From: end + 1, Limit: 9, MinEndOffset: end + 2}} {
			committed := make(chan struct{})
			time.AfterFunc(50*time.Millisecond, func() { c.commitBatches(1, 1, 50); close(committed) })
			c.requirePage(m, request, request.From, request.From+1)
			<-committed
		}
	}
}

func TestGatewayFollowerReadAdvances(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1<<20)
	gateway := c.startMember(service.RoleGateway, "gateway-1")
	for i := range event.Offset(3) {
		c.commitBatches(1, 1, 50)
		c.requirePage(gateway, newFollowerRead(0), 0, i+1)
	}
}

func TestPagesCoverMixedBatchSizes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 64<<10)
	c.commitBatches(2000, 1, 20)
	c.commitBatches(3, 4, event.MaxEventBytes)
	c.commitBatches(200, 35, 500)
	end := c.getLogPosition().EndOffset
	for _, m := range c.startEachRole() {
		for from := event.Offset(0); from < end; {
			page, err := m.Read(c.ctx, newLeaderRead(from))
			requireNoError(t, errors.Join(err, c.checkPage(page)))
			from = page.NextOffset
		}
		requireNoError(t, <-c.startTail(m, 3, end))
	}
}

func TestStoreFailureFallsBackToOtherMembers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, 1000)
	c.commitBatches(100, 1, 50)
	damaged, stalled := c.replicas[1], c.replicas[2]
	damaged.store.isDamaged.Store(true)
	stalled.store.stallMutex.Lock()
	defer stalled.store.stallMutex.Unlock()
	for _, m := range []*testMember{damaged, stalled} {
		c.requirePage(m, newLeaderRead(0), 0, 100)
		batch, err := m.ReadBatchAt(c.ctx, 7)
		if requireNoError(t, err); batch.FirstOffset() != 7 {
			t.Fatalf("the batch starts at offset %d, expected 7", batch.FirstOffset())
		}
	}
}

func TestSlowStoreOfOnlyVoterIsAwaited(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1000)
	c.commitBatches(100, 1, 50)
	c.replicas[0].store.stallMutex.Lock()
	time.AfterFunc(3*storeStallTimeout, c.replicas[0].store.stallMutex.Unlock)
	c.requirePage(c.replicas[0], newLeaderRead(0), 0, 100)
}

func TestTailEndsOnlyWhenCutOff(t *testing.T) {
	t.Parallel()
	for name, cutOff := range map[string]func(*testCluster, *testMember){
		"from the leader": func(_ *testCluster, m *testMember) { m.isCutOff.Store(true) },
		"from every source": func(c *testCluster, _ *testMember) {
			c.replicas[0].stop()
			c.commitBatches(1, 1, 50)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 1<<20)
			follower := c.startMember(service.RoleFollower, "follower-1")
			c.waitUntil("the follower subscribes", func() bool { return c.replicas[0].childCount.Load() == 1 })
			startTime := time.Now()
			result := c.startTail(follower, 0, 1)
			cutOff(c, follower)
			if err := <-result; !errors.Is(err, problem.Lagging) || time.Since(startTime) < feedplan.IsolationTimeout {
				t.Fatalf("after %s: %v; expected lagging after %s", time.Since(startTime), err, feedplan.IsolationTimeout)
			}
		})
	}
	t.Run("idle", func(t *testing.T) {
		t.Parallel()
		c := startCluster(t, 1, 1<<20)
		errComplete, emptyPageCount := errors.New("complete"), 0
		err := service.DeliverPages(c.startMember(service.RoleGateway, "gateway-1").OpenTail(c.ctx, 0), func(service.Page) error {
			if emptyPageCount++; emptyPageCount == 7 {
				return errComplete
			}
			return nil
		})
		if !errors.Is(err, errComplete) {
			t.Fatalf("the tail ended after %d empty pages: %v", emptyPageCount, err)
		}
	})
}

func TestBlockedReadersDelayNoOtherReader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 64<<10)
	c.commitBatches(500, 35, 500)
	gateway := c.startMember(service.RoleGateway, "gateway-1")
	blocked := make(chan struct{})
	for range 8 {
		go func() {
			_ = service.DeliverPages(gateway.OpenTail(c.ctx, 0), func(page service.Page) error {
				if page.From > 0 {
					blocked <- struct{}{}
					<-c.ctx.Done()
				}
				return c.ctx.Err()
			})
		}()
		<-blocked
	}
	requireNoError(t, <-c.startTail(gateway, 0, c.getLogPosition().EndOffset))
}

func BenchmarkReplayThroughFollower(b *testing.B) {
	c := startCluster(b, 5, 1<<20)
	c.commitBatches(20_000, 35, 500)
	follower := c.startMember(service.RoleFollower, "follower-1")
	b.SetBytes(int64(feedplan.CountBytes(c.listCommitted())))
	for b.Loop() {
		requireNoError(b, <-c.startTail(follower, 0, c.getLogPosition().EndOffset))
	}
}

func TestReadThatOmitsEventsNeedsNoColdBatchAndHasTheCurrentEnd(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	c.replicas[0].store.isDamaged.Store(true)
	gateway := c.startMember(service.RoleGateway, "gateway-1")
	for range 2 {
		c.commitBatches(5, 1, 50)
		c.waitUntil("the gateway reports the new end", func() bool {
			page, err := gateway.Read(c.ctx, service.ReadRequest{Limit: 1, Consistency: service.ConsistencyFollower, OmitsEvents: true})
			requireNoError(t, err)
			return page.NextOffset == 0 && page.EndOffset == c.getLogPosition().EndOffset
		})
	}
}
