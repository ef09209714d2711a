package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// The copy of voter-3 ends before the others' local windows, so the fork must give it a checkpoint.
func TestForkNeedsNoArchivedObjectAndCanBeForkedAndRestored(t *testing.T) {
	t.Parallel()
	store := newArchiveDirectory(t)
	originalConfig, firstConfig := planArchiveCluster(t, store), planArchiveCluster(t, store)
	original := startPlannedCluster(t, originalConfig)
	original.runCommand("cursors", "set", "billing", "0")
	laggingDirectory := t.TempDir()
	requireNoError(t, errors.Join(original.Terminate("voter-3"), localcluster.CopyDirectory(laggingDirectory, original.GetMember("voter-3").DataDirectory)))
	requireNoError(t, original.Restart("voter-3"))
	originalOffset := original.archiveEvent("original")
	requireNoError(t, original.Stop())
	copyDataDirectories(t, originalConfig, firstConfig)
	target := filepath.Join(firstConfig.Directory, "data", "voter-3")
	requireNoError(t, errors.Join(os.RemoveAll(target), localcluster.CopyDirectory(target, laggingDirectory)))

	requireNoError(t, os.Rename(store.Location, store.Location+".away"))
	first := startPlannedCluster(t, firstConfig)
	first.requireCursor("billing", 0)
	requireNoError(t, errors.Join(os.RemoveAll(store.Location), os.Rename(store.Location+".away", store.Location)))
	first.requireDuplicate("original", originalOffset)
	firstOffset := first.archiveEvent("first")
	first.requireEqualLogs()
	requireNoError(t, first.Stop())

	// The same directories at other ports.
	secondConfig := firstConfig
	secondConfig.BasePort = reserveBasePort(t, secondConfig.CountMembers())
	second := startPlannedCluster(t, secondConfig)
	if ids := map[string]bool{original.GetClusterID(): true, first.GetClusterID(): true, second.GetClusterID(): true}; len(ids) != 3 {
		t.Fatalf("the clusters have the IDs %v, expected three", ids)
	}
	endOffset := second.appendFiller(1)
	second.waitForStatus(hasArchived(endOffset))
	second.waitForStatus(func(s service.Status) bool { return len(s.Warnings) == 0 })
	second.requireIntactDisks()

	second.loseAllDisks()
	startRestore(t, secondConfig, "--cluster-id", second.GetClusterID()).waitForExit(0, "")
	restored := startPlannedCluster(t, secondConfig)
	restored.requireDuplicate("original", originalOffset)
	restored.requireDuplicate("first", firstOffset)
	if records := restored.requireEqualLogs(); len(records) != int(endOffset) {
		t.Errorf("the restored fork has %d events, expected %d", len(records), endOffset)
	}
}
