package e2e

import (
	"errors"
	"os"
	"reflect"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
)

func TestRetainedSegmentsRepairAChangedByteBeforeTheirRemoval(t *testing.T) {
	t.Parallel()
	store := newArchiveDirectory(t)
	cluster := startPlannedCluster(t, planArchiveCluster(t, store))
	cluster.waitForStatus(hasArchived(cluster.appendFiller(1)))
	cluster.waitForStatus(hasArchived(cluster.appendFiller(9)))
	requireNoError(t, cluster.Kill("voter-3"))
	cluster.waitForStatus(hasRemoved(cluster.appendFiller(3*windowEventCount) - windowEventCount))
	expected, path := readLog(t, cluster.GetMember("gateway-1")), listObjectPaths(t, store)[0]
	contents, err := os.ReadFile(path)
	requireNoError(t, err)
	contents[len(contents)/2]++
	unmounted := store.Location + ".unmounted"
	requireNoError(t, errors.Join(os.WriteFile(path, contents, 0o600), os.Rename(store.Location, unmounted)))

	// voter-3 has the only good copy of the first event, and needs a checkpoint.
	requireNoError(t, cluster.Restart(cluster.ListMembers().ListNames()...))
	cluster.waitForStatus(func(s service.Status) bool { return s.IsReady && s.Archive.LocalStartOffset > 10 }, "voter-3")
	requireNoError(t, os.Rename(unmounted, store.Location))
	dataDirectory := cluster.GetMember("voter-3").DataDirectory
	cluster.waitForStatus(func(service.Status) bool { return len(voterstore.ListRetainedSegments(dataDirectory)) == 0 }, "voter-3")
	if !reflect.DeepEqual(cluster.requireEqualLogs(), expected) {
		t.Errorf("the log differs after the damage to %s", path)
	}
}
