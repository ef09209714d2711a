package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/vfs"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func planCheckpointCluster(t *testing.T) localcluster.Config {
	config := planArchiveCluster(t, newArchiveDirectory(t))
	config.Archive.CheckpointEventCount = windowEventCount / 2
	return config
}

func listSummaryPaths(t *testing.T, voter localcluster.Member) []string {
	paths, err := filepath.Glob(filepath.Join(voter.DataDirectory, dedup.DirectoryName, "*.summary"))
	requireNoError(t, err)
	return paths
}

// archiveRequestID appends requestID, and waits until every voter has it only in the archived index. It returns its offset.
func (c testCluster) archiveRequestID(requestID string) client.Offset {
	c.t.Helper()
	offset := c.archiveEvent(requestID)
	for _, voter := range c.ListMembers().FilterByRole(service.RoleVoter) {
		waitUntil(c.t, func() error {
			stored, err := dedup.ReadCheckpoint(vfs.OS, filepath.Join(voter.DataDirectory, dedup.DirectoryName))
			if err == nil && stored.LocalStartOffset <= offset {
				c.appendFiller(4)
				return fmt.Errorf("the local index of %s starts at offset %d, expected it after %d", voter.Name, stored.LocalStartOffset, offset)
			}
			return err
		})
	}
	return offset
}

func TestArchivedRequestIDsStayUniqueThroughOutageReplacementAndRestore(t *testing.T) {
	t.Parallel()
	config := planCheckpointCluster(t)
	cluster := startPlannedCluster(t, config)
	gateway, location := cluster.GetMember("gateway-1"), config.Archive.Location
	_, err := connectToMember(t, gateway).SaveCursor(t.Context(), "billing", cluster.appendFiller(2))
	requireNoError(t, err)
	idleProducer := connectToMember(t, gateway).NewProducer(client.ProducerConfig{})
	sendAndFlush := func(requestID string) {
		err := idleProducer.Append(t.Context(), requestID, func(client.Receipt, error) {}, client.Event{})
		requireNoError(t, errors.Join(err, idleProducer.Flush(t.Context())))
	}
	sendAndFlush("idle-1")
	offset := cluster.archiveRequestID("archived")

	requireNoError(t, os.Rename(location, location+".unmounted"))
	cluster.restartAll()
	cluster.appendFiller(4)
	// It reconnects, checks the history by its last append, and names that as `after`.
	sendAndFlush("idle-2")
	if reply := postEvent(t, gateway, "archived"); reply.Code != "overloaded" || reply.Outcome != "refused" {
		t.Errorf("a repeat of an archived ID got %+v, expected a retryable refusal", reply)
	}
	requireNoError(t, os.Rename(location+".unmounted", location))
	cluster.requireDuplicate("archived", offset)

	// One voter loses its disk, one its summaries, and one the manifest of its index.
	requireNoError(t, cluster.Wipe("voter-1"))
	cluster.waitUntilReady()
	requireNoError(t, cluster.Kill("voter-2", "voter-3"))
	for _, path := range listSummaryPaths(t, cluster.GetMember("voter-2")) {
		requireNoError(t, os.Truncate(path, 10))
	}
	requireNoError(t, os.Truncate(filepath.Join(cluster.GetMember("voter-3").DataDirectory, "index/manifest"), 10))
	cluster.restartAll()
	for _, voter := range cluster.ListMembers().FilterByRole(service.RoleVoter) {
		cluster.transferLeadership("--to", voter.Name)
		cluster.requireDuplicate("archived", offset)
	}

	cluster.waitForStatus(hasArchived(cluster.appendFiller(1)))
	cluster.loseAllDisks()
	startProcess(t, []string{"quorlog", "restore", "--archive", location}).waitForExit(2, "A checkpoint covers the archived events before offset")
	startRestore(t, config).waitForExit(0, "The archive ends at offset")
	cluster = startPlannedCluster(t, config)
	cluster.requireDuplicate("archived", offset)
	cluster.requireCursor("billing", 2)
	laterOffset := cluster.archiveRequestID("after-restore")
	cluster.restartAll()
	cluster.requireDuplicate("archived", offset)
	cluster.requireDuplicate("after-restore", laterOffset)
	cluster.requireIntactDisks()
}

func TestArchivedIndexGrowsUnderLoadAndKills(t *testing.T) {
	t.Parallel()
	cluster := startPlannedCluster(t, planCheckpointCluster(t))
	load, offsets := cluster.startLoad(), map[string]client.Offset{}
	for _, name := range cluster.ListMembers().FilterByRole(service.RoleVoter).ListNames() {
		offsets[name] = cluster.archiveRequestID(name)
		cluster.appendFiller(windowEventCount / 2)
		requireNoError(t, errors.Join(cluster.Kill(name), cluster.Restart(name)))
		cluster.waitUntilReady()
	}
	load.verifyTrace()
	cluster.restartAll()
	for requestID, offset := range offsets {
		cluster.requireDuplicate(requestID, offset)
	}
	cluster.requireIntactDisks()
}

func TestIndexOfEveryReleaseMovesToTheArchive(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join(fixtureDirectory, "*"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("%s has no fixture: %v", fixtureDirectory, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			fixture := extractFixture(t, path)
			fixture.config.Archive.CheckpointEventCount = windowEventCount / 2
			cluster := fixture.startCluster()
			offset := cluster.archiveRequestID("upgraded")
			startOffset := fetchFixtureStart(t, cluster.GetMember("voter-1"))
			requireDuplicatesBetween(t, connectToMember(t, cluster.GetMember("voter-1")), startOffset, offset+1)
			cluster.requireIntactDisks()
		})
	}
}
