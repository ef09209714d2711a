package e2e

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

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
		if match := localcluster.CrashPattern.FindIndex(log); match != nil {
			t.Errorf("%s:\n%.*s", filepath.Base(path), maxPrintedBytes, log[match[0]:])
		} else if hasFailed {
			t.Logf("%s:\n%s", filepath.Base(path), bytes.TrimSpace(log[max(0, len(log)-maxPrintedBytes):]))
		}
	}
}

// testCluster is a cluster whose methods fail the test instead of returning errors.
type testCluster struct {
	*localcluster.Cluster
	t      testing.TB
	config localcluster.Config
}

// planCluster adds the executable, a directory and reserved ports to config.
func planCluster(t testing.TB, config localcluster.Config) localcluster.Config {
	t.Helper()
	executable, err := exec.LookPath("quorlog")
	requireNoError(t, err)
	config.Executable, config.Directory, config.BasePort = executable, createClusterDirectory(t), reserveBasePort(t, config.CountMembers())
	return config
}

// startCluster runs 5 voters, 2 followers and 2 gateways until the test ends.
func startCluster(t testing.TB) testCluster {
	t.Helper()
	return startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 5, FollowerCount: 2, GatewayCount: 2}))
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
	return testCluster{cluster, t, config}
}

// createCluster follows a restore of running voters. Followers and gateways join the result when they restart.
func (c testCluster) createCluster() {
	c.t.Helper()
	requireNoError(c.t, c.CreateCluster(newWaitContext(c.t)))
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

// startCommand runs quorlog as the cluster's administrator.
func (c testCluster) startCommand(arguments ...string) *testProcess {
	return startProcess(c.t, append([]string{c.config.Executable}, arguments...), "GORACE=atexit_sleep_ms=0",
		"QUORLOG_CLUSTER_FILE="+c.ManifestPath(), "QUORLOG_DIR="+c.config.GetAuthorityDirectory(), "QUORLOG_TIMEOUT="+waitTimeout.String())
}

// transferLeadership repeats `quorlog transfer-leader`, which is refused while the successor lags, as after a restart or on busy CPUs.
func (c testCluster) transferLeadership(flags ...string) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		process := c.startCommand(append([]string{"transfer-leader"}, flags...)...)
		if <-process.exited; !process.command.ProcessState.Success() {
			return errors.New(process.readOutput())
		}
		return nil
	})
}

func (c testCluster) runCommand(arguments ...string) (output string) {
	c.t.Helper()
	process := c.startCommand(arguments...)
	process.waitForExit(0, "")
	return process.readOutput()
}
