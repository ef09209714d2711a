package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

func (c testCluster) listVoterNames() []string {
	return c.ListMembers().FilterByRole(service.RoleVoter).ListNames()
}

// rebootWithEmptyDisks leaves the voters no sign of their cluster, apart from the archive.
func (c testCluster) rebootWithEmptyDisks() {
	requireNoError(c.t, c.Kill(c.ListMembers().ListNames()...))
	for _, name := range c.listVoterNames() {
		requireNoError(c.t, os.RemoveAll(c.GetMember(name).DataDirectory))
	}
	requireNoError(c.t, c.Reboot(c.listVoterNames()...))
}

func TestEmptyVotersReplaceAnArchivedClusterOnlyOnRequest(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{1, 3} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			t.Parallel()
			store := newArchiveDirectory(t)
			config := planArchiveCluster(t, store)
			config.VoterCount = voterCount
			cluster := startPlannedCluster(t, config)
			oldID := cluster.waitForStatus(hasArchived(cluster.appendFiller(1))).ClusterID
			otherConfig := planArchiveCluster(t, store)
			otherConfig.NamePrefix, otherConfig.CreationFlags = "other-", []string{"--share-archive"}
			other := startPlannedCluster(t, otherConfig)
			requireStatusCode(t, postEvent(t, other.GetMember("other-voter-1"), "other"), http.StatusCreated)
			other.waitForStatus(hasArchived(1))

			requireNoError(t, os.Rename(store.Location, store.Location+".unmounted"))
			cluster.rebootWithEmptyDisks()
			cluster.startCommand("cluster", "create").waitForExit(1, "until it can check")
			requireNoError(t, os.Rename(store.Location+".unmounted", store.Location))
			cluster.startCommand("cluster", "create").waitForExit(1, oldID)
			cluster.waitForStatus(hasWarning("quorlog cluster create"))
			cluster.waitForRefusal("voter-1")

			newID := strings.TrimSpace(cluster.runCommand("cluster", "create", "--share-archive"))
			cluster.waitForStatus(func(s service.Status) bool {
				return s.IsReady && s.ClusterID == newID && newID != oldID && s.EndOffset == 0
			})
			requireStatusCode(t, postEvent(t, cluster.GetMember("voter-1"), "new"), http.StatusCreated)
			cluster.waitForStatus(hasArchived(1))

			// The permission does not outlast the processes.
			cluster.rebootWithEmptyDisks()
			cluster.startCommand("cluster", "create").waitForExit(1, newID)
		})
	}
}

func TestOnlyTheShutdownOfTheWholeClusterUploadsTheRestOfTheLog(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, newArchiveDirectory(t))
	config.Archive.Interval = time.Hour
	cluster := startPlannedCluster(t, config)
	cluster.appendFiller(1)
	_, replicas := cluster.findLeader()
	cluster.waitForStatus(func(s service.Status) bool { return s.EndOffset == 1 })
	requireNoError(t, errors.Join(cluster.Terminate(replicas[0]), cluster.Restart(replicas[0])))
	if paths := listObjectPaths(t, config.Archive.Config); len(paths) > 0 {
		t.Errorf("the restart of one voter uploaded %q", paths)
	}
	for range 3 {
		cluster.waitUntilReady()
		endOffset := cluster.appendFiller(1)
		requireNoError(t, cluster.Terminate(cluster.listVoterNames()...))
		startPlannedRestore(t, "--archive", config.Archive.Location, "--data-dir", t.TempDir()).
			waitForExit(0, fmt.Sprintf("The archive ends at offset %d,", endOffset))
		requireNoError(t, cluster.Restart(cluster.listVoterNames()...))
	}
}

func TestHungArchiveDoesNotPreventTheShutdown(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, newArchiveDirectory(t))
	config.Archive.Interval = time.Hour
	cluster := startPlannedCluster(t, config)
	cluster.waitForStatus(hasArchived(cluster.appendFiller(4)))
	cluster.appendFiller(1)
	// Opening a FIFO that has no writer blocks, as on a hung mount.
	for _, path := range listObjectPaths(t, config.Archive.Config) {
		fifoPath := filepath.Join(config.Archive.Location, "fifo")
		requireNoError(t, errors.Join(syscall.Mkfifo(fifoPath, 0o600), os.Rename(fifoPath, path)))
	}
	requireNoError(t, cluster.Terminate(cluster.listVoterNames()...))
	var logs []byte
	for _, name := range cluster.listVoterNames() {
		log, err := os.ReadFile(cluster.GetMember(name).LogFile)
		requireNoError(t, err)
		logs = append(logs, log...)
	}
	requireNoError(t, checkContains(string(logs), "stopping with events that the archive may lack"))
}
