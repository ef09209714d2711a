package e2e

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/cli"
	"github.com/quorlog/quorlog/internal/localcluster"
	"github.com/quorlog/quorlog/internal/service"
)

// waitTimeout bounds every wait for progress. It detects hangs, and is not a speed target.
const waitTimeout = 60 * time.Second

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"quorlog": func() { os.Exit(cli.Run(os.Args[1:])) }})
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newWaitContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

// waitUntil polls check until it returns nil.
func waitUntil(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", waitTimeout, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func reserveBasePort(t testing.TB, memberCount int) int {
	t.Helper()
	reservation, err := localcluster.ReservePorts(memberCount)
	requireNoError(t, err)
	t.Cleanup(reservation.Release)
	return reservation.BasePort
}

// createClusterDirectory returns a directory whose member logs are checked when the test ends.
func createClusterDirectory(t testing.TB) string {
	directory := t.TempDir()
	t.Cleanup(func() { checkLogs(t, directory) })
	return directory
}

// checkLogs fails on a member's data race or crash, and prints the logs of a failed test.
func checkLogs(t testing.TB, directory string) {
	const maxPrintedBytes = 5000
	hasFailed := t.Failed()
	paths, err := filepath.Glob(filepath.Join(directory, "logs", "*.log"))
	requireNoError(t, err)
	for _, path := range paths {
		log, err := os.ReadFile(path)
		requireNoError(t, err)
		if match := regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )`).FindIndex(log); match != nil {
			t.Errorf("%s:\n%.*s", filepath.Base(path), maxPrintedBytes, log[match[0]:])
		} else if hasFailed {
			t.Logf("%s:\n%s", filepath.Base(path), bytes.TrimSpace(log[max(0, len(log)-maxPrintedBytes):]))
		}
	}
}

// testCluster is a cluster whose methods fail the test instead of returning errors.
type testCluster struct {
	*localcluster.Cluster
	t testing.TB
}

// startCluster runs 5 voters, 2 followers and 2 gateways until the test ends.
func startCluster(t testing.TB) testCluster {
	t.Helper()
	executable, err := exec.LookPath("quorlog")
	requireNoError(t, err)
	config := localcluster.Config{Executable: executable, Directory: createClusterDirectory(t), VoterCount: 5, FollowerCount: 2, GatewayCount: 2}
	config.BasePort = reserveBasePort(t, config.CountMembers())
	return startPlannedCluster(t, config)
}

func startPlannedCluster(t testing.TB, config localcluster.Config) testCluster {
	t.Helper()
	cluster, err := localcluster.Start(newWaitContext(t), config)
	requireNoError(t, err)
	t.Cleanup(func() {
		if err := cluster.Stop(); err != nil {
			t.Error(err)
		}
		for range len(cluster.UnexpectedExits()) {
			t.Error(<-cluster.UnexpectedExits())
		}
	})
	return testCluster{cluster, t}
}

func (c testCluster) waitUntilReady() {
	c.t.Helper()
	requireNoError(c.t, c.WaitUntilReady(newWaitContext(c.t)))
}

// findLeader returns the names of the leader and of the other voters.
func (c testCluster) findLeader() (leader string, replicas []string) {
	c.t.Helper()
	status, err := c.WaitForLeader(newWaitContext(c.t))
	requireNoError(c.t, err)
	voters := c.ListMembers().FilterByRole(service.RoleVoter).ListNames()
	return status.Name, slices.DeleteFunc(voters, func(name string) bool { return name == status.Name })
}

// connectToMember returns a client that uses only that member.
func connectToMember(t testing.TB, member localcluster.Member) *client.Client {
	t.Helper()
	connected, err := client.New(client.Config{Servers: []string{member.Address}, Timeout: waitTimeout, DisableDiscovery: true})
	requireNoError(t, err)
	t.Cleanup(func() { connected.Close() })
	return connected
}

// readLog reads until an empty page, so the log must be idle.
func readLog(t testing.TB, member localcluster.Member) (records []client.Record) {
	t.Helper()
	reader := connectToMember(t, member)
	for {
		page, err := reader.Read(t.Context(), client.ReadRequest{From: client.Offset(len(records))})
		requireNoError(t, err)
		if len(page.Records) == 0 {
			return records
		}
		records = append(records, page.Records...)
	}
}

func requireLogData(t testing.TB, member localcluster.Member, expected ...string) {
	t.Helper()
	var actual []string
	for _, record := range readLog(t, member) {
		actual = append(actual, string(record.Data))
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s has %d events that start with %.40q, expected %d that start with %.40q",
			member.Name, len(actual), actual[:min(len(actual), 5)], len(expected), expected[:min(len(expected), 5)])
	}
}
