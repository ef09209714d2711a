package restore

import (
	"context"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/segment"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// writeFollower returns the directory of a follower whose cache has parts, with holes between them.
func writeFollower(t *testing.T, clusterID event.ClusterID, parts ...[]event.Batch) string {
	directory := t.TempDir()
	cache, err := segment.OpenCache(vfs.OS, filepath.Join(directory, segment.CacheDirectoryName), clusterID, 1<<20)
	RequireNoError(t, err)
	for _, batches := range parts {
		RequireNoError(t, cache.Append(batches))
	}
	RequireNoError(t, cache.Close())
	return directory
}

func TestRunWritesNothingWithoutEveryStatement(t *testing.T) {
	t.Parallel()
	log, store := buildLog(10), newStore(t)
	uploadLog(t, store, log, 5)
	for name, change := range map[string]func(*Config){
		"":               func(*Config) {},
		"no cluster ID":  func(c *Config) { c.ClusterID = event.ClusterID{} },
		"no end":         func(c *Config) { c.EndOffset = nil },
		"no purpose":     func(c *Config) { c.Purpose = "" },
		"an earlier end": func(c *Config) { c.EndOffset = new(event.Offset(9)) },
	} {
		directory := t.TempDir()
		config := Config{
			Store: store, ClusterID: testClusterID, EndOffset: new(event.Offset(10)), Purpose: archive.PurposeRehearsal,
			DataDirectories: []string{directory}, ReportProgress: func(_, _ event.Offset) {},
		}
		change(&config)
		result, err := Run(t.Context(), config)
		if hasFiles := len(readFiles(t, directory)) > 1; err != nil || result.IsRestored != (name == "") || hasFiles != result.IsRestored || result.AvailableEndOffset != 10 {
			t.Errorf("%q: Run returned %+v and %v, and hasFiles is %t", name, result, err, hasFiles)
		}
	}
}

func TestManifestShowsWhatTheArchiveLacks(t *testing.T) {
	t.Parallel()
	log, store := buildLog(10), newStore(t)
	catalog := uploadLog(t, store, log, 5)
	requireRestoredLog(t, Config{Store: store, MinEndOffset: 10}, log)
	requireFailure(t, Config{Store: store, MinEndOffset: 11, AcceptsLoss: true}, "--min-end-offset is 11")

	extended := extendLog(log, 1, 2, 99, "later")
	manifest := archive.Manifest{
		LastObject: archive.NewManifestObject(catalog.GetLast()), CommitEndOffset: 12, Commit: archive.ManifestCommit{Index: 12, Checksum: extended[11].Checksum()},
	}
	RequireNoError(t, registerVoters(t, store, testClusterID).WriteManifest(t.Context(), manifest))
	requireFailure(t, Config{Store: store}, "had reached offset 12", "--end-offset 10")
	uncommitted := Config{Store: store, SourceDirectories: []string{writeVoter(t, "a", extendLog(log, 1, 4, 10, "uncommitted"))}}
	requireFailure(t, uncommitted, "had reached offset 12", "--end-offset 14")
	uncommitted.MinEndOffset, uncommitted.AcceptsLoss = 12, true
	requireFailure(t, uncommitted, "--min-end-offset is 12")

	RequireNoError(t, os.Remove(findObjectPath(t, store, 2)))
	requireFailure(t, Config{Store: store}, catalog.GetLast().GetKey(), "--end-offset 5")
	requireRestoredLog(t, Config{Store: store, SourceDirectories: []string{writeVoter(t, "a", extended)}}, extended)

	manifestPath := filepath.Join(store.String(), testClusterID.String(), "manifest")
	RequireNoError(t, os.Truncate(manifestPath, 20))
	requireFailure(t, Config{Store: store}, "its manifest is damaged")
	RequireNoError(t, os.Remove(manifestPath))
	requireFailure(t, Config{Store: store}, "it has no manifest")
	requireRestoredLog(t, Config{Store: store, AcceptsLoss: true}, log[:5])
}

func TestManifestOfARestoredClusterLeadsToItsParentsObjects(t *testing.T) {
	t.Parallel()
	log, store := buildLog(10), newStore(t)
	successorID := deriveSuccessorID(2, testClusterID, log)
	manifest := archive.Manifest{ParentID: testClusterID.String(), LastObject: archive.NewManifestObject(uploadLog(t, store, log, 5).GetLast())}
	RequireNoError(t, registerVoters(t, store, successorID).WriteManifest(t.Context(), manifest))
	requireRestoredLog(t, Config{Store: store, ClusterID: successorID}, log)
}

func TestRestoreOfAReplacedClusterIsALoss(t *testing.T) {
	t.Parallel()
	log, store := buildLog(10), newStore(t)
	last, config := archive.NewManifestObject(uploadLog(t, store, log, 5).GetLast()), Config{Store: store, ClusterID: testClusterID}
	successor := registerVoters(t, store, deriveSuccessorID(2, testClusterID, log))
	RequireNoError(t, successor.WriteManifest(t.Context(), archive.Manifest{ParentID: testClusterID.String(), Purpose: archive.PurposeRehearsal}))
	requireRestoredLog(t, config, log)
	RequireNoError(t, successor.WriteManifest(t.Context(), archive.Manifest{ParentID: testClusterID.String()}))
	requireFailure(t, config, successor.ClusterID.String()+" has replaced")

	// The successor's own keys are on a file system that is not mounted.
	RequireNoError(t, successor.RecordSuccession(t.Context(), testClusterID))
	RequireNoError(t, os.RemoveAll(filepath.Join(store.String(), successor.ClusterID.String())))
	requireFailure(t, config, successor.ClusterID.String()+" has replaced")
	resumed := archive.Manifest{LastObject: last, OverriddenSuccessors: []string{successor.ClusterID.String()}}
	RequireNoError(t, registerVoters(t, store, testClusterID).WriteManifest(t.Context(), resumed))
	requireRestoredLog(t, config, log)
}

func TestUnfinishedSuccessorReplacesNothing(t *testing.T) {
	t.Parallel()
	log, store := buildLog(10), newStore(t)
	last, parentConfig := archive.NewManifestObject(uploadLog(t, store, log, 5).GetLast()), Config{Store: store, ClusterID: testClusterID}
	successor := registerVoters(t, store, deriveSuccessorID(2, testClusterID, log))
	manifest := archive.Manifest{ParentID: testClusterID.String(), Purpose: archive.PurposeSupersede, AwaitsSuccession: true, LastObject: last}
	RequireNoError(t, successor.WriteManifest(t.Context(), manifest))
	requireRestoredLog(t, parentConfig, log)
	successorConfig := Config{Store: store, ClusterID: successor.ClusterID}
	requireFailure(t, successorConfig, "never superseded cluster "+testClusterID.String())
	selected := selection{clusterID: successor.ClusterID, manifests: map[event.ClusterID]archive.Manifest{successor.ClusterID: manifest}}
	if supersededIDs := selected.buildLineage(archive.PurposeSupersede, &Result{}).ListSupersededIDs(); len(supersededIDs) != 2 || supersededIDs[1] != testClusterID {
		t.Errorf("the restore supersedes %v, expected the unfinished successor and %s", supersededIDs, testClusterID)
	}

	// The record outdates the manifest.
	RequireNoError(t, successor.RecordSuccession(t.Context(), testClusterID))
	requireFailure(t, parentConfig, successor.ClusterID.String()+" has replaced")
	requireRestoredLog(t, successorConfig, log)
}

func TestSupersedeIsRefusedWhileAVoterAnswers(t *testing.T) {
	t.Parallel()
	log, store := buildLog(10), newStore(t)
	manifest := archive.Manifest{LastObject: archive.NewManifestObject(uploadLog(t, store, log, 5).GetLast()), Voters: []service.Endpoint{{Name: "a", Address: "a:1"}}}
	RequireNoError(t, registerVoters(t, store, testClusterID).WriteManifest(t.Context(), manifest))
	answeringID := testClusterID
	config := Config{Store: store, Purpose: archive.PurposeSupersede}
	config.ProbeVoter = func(context.Context, string) (string, error) { return answeringID.String(), nil }
	requireFailure(t, config, "a voter answers at a:1", "--rehearsal")
	answeringID = event.ClusterID{2}
	requireRestoredLog(t, config, log)
}

func TestSupersedeIsRefusedWhileALaterSuccessorAnswers(t *testing.T) {
	t.Parallel()
	log, store := buildLog(10), newStore(t)
	uploadLog(t, store, log, 5)
	child, grandchild := registerVoters(t, store, event.ClusterID{2}), registerVoters(t, store, event.ClusterID{3})
	RequireNoError(t, child.RecordSuccession(t.Context(), testClusterID))
	RequireNoError(t, grandchild.WriteManifest(t.Context(), archive.Manifest{ParentID: child.ClusterID.String(), Voters: []service.Endpoint{{Address: "a:1"}}}))
	config := Config{Store: store, ClusterID: testClusterID, Purpose: archive.PurposeSupersede, AcceptsLoss: true}
	config.ProbeVoter = func(context.Context, string) (string, error) { return grandchild.ClusterID.String(), nil }
	requireFailure(t, config, grandchild.ClusterID.String()+" refuse appends")
	config.Purpose = archive.PurposeRehearsal
	requireRestoredLog(t, config, log)
}

func TestSupersedeWithoutManifestOrAddressesNeedsAttestation(t *testing.T) {
	t.Parallel()
	log, store := buildLog(10), newStore(t)
	uploadLog(t, store, log, 5)
	RequireNoError(t, os.Remove(filepath.Join(store.String(), testClusterID.String(), "manifest")))
	requireFailure(t, Config{Store: store, Purpose: archive.PurposeSupersede, AcceptsLoss: true}, "may still be running", "--attest-stopped")
	requireRestoredLog(t, Config{Store: store, Purpose: archive.PurposeSupersede, AcceptsLoss: true, AttestsStopped: true}, log)
	requireRestoredLog(t, Config{Store: store, Purpose: archive.PurposeRehearsal, AcceptsLoss: true}, log)
}

func TestSupersedeFromFollowersAloneNeedsAttestation(t *testing.T) {
	t.Parallel()
	log := buildLog(10)
	config := Config{SourceDirectories: []string{writeFollower(t, testClusterID, log)}, Purpose: archive.PurposeSupersede, AcceptsLoss: true}
	requireFailure(t, config, "may still be running", "no --archive", "--attest-stopped")
	config.AttestsStopped = true
	requireRestoredLog(t, config, log)
	config.AttestsStopped, config.Purpose = false, archive.PurposeRehearsal
	requireRestoredLog(t, config, log)
}

func TestFollowersExtendTheArchiveUpToAHole(t *testing.T) {
	t.Parallel()
	log, store := buildLog(40), newStore(t)
	uploadLog(t, store, log[:10], 5)
	first, second := writeFollower(t, testClusterID, log[5:20], log[25:40]), writeFollower(t, testClusterID, log[15:30])
	if result := requireRestoredLog(t, Config{Store: store, SourceDirectories: []string{first, second}}, log); result.ProvenEndOffset != 40 {
		t.Errorf("ProvenEndOffset is %d, expected 40", result.ProvenEndOffset)
	}
	requireFailure(t, Config{Store: store, SourceDirectories: []string{first}}, "continues at offset 25, and ends at offset 40", "--end-offset 20")
	result := requireRestoredLog(t, Config{Store: store, SourceDirectories: []string{first}, AcceptsLoss: true}, log[:20])
	if expected := []DiscardedBranch{{Source: first, StartOffset: 20, EndOffset: 40}}; !reflect.DeepEqual(result.DiscardedBranches, expected) {
		t.Errorf("DiscardedBranches is %+v, expected %+v", result.DiscardedBranches, expected)
	}
	requireFailure(t, Config{Store: store, SourceDirectories: []string{second}}, "continues at offset 15", "--end-offset 10")

	// An unsynced cache can have damage anywhere, which is a hole too.
	damageBatch(t, first, log[17])
	requireRestoredLog(t, Config{Store: store, SourceDirectories: []string{first, second}}, log)
	requireFailure(t, Config{Store: store, SourceDirectories: []string{first}}, "--end-offset 17")
}

func TestFollowerOfAnotherHistoryIsNotMerged(t *testing.T) {
	t.Parallel()
	log, store := buildLog(10), newStore(t)
	uploadLog(t, store, log, 5)
	forked := extendLog(log[:8], 2, 10, 99, "clone")
	requireFailure(t, Config{Store: store, SourceDirectories: []string{writeFollower(t, testClusterID, forked[10:])}}, "fork before offset 10")
	other := writeFollower(t, event.ClusterID{2}, extendLog(log, 2, 5, 99, "rehearsal"))
	requireRestoredLog(t, Config{Store: store, SourceDirectories: []string{other}, ClusterID: testClusterID}, log)
}

func TestFollowerAloneProvesNoEnd(t *testing.T) {
	t.Parallel()
	log := buildLog(10)
	config := Config{SourceDirectories: []string{writeFollower(t, testClusterID, log)}}
	requireFailure(t, config, "All sources are followers")
	config.AcceptsLoss = true
	requireRestoredLog(t, config, log)
}

func TestFollowerDecidesBetweenUnprovenTails(t *testing.T) {
	t.Parallel()
	common := buildLog(5)
	stale, committed := extendLog(common, 1, 3, 5, "stale"), extendLog(common, 2, 2, 5, "committed")
	requireRestoredLog(t, Config{SourceDirectories: []string{writeVoter(t, "a", stale), writeFollower(t, testClusterID, committed[3:])}}, committed)
}
