package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/storage/vfs"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// restoreFromSurvivors kills the cluster, and starts the one that config describes from the named voters' directories.
func (c testCluster) restoreFromSurvivors(config localcluster.Config, expectedOutput string, names ...string) testCluster {
	requireNoError(c.t, errors.Join(c.Kill(c.ListMembers().ListNames()...), c.Stop()))
	var flags []string
	for _, name := range names {
		flags = append(flags, "--source", c.GetMember(name).DataDirectory)
	}
	t := c.t.(*testing.T)
	startRestore(t, config, flags...).waitForExit(0, expectedOutput)
	return startPlannedCluster(t, config)
}

func TestTwoOfFiveVotersAreRestoredAsThreeWithoutAnArchive(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planCluster(t, localcluster.Config{VoterCount: 5, GatewayCount: 1}))
	// Without these two, every commit needs the survivors.
	requireNoError(t, cluster.Kill("voter-4", "voter-5"))
	_, err := connectToMember(t, cluster.GetMember("gateway-1")).SaveCursor(t.Context(), "billing", cluster.appendFiller(10))
	requireNoError(t, err)
	requireStatusCode(t, postEvent(t, cluster.GetMember("gateway-1"), "last"), http.StatusCreated)
	expected := readLog(t, cluster.GetMember("gateway-1"))

	config := planCluster(t, localcluster.Config{VoterCount: 3, GatewayCount: 1})
	cluster = cluster.restoreFromSurvivors(config, "The log ends at offset 11,", "voter-1", "voter-2")
	requireNoError(t, cluster.Wipe("voter-3"))
	cluster.waitUntilReady()
	if !reflect.DeepEqual(cluster.requireEqualLogs(), expected) {
		t.Error("the restored log differs")
	}
	cluster.requireCursor("billing", 10)
	requireStatusCode(t, postEvent(t, cluster.GetMember("gateway-1"), "last"), http.StatusOK)
	requireStatusCode(t, postEvent(t, cluster.GetMember("gateway-1"), "new"), http.StatusCreated)
	cluster.requireIntactDisks()
}

func TestRestoreKeepsWhatASurvivorHoldsBeyondTheArchive(t *testing.T) {
	t.Parallel()
	store := newArchiveDirectory(t)
	cluster := startPlannedCluster(t, planArchiveCluster(t, store))
	offset := cluster.archiveEvent("archived")
	requireNoError(t, errors.Join(cluster.Kill("voter-3"), os.Rename(store.Location, store.Location+".unmounted")))
	endOffset := cluster.appendFiller(windowEventCount)
	requireNoError(t, errors.Join(cluster.Kill("voter-1", "voter-2"), os.Rename(store.Location+".unmounted", store.Location)))

	survivor := cluster.GetMember("voter-1").DataDirectory
	startPlannedRestore(t, "--source", survivor, "--data-dir", t.TempDir()).waitForExit(2, "add a copy with --source or --archive")
	cluster = cluster.restoreFromSurvivors(planArchiveCluster(t, store), fmt.Sprintf("The log ends at offset %d,", endOffset), "voter-1")
	cluster.archiveEvent("after-restore")
	cluster.waitForStatus(hasRemoved(endOffset))
	cluster.restartAll()
	cluster.requireDuplicate("archived", offset)
	cluster.requireEqualLogs()
	cluster.requireIntactDisks()
}

func TestLogThatIsRestoredWithoutItsArchiveStartsANewOne(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planArchiveCluster(t, newArchiveDirectory(t)))
	endOffset := cluster.appendFiller(4)
	cluster.waitForStatus(hasArchived(endOffset))
	config := planArchiveCluster(t, newArchiveDirectory(t))
	newArchive := config.Archive
	config.Archive = archive.Options{}
	cluster = cluster.restoreFromSurvivors(config, "The log ends at offset 4,", "voter-1", "voter-2")
	cluster.waitForStatus(func(s service.Status) bool { return len(s.Warnings) == 0 })
	requireNoError(t, cluster.Stop())
	config.Archive = newArchive
	startPlannedCluster(t, config).waitForStatus(hasArchived(endOffset))
	startPlannedRestore(t, "--archive", newArchive.Location, "--data-dir", t.TempDir()).waitForExit(0, "The archive ends at offset 4,")
}

// unlockedFS reads the data directory of a running voter.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// hasStoredLog reports whether the log in dataDirectory has all committed batches. A voter is ready while some of them still wait for its disk.
func hasStoredLog(dataDirectory string, term event.Term, endOffset event.Offset) bool {
	store, err := voterstore.OpenReadOnlyStore(unlockedFS{vfs.OS}, dataDirectory)
	return err == nil && store.Last.Term == term && store.Last.EndOffset == endOffset && store.Last.Index >= max(store.CommitIndex, store.SyncedIndex)
}

func TestLaggingVoterKeepsEventsThatTheArchiveHasLost(t *testing.T) {
	t.Parallel()
	store := newArchiveDirectory(t)
	cluster := startPlannedCluster(t, planArchiveCluster(t, store))
	cluster.waitForStatus(hasArchived(cluster.appendFiller(10)))
	requireNoError(t, cluster.Kill("voter-3"))
	cluster.waitForStatus(hasRemoved(cluster.appendFiller(3*windowEventCount) - windowEventCount))
	expected := readLog(t, cluster.GetMember("gateway-1"))
	first := listObjectPaths(t, store)[0]
	requireNoError(t, errors.Join(os.Remove(first), os.Rename(store.Location, store.Location+".unmounted")))

	// voter-3 has the only copy of the first events, and no cache has what it lacks.
	requireNoError(t, cluster.Restart(cluster.ListMembers().ListNames()...))
	survivor := cluster.GetMember("voter-3").DataDirectory
	cluster.waitForStatus(func(s service.Status) bool {
		return s.IsReady && s.Archive.LocalStartOffset > 10 && hasWarning("until it finds them in the archive")(s) &&
			hasStoredLog(survivor, s.Term, event.Offset(len(expected)))
	}, "voter-3")
	requireNoError(t, errors.Join(cluster.Kill("voter-3"), os.Rename(store.Location+".unmounted", store.Location)))
	startPlannedRestore(t, "--source", survivor, "--archive", store.Location, "--data-dir", t.TempDir()).
		waitForExit(0, fmt.Sprintf("The log ends at offset %d,", len(expected)))

	requireNoError(t, cluster.Restart("voter-3"))
	cluster.waitForStatus(func(s service.Status) bool { return s.IsReady && len(voterstore.ListRetainedSegments(survivor)) == 0 })
	if !reflect.DeepEqual(cluster.requireEqualLogs(), expected) {
		t.Errorf("the log differs after the loss of %s", filepath.Base(first))
	}
}
