package e2e

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/testing/chaos/fsyncfault"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// The tests of this file cover the rules that the voter's driver must keep, which the simulator
// does not run. Each detects planted bugs, so a violation's message starts with its promise.
// The cluster is otherwise idle: under load, an early answer hides among the correct ones.

// forbiddenAppendTimeout is how long an append that must not succeed is given to succeed.
const forbiddenAppendTimeout = 500 * time.Millisecond

// syncFaultCluster is three voters whose fsync calls pass through injectors.
type syncFaultCluster struct {
	testCluster
	injectors []*fsyncfault.Injector
	producer  *client.Client
}

// startSyncFaultCluster returns a cluster in which every voter has committed offset 0.
func startSyncFaultCluster(t *testing.T) *syncFaultCluster {
	cluster := &syncFaultCluster{}
	config := planCluster(t, localcluster.Config{VoterCount: 3})
	config.WrapCommand = func(member localcluster.Member) []string {
		injector, err := fsyncfault.NewInjector()
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, injector.Close()) })
		cluster.injectors = append(cluster.injectors, injector)
		return injector.WrapCommand(member.Command)
	}
	cluster.testCluster = startPlannedCluster(t, config)
	t.Cleanup(func() { cluster.setSyncMode(fsyncfault.Pass) })
	var err error
	cluster.producer, err = client.New(client.Config{Servers: cluster.ListMembers().ListAddresses()})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, cluster.producer.Close()) })
	requireNoError(t, cluster.appendEvent("committed", waitTimeout))
	for _, voter := range cluster.ListMembers() {
		waitForBody(t, voter.HTTPURL+"/v1/events/0", "committed")
	}
	return cluster
}

func (c *syncFaultCluster) setSyncMode(mode fsyncfault.Mode) {
	for _, injector := range c.injectors {
		injector.SetMode(mode)
	}
}

func (c *syncFaultCluster) appendEvent(requestID string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	_, err := c.producer.Append(ctx, requestID, client.Event{Data: []byte(requestID)})
	return err
}

func (c *syncFaultCluster) requireNoAcknowledgement(requestID string) {
	c.t.Helper()
	if c.appendEvent(requestID, forbiddenAppendTimeout) == nil {
		c.t.Fatalf("P1: append %q was acknowledged, and no voter has synced it", requestID)
	}
}

// appendUntilSyncsStall repeats an append until every voter is stalled in an fsync call, and once more.
func (c *syncFaultCluster) appendUntilSyncsStall(requestID string) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		index := slices.IndexFunc(c.injectors, func(injector *fsyncfault.Injector) bool { return !injector.HasStalledCall() })
		if c.requireNoAcknowledgement(requestID); index >= 0 {
			return fmt.Errorf("voter-%d is not in an fsync call", index+1)
		}
		return nil
	})
}

func TestAppendIsNeitherAcknowledgedNorVisibleBeforeItsSync(t *testing.T) {
	t.Parallel()
	cluster := startSyncFaultCluster(t)
	cluster.setSyncMode(fsyncfault.Stall)
	cluster.appendUntilSyncsStall("unsynced")
	for _, voter := range cluster.ListMembers() {
		if fetchStatusCode(t, voter.HTTPURL+"/v1/events/1?consistency=follower") == http.StatusOK {
			t.Errorf("P2: %s serves offset 1, and no voter has synced it", voter.Name)
		}
	}
	cluster.setSyncMode(fsyncfault.Pass)
	requireNoError(t, cluster.appendEvent("unsynced", waitTimeout))
}

func TestSyncDoesNotCoverAppendsThatArrivedDuringIt(t *testing.T) {
	t.Parallel()
	cluster := startSyncFaultCluster(t)
	// The fsync call that a round continues can belong to another write than the first append's. That round shows nothing.
	const roundCount = 4
	for round := range roundCount {
		earlierID, laterID := fmt.Sprint("before-sync-", round), fmt.Sprint("during-sync-", round)
		cluster.setSyncMode(fsyncfault.Stall)
		cluster.appendUntilSyncsStall(earlierID)
		cluster.requireNoAcknowledgement(laterID)
		for _, injector := range cluster.injectors {
			injector.ContinueStalledCalls()
		}
		cluster.appendUntilSyncsStall(laterID)
		cluster.setSyncMode(fsyncfault.Pass)
		requireNoError(t, cluster.appendEvent(laterID, waitTimeout))
	}
}

func TestFailedSyncStopsTheVoterAndAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	cluster := startSyncFaultCluster(t)
	cluster.setSyncMode(fsyncfault.Fail)
	// The first voter to exit may be the leader, before it has sent the batch. A majority fails in any case.
	waitUntil(t, func() error {
		cluster.requireNoAcknowledgement("unsynced")
		if exitCount := len(cluster.UnexpectedExits()); exitCount < 2 {
			return fmt.Errorf("%d voters have exited, expected at least 2", exitCount)
		}
		return nil
	})
	requireNoError(t, cluster.Kill(cluster.ListMembers().ListNames()...))
	for range len(cluster.UnexpectedExits()) {
		requireNoError(t, checkContains((<-cluster.UnexpectedExits()).LogTail, "input/output error"))
	}
}

// The leader cannot tell paused voters from voters that have elected another leader and
// acknowledged further appends. It resigns only 1.1 s later, so the reads find it still leading.
func TestLeaderWithoutAMajorityConfirmsNoRead(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 3, FollowerCount: 1, GatewayCount: 1}))
	gateway := cluster.GetMember("gateway-1")
	requireStatusCode(t, postEvent(t, gateway, "committed"), http.StatusCreated)
	requireHTTPText(t, http.MethodPut, gateway.HTTPURL+"/v1/cursors/billing?if_version=0", `{"next_offset": 1}`, http.StatusOK, "next_offset")
	leader, replicas := cluster.findLeader()
	requireNoError(t, cluster.Pause(replicas...))
	requireNoError(t, cluster.WaitUntilPaused(newWaitContext(t), replicas...))
	var reads sync.WaitGroup
	for _, member := range cluster.ListMembers() {
		if member.Role == service.RoleVoter && member.Name != leader {
			continue
		}
		for _, path := range []string{"/v1/events?from=0&consistency=leader", "/v1/events?from=1&consistency=follower", "/v1/events/1", "/v1/requests/absent", "/v1/cursors/billing"} {
			reads.Go(func() {
				if code := fetchStatusCode(t, member.HTTPURL+path); code < http.StatusInternalServerError {
					t.Errorf("P5: %s answered GET %s with status code %d while a majority was paused", member.Name, path, code)
				}
			})
		}
	}
	reads.Wait()
	requireNoError(t, cluster.Resume(replicas...))
	if !t.Failed() {
		waitForBody(t, gateway.HTTPURL+"/v1/events?from=0&consistency=leader", "committed")
	}
}

// fetchStatusCode may be called from any goroutine.
func fetchStatusCode(t *testing.T, url string) int {
	response, err := httpClient.Get(url)
	if err != nil {
		t.Error(err)
		return http.StatusBadGateway
	}
	defer response.Body.Close()
	return response.StatusCode
}
