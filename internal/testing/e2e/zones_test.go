package e2e

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/loadgen"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func TestZonesAndSettings(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 3, FollowerCount: 1, GatewayCount: 2, ZoneCount: 3, IsSecure: true}))
	gateway := cluster.GetMember("gateway-2")
	members := waitForValue(t, gateway.FetchMembers)
	if !slices.ContainsFunc(members, func(member service.Member) bool { return member.Name == "voter-3" && member.Zone == "zone-3" }) {
		t.Fatalf("the members are %+v, expected voter-3 in zone-3", members)
	}

	cluster.runCommand("config", "set", "--servers", gateway.Address, "--credentials", gateway.ClientCredentials, "leader-zones", "zone-3, zone-1")
	if output := cluster.runCommand("config", "get", "leader-zones"); strings.TrimSpace(output) != "zone-3,zone-1" {
		t.Fatalf("leader-zones is %q, expected zone-3,zone-1", output)
	}
	waitForLeaderName(t, cluster, "voter-3")
	var result loadgen.Result
	output := cluster.runCommand("bench", "--json", "--rate", "200", "--duration", "500ms", "--payload", "random", "--event-size", "1000")
	requireNoError(t, json.Unmarshal([]byte(output[strings.Index(output, "{"):]), &result))
	// An append crosses zones on its way to the leader, and twice in its replication.
	if result.CrossZoneBytesPerAppend == nil || *result.CrossZoneBytesPerAppend < 2000 {
		t.Fatalf("expected at least 2000 cross-zone bytes for each append in:\n%s", output)
	}
	requireNoError(t, cluster.Terminate("voter-3"))
	waitForLeaderName(t, cluster, "voter-1")
	cluster.runCommand("config", "set", "leader-zones", "zone-1,zone-7")
	waitUntil(t, func() error { return checkContains(cluster.runCommand("status"), "leader-zones names the zone zone-7") })

	cluster.startCommand("config", "set", "leader-zones", "a b").waitForExit(1, "a zone is")
	cluster.startCommand("config", "set", "leader-zone", "a").waitForExit(1, "does not exist")
	cluster.expectCommand(cluster.createToken("append"), "config set leader-zones a", 1, "admin")
}

func waitForLeaderName(t *testing.T, cluster testCluster, expected string) {
	t.Helper()
	waitUntil(t, func() error {
		if leader, _ := cluster.findLeader(); leader != expected {
			return fmt.Errorf("%s leads, expected %s", leader, expected)
		}
		return nil
	})
}

func TestDrainingGatewayServesWhileItsClientsMoveAndTheyReturn(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 1, GatewayCount: 2}))
	first, second := cluster.GetMember("gateway-1"), cluster.GetMember("gateway-2")
	// The clients spread their moves over a quarter of the timeout.
	const drainTimeout = 8 * time.Second
	requireNoError(t, cluster.RestartWithFlags([]string{"--drain-timeout", drainTimeout.String()}, first.Name))
	cluster.waitUntilReady()
	producer, err := client.New(client.Config{Servers: []string{first.Address, second.Address}})
	requireNoError(t, err)
	defer producer.Close()
	appendUntilServedBy := func(member localcluster.Member) {
		t.Helper()
		countAppends := func() (count uint64) {
			for _, waitCount := range waitForValue(t, member.FetchStatus).Appends.AcknowledgedByWait {
				count += waitCount
			}
			return count
		}
		initialCount := countAppends()
		waitUntil(t, func() error {
			_, err := producer.Append(newWaitContext(t), rand.Text(), client.Event{Data: []byte("scan")})
			if requireNoError(t, err); countAppends() == initialCount {
				return fmt.Errorf("no append has passed %s", member.Name)
			}
			return nil
		})
	}
	// The client would stay with the second gateway if that won the race of its first connection.
	cluster.pauseMember(second.Name)
	appendUntilServedBy(first)
	requireNoError(t, cluster.Resume(second.Name))
	cluster.waitUntilReady()
	requireStatusCode(t, sendHTTP(t, http.MethodGet, first.HTTPURL+"/readyz", "", ""), http.StatusOK)

	startTime, terminated := time.Now(), make(chan error, 1)
	go func() { terminated <- cluster.Terminate(first.Name) }()
	waitForBody(t, first.HTTPURL+"/readyz", "about to stop")
	response, err := http.Post(first.HTTPURL+"/v1/appends", "", strings.NewReader(`{"request_id": "a", "events": [{"data_text": "a"}]}`))
	requireNoError(t, err)
	if response.Body.Close(); response.StatusCode != http.StatusOK || !response.Close {
		t.Errorf("the draining gateway answered %s and closes the connection: %t, expected 200 and true", response.Status, response.Close)
	}
	waitForBody(t, second.HTTPURL+"/v1/members", `"draining"`)
	appendUntilServedBy(second)
	if requireNoError(t, <-terminated); time.Since(startTime) < drainTimeout {
		t.Errorf("the gateway exited %v after SIGTERM although /readyz is checked, expected %v", time.Since(startTime), drainTimeout)
	}
	requireNoError(t, cluster.Restart(first.Name))
	cluster.waitUntilReady()
	appendUntilServedBy(first)
}
