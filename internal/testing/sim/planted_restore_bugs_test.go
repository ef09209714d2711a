package sim

import (
	"path"
	"strings"
	"testing"
)

// plantedRestoreBugs break the rules of manifests, superseding and restores. Each must fail the named test of its file's package.
var plantedRestoreBugs = []struct {
	testName string
	plantedBug
}{
	{"TestVoterNeitherUploadsNorRemovesWithoutTheManifest", plantedBug{"removal-needs-no-manifest", "archive/confirmation.go",
		"a.confirmManifest(ctx, catalog, probeInterval)", "error(nil)"}},
	{"TestVoterNeitherUploadsNorRemovesWithoutTheManifest", plantedBug{"upload-needs-no-manifest", "archive/upload.go",
		"a.confirmManifest(ctx, catalog, probeInterval)", "error(nil)"}},
	{"TestFirstManifestNeedsAStoreThatAMajorityShares", plantedBug{"any-store-gets-a-manifest", "archive/manifest_update.go",
		"a.repairer.checkCatalogIdentity(ctx, catalog)", "error(nil)"}},

	{"TestIdleParentThatIsRunningCannotBeSuperseded", plantedBug{"running-parent-is-superseded", "archive/manifest.go",
		"!current.UpdateTime.Equal(first.UpdateTime)", "current.UpdateTime.IsZero()"}},
	{"TestSupersededParentRefusesAppendsUntilItIsResumed", plantedBug{"rehearsal-supersedes", "archive/lineage.go",
		"l.Purpose != PurposeSupersede", "false"}},
	{"TestSupersededParentRefusesAppendsUntilItIsResumed", plantedBug{"fork-inherits-the-lineage", "archive/lineage.go",
		" && (lineage.ClusterID.IsZero() || lineage.ClusterID == clusterID)", ""}},
	{"TestSupersededParentRefusesAppendsUntilItIsResumed", plantedBug{"successor-is-not-recorded", "archive/succession.go",
		"len(unrecordedIDs) > 0 &&", "len(unrecordedIDs) > 1 &&"}},
	{"TestOnlyTheLastSuccessorAcceptsAppends", plantedBug{"second-successor-starts", "archive/succession_check.go",
		"len(otherIDs) == 0", "true"}},
	{"TestSupersedingForkHasAllThatTheArchiveShows", plantedBug{"fork-drops-archived-batches", "archive/parent_end.go",
		"len(end.laterObjects) == 0 && ", ""}},
	{"TestEventsAfterTheRestoreNeedAcceptsLoss", plantedBug{"creation-drops-later-events", "archive/parent_end.go",
		"hasEvents || end.endOffset > end.knownEndOffset", "false"}},
	{"TestUncommittedTailHidesNoEventsOfTheParent", plantedBug{"offsets-prove-the-same-log", "archive/parent_end.go",
		"isStored && own == position", "isStored && own.Index == position.Index"}},
	{"TestAtMostOneOfTwoSuccessorsCompletes", plantedBug{"rivals-are-ignored", "archive/succession_announcement.go",
		"err != nil || len(rivalIDs) == 0", "err != nil || len(rivalIDs) >= 0"}},
	{"TestSupersedeIsRefusedWhileAVoterAnswers", plantedBug{"answering-parent-is-superseded", "server/voter/restore/clusters.go",
		"slices.Contains(supersededIDs, clusterID)", "false"}},

	{"TestFollowersExtendTheArchiveUpToAHole", plantedBug{"hole-in-a-cache-is-no-loss", "server/voter/restore/plan.go",
		"max(current.commitIndex, current.syncedIndex, current.last.Index) > m.logPosition.Index", "false"}},
	{"TestFollowerOfAnotherHistoryIsNotMerged", plantedBug{"cache-needs-no-chain", "server/voter/restore/merge.go",
		"!current.head.Follows(m.logPosition)", "false"}},
	{"TestFollowerAloneProvesNoEnd", plantedBug{"cache-proves-the-end", "server/voter/restore/plan.go",
		"current.survivor == nil || !current.survivor.IsCache", "true"}},

	{"TestRunWritesNothingWithoutEveryStatement", plantedBug{"restore-needs-no-end", "server/voter/restore/restore.go",
		" && c.EndOffset != nil", ""}},
	{"TestRunWritesNothingWithoutEveryStatement", plantedBug{"earlier-end-is-no-loss", "server/voter/restore/plan.go",
		"r.EndOffset != r.AvailableEndOffset && ", "false && "}},
	{"TestManifestShowsWhatTheArchiveLacks", plantedBug{"commit-in-the-manifest-is-ignored", "server/voter/restore/restore.go",
		"manifest.CommitEndOffset > max(result.ProvenEndOffset, base.EndOffset)", "false"}},
	{"TestManifestShowsWhatTheArchiveLacks", plantedBug{"uncommitted-tail-hides-a-commit", "server/voter/restore/restore.go",
		"max(result.ProvenEndOffset, base.EndOffset)", "merged.logPosition.EndOffset"}},
	{"TestManifestShowsWhatTheArchiveLacks", plantedBug{"object-in-the-manifest-is-ignored", "server/voter/restore/selection.go",
		"listing.AddManifestObject(manifest)", "listing.AddManifestObject(archive.Manifest{Version: manifest.Version})"}},
	{"TestOnlyTheOriginalAndItsBackupAreComplete", plantedBug{"plain-copy-is-complete", "server/voter/restore/completeness.go",
		"if verdict == directoryid.Matches", "if verdict != directoryid.Absent"}},

	{"TestDamagedSummaryHidesNoIDAndIsDownloadedAgain", plantedBug{"damaged-summary-proves-absence", "storage/dedup/archived_tier.go",
		"s.isAdoptionDue.Store(true)\n\t\treturn true, nil", "s.isAdoptionDue.Store(true)\n\t\treturn false, nil"}},
	{"TestDamagedArchivedRunHidesNoIDAndIsReplaced", plantedBug{"unread-archived-run-proves-absence", "storage/dedup/archived_tier.go",
		"s.hashes.archived)\n\t\tif err != nil {", "s.hashes.archived)\n\t\tif err != nil && offsets != nil {"}},
	{"TestPowerLossAtEveryStepOfAMigrationKeepsEveryID", plantedBug{"unarchived-run-expires", "storage/dedup/adoption.go",
		"current.endOffset <= expiry.EndOffset", "current.startOffset < expiry.EndOffset"}},
	{"TestOnlyASettledPredecessorCountsAsCommitted", plantedBug{"first-append-of-chain-skips-after", "base/service/chain/predecessor.go",
		"p.Sequence > 0 && ", ""}},
	{"TestChangedUploadIsNotRecorded", plantedBug{"index-upload-is-not-compared", "archive/index_store.go",
		"!bytes.Equal(stored, contents)", "!bytes.Equal(stored, stored)"}},
	{"TestCheckpointKeepsTheIDsOfATrimThatItsStateLacks", plantedBug{"checkpoint-applies-a-later-trim", "archive/checkpoint_build.go",
		"index.Trim(machine.GetTrim().Last)", "index.Trim(c.getTrim().Last)"}},
	{"TestOnlyReplacedCheckpointsAreDeleted", plantedBug{"checkpoint-of-a-rehearsal-is-deleted", "archive/checkpoint_deletion.go",
		"range survey.ListUsers(ownerID, clusterID)", "range survey.ListUsers(ownerID, clusterID)[:0]"}},
	{"TestAnotherHistoryOfTheClusterKeepsItsObjectsUntilItIsReleased", plantedBug{"objects-of-a-clone-are-deleted", "archive/other_histories.go",
		"else if !isSameLog {", "else if !isSameLog && false {"}},
	{"TestRestoreIgnoresACheckpointOfAnotherLog", plantedBug{"restore-trusts-any-checkpoint", "server/voter/restore/origin.go",
		"position.Index == end.Index && position != end", "false"}},
}

func checkPlantedRestoreBugs(t *testing.T) {
	for _, bug := range plantedRestoreBugs {
		runWithMutant(t, bug.plantedBug, "../"+path.Dir(bug.file), func(t *testing.T, binaryPath string) {
			if !strings.Contains(runMutant(t, binaryPath, "-test.run=^"+bug.testName+"$"), "--- FAIL: "+bug.testName) {
				t.Fatalf("%s did not fail", bug.testName)
			}
		})
	}
}
