package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

// waitForRefusal returns the request ID of an attempt that was refused for lack of a quorum.
// No attempt may succeed before it.
func (c testCluster) waitForRefusal(name string) (requestID string) {
	c.t.Helper()
	attemptCount := 0
	waitUntil(c.t, func() error {
		attemptCount++
		requestID = fmt.Sprintf("outage-%s-%d", name, attemptCount)
		reply := postEvent(c.t, c.GetMember(name), requestID)
		if reply.StatusCode == http.StatusServiceUnavailable && reply.Code == "no_quorum" && reply.Outcome == "refused" {
			return nil
		}
		requireStatusCode(c.t, reply, http.StatusGatewayTimeout)
		return fmt.Errorf("%s answers %+v, expected no_quorum", name, reply)
	})
	return requestID
}

func TestKilledLeaderLosesAndDuplicatesNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	load := cluster.startLoad()
	const killCount = 3
	for range killCount {
		leader, _ := cluster.findLeader()
		requireNoError(t, cluster.Kill(leader))
		load.waitForProgress()
		requireNoError(t, cluster.Restart(leader))
		cluster.waitUntilReady()
	}
	if result := load.verifyTrace(); result.LeaderChangeCount < killCount {
		t.Errorf("LeaderChangeCount = %d, expected at least %d", result.LeaderChangeCount, killCount)
	}
}

func TestPausedLeaderIsReplacedAndRejoins(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	load := cluster.startLoad()
	leader, _ := cluster.findLeader()
	requireNoError(t, cluster.Pause(leader))
	load.waitForProgress()
	requireNoError(t, cluster.Resume(leader))
	load.verifyTrace()
}

func TestThreeKilledVotersRefuseAppendsUntilOneRestarts(t *testing.T) {
	t.Parallel()
	for _, isLeaderKilled := range []bool{false, true} {
		t.Run(fmt.Sprintf("isLeaderKilled=%t", isLeaderKilled), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			load := cluster.startLoad()
			leader, replicas := cluster.findLeader()
			voters := append(replicas, leader)
			if isLeaderKilled {
				slices.Reverse(voters)
			}
			requireNoError(t, cluster.Kill(voters[:3]...))
			outage := checker.Outage{Start: clock.Now()}
			refusedIDs := []string{cluster.waitForRefusal("gateway-1"), cluster.waitForRefusal(voters[4])}
			outage.End = clock.Now()

			requireNoError(t, cluster.Restart(voters[0]))
			load.verifyTrace(outage)
			for _, requestID := range refusedIDs {
				// 201 rather than 200 shows that the refused attempt was not stored.
				requireStatusCode(t, postEvent(t, cluster.GetMember("gateway-2"), requestID), http.StatusCreated)
			}
		})
	}
}

func TestRestartOfEveryMemberKeepsTheLogAndItsRequestIDs(t *testing.T) {
	t.Parallel()
	for name, restartMembers := range map[string]func(testCluster, ...string) error{"crash": testCluster.Restart, "reboot": testCluster.Reboot} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			load, gateway := cluster.startLoad(), cluster.GetMember("gateway-1")
			original := postEvent(t, gateway, "before-restart")
			requireStatusCode(t, original, http.StatusCreated)

			requireNoError(t, restartMembers(cluster, cluster.ListMembers().ListNames()...))
			cluster.waitUntilReady()
			expected := httpReply{StatusCode: http.StatusOK, Offset: original.Offset, Duplicate: true}
			if repeat := postEvent(t, gateway, "before-restart"); repeat != expected {
				t.Errorf("repeat = %+v, expected %+v", repeat, expected)
			}
			load.verifyTrace()
		})
	}
}

func TestWipedVotersCatchUpAndFormAQuorum(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	load := cluster.startLoad()
	leader, replicas := cluster.findLeader()
	requireNoError(t, cluster.Wipe(leader, replicas[0]))
	cluster.waitUntilReady()
	// Every later commit needs both wiped voters.
	requireNoError(t, cluster.Kill(replicas[1], replicas[2]))
	load.verifyTrace()
}

func TestWipedFollowerAndRestartedGatewayServeTheSameLog(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	load := cluster.startLoad()
	requireNoError(t, cluster.Wipe("follower-1"))
	requireNoError(t, cluster.Restart("follower-2", "gateway-1"))
	load.verifyTrace()
}

func TestRollingRestartFailsNoAppend(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	load := cluster.startLoad()
	for _, name := range cluster.ListMembers().ListNames() {
		requireNoError(t, cluster.Terminate(name))
		requireNoError(t, cluster.Restart(name))
		cluster.waitUntilReady()
	}
	load.verifyTrace()
}
