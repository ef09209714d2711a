package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestReadersOfALaterClusterCannotContinueAfterAnOlderOneIsRestored(t *testing.T) {
	t.Parallel()
	config := planArchiveCluster(t, newArchiveDirectory(t))
	config.Archive.Interval = time.Hour
	cluster := startPlannedCluster(t, config)
	// Four filler events fill one object, and only the voters have the two that follow.
	firstID := cluster.waitForStatus(hasArchived(cluster.appendFiller(4))).ClusterID
	for _, requestID := range []string{"first-4", "first-5"} {
		requireStatusCode(t, postEvent(t, cluster.GetMember("gateway-1"), requestID), http.StatusCreated)
	}
	requireNoError(t, cluster.Kill(cluster.ListMembers().ListNames()...))
	flags := []string{}
	for _, name := range cluster.listVoterNames() {
		survivor := filepath.Join(t.TempDir(), name)
		requireNoError(t, os.Rename(cluster.GetMember(name).DataDirectory, survivor))
		flags = append(flags, "--source", survivor)
	}
	cluster.loseAllDisks()

	config.Archive.Interval = 200 * time.Millisecond
	startRestore(t, config).waitForExit(0, "The archive ends at offset 4")
	cluster = startPlannedCluster(t, config)
	secondID := cluster.waitForStatus(hasArchived(cluster.appendFiller(1))).ClusterID
	cluster.loseAllDisks()

	startRestore(t, config, flags...).waitForExit(2, secondID)
	startRestore(t, config, append(flags, "--cluster-id", firstID)...).waitForExit(0, "The log ends at offset 6")
	// A reader of the second cluster stopped at offset 5, and has not seen first-4.
	read := []string{"quorlog", "read", "--servers", startPlannedCluster(t, config).GetMember("follower-1").Address, "--from", "5"}
	startProcess(t, read).waitForExit(1, "this log was restored")
}
