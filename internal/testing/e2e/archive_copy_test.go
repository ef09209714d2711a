package e2e

import (
	"testing"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/service"
)

// The fork has removed its batch at the others' commit position, and only its own archive has it.
func TestVoterOfACopyIsRefusedAlthoughItCannotReadItsArchivedBatches(t *testing.T) {
	t.Parallel()
	ownConfig, otherConfig := planArchiveCluster(t, newArchiveDirectory(t)), planArchiveCluster(t, newArchiveDirectory(t))
	ownArchive := ownConfig.Archive
	ownConfig.Archive = archive.Options{}
	pair := &clusterPair{own: startPlannedCluster(t, ownConfig)}
	requireNoError(t, pair.own.Stop())
	copyDataDirectories(t, ownConfig, otherConfig)
	pair.other = startPlannedCluster(t, otherConfig)
	pair.other.archiveEvent("other")
	ownConfig.Archive = ownArchive
	pair.own = startPlannedCluster(t, ownConfig)
	pair.own.waitForStatus(hasArchived(pair.own.appendFiller(1)))

	pair.installOtherDirectory("voter-1")
	pair.own.waitForStatus(hasWarning("is a learner"), "voter-1")
	pair.own.waitForStatus(hasWarning("voter-1 is not part of this cluster"), "voter-2")
	pair.own.appendFiller(1)
	requireNoError(t, pair.own.Wipe("voter-1"))
	pair.own.waitForStatus(func(s service.Status) bool { return s.IsReady && s.EndOffset == 2 })
}
