package e2e

import (
	"fmt"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

func hasMaxFeatureLevel(s service.Status) bool { return s.FeatureLevel == wire.MaxFeatureLevel }

// requireMaxFeatureLevel does not wait: a member that is ready must already know the level.
func (c testCluster) requireMaxFeatureLevel(name string) {
	c.t.Helper()
	if status := waitForValue(c.t, c.GetMember(name).FetchStatus); !hasMaxFeatureLevel(status) {
		c.t.Fatalf("%s has feature level %d, expected %d", name, status.FeatureLevel, wire.MaxFeatureLevel)
	}
}

func TestNewClusterHasTheHighestFeatureLevelAndKeepsIt(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planArchiveCluster(t, newArchiveDirectory(t)))
	for _, name := range cluster.ListMembers().ListNames() {
		cluster.requireMaxFeatureLevel(name)
	}
	requireNoError(t, checkContains(cluster.runCommand("status"), fmt.Sprintf("The feature level is %d.", wire.MaxFeatureLevel)))

	// The batch that set the level is then only in the archive, so the new disk gets it from a checkpoint.
	offset := cluster.archiveEvent("first")
	requireNoError(t, cluster.Wipe("voter-2"))
	cluster.waitForStatus(hasRemoved(offset + 1))
	requireNoError(t, cluster.Kill(cluster.ListMembers().ListNames()...))
	requireNoError(t, cluster.Restart("voter-2"))
	cluster.waitForStatus(hasMaxFeatureLevel, "voter-2")
}
