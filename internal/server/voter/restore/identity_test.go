package restore

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func registerVoters(t *testing.T, store objectstore.Store, clusterID event.ClusterID, names ...string) archive.Writer {
	writer := archive.Writer{Reader: archive.NewReader(store, time.Minute), ClusterID: clusterID, VoterNames: names}
	for _, name := range names {
		segmenttest.RequireNoError(t, writer.RegisterVoter(t.Context(), name))
	}
	return writer
}

// uploadCluster stores one object of clusterID, whose only voter is name, after earlier.
func uploadCluster(t *testing.T, store objectstore.Store, clusterID event.ClusterID, name string, earlier archive.Catalog, batches []event.Batch) archive.Catalog {
	writer := registerVoters(t, store, clusterID, name)
	catalog, err := writer.AddObject(t.Context(), earlier, batches)
	segmenttest.RequireNoError(t, err)
	segmenttest.RequireNoError(t, writer.WriteManifest(t.Context(), archive.Manifest{LastObject: archive.NewManifestObject(catalog.GetLast())}))
	return catalog
}

func deriveSuccessorID(hash byte, _ event.ClusterID, log []event.Batch) event.ClusterID {
	return event.NewClusterID([16]byte{hash}, segmenttest.GetLogPosition(log))
}

func TestStoreWithoutTheSourcesClusterIsRefused(t *testing.T) {
	t.Parallel()
	log, store := buildLog(10), newStore(t)
	config := Config{Store: store, SourceDirectories: []string{writeVoter(t, "a", log)}, ClusterID: testClusterID}
	requireFailure(t, config, "holds no archive", "omit --archive")
	// A voter registers in its own mount point while the archive is not mounted there.
	registerVoters(t, store, testClusterID, "a")
	uploadCluster(t, store, event.ClusterID{2}, "x", archive.Catalog{}, extendLog(nil, 1, 3, 3, "unrelated"))
	requireFailure(t, config, "holds no archive", "omit --archive")
	segmenttest.RequireNoError(t, registerVoters(t, store, testClusterID).WriteManifest(t.Context(), archive.Manifest{}))
	requireRestoredLog(t, config, log)
}

func TestSourceOfAReplacedClusterNeedsAChoice(t *testing.T) {
	t.Parallel()
	log := buildLog(10)
	extended, successorID := extendLog(log, 2, 5, 99, "successor"), deriveSuccessorID(2, testClusterID, log)
	for name, test := range map[string]struct {
		clusterID event.ClusterID
		voterName string
		log       []event.Batch
		// sharesObjects is true for a cluster that continues the catalog of its source.
		sharesObjects bool
	}{
		"restored with the archive":    {successorID, "x", extended, true},
		"restored without the archive": {successorID, "x", extended, false},
		"new log of the same voters":   {event.ClusterID{2}, "a", extendLog(nil, 1, 20, 99, "new"), false},
		"unrelated":                    {event.ClusterID{2}, "x", extendLog(nil, 1, 20, 99, "new"), false},
		"unrelated and restored":       {successorID, "x", extendLog(nil, 1, 20, 99, "new"), false},
	} {
		t.Run(name, func(t *testing.T) {
			store := newStore(t)
			earlier := uploadLog(t, store, log, 5)
			if !test.sharesObjects {
				earlier = archive.Catalog{}
			}
			uploadCluster(t, store, test.clusterID, test.voterName, earlier, test.log[earlier.GetLast().End.Index:])
			config := Config{Store: store, SourceDirectories: []string{writeVoter(t, "a", log)}}
			requireFailure(t, config, "choose one", test.clusterID.String(), testClusterID.String())
			config.ClusterID = test.clusterID
			requireRestoredLog(t, config, test.log)
			config.ClusterID = testClusterID
			requireRestoredLog(t, config, log)
		})
	}
}

func TestOutputOfAKilledRestoreIsOnlyReplaced(t *testing.T) {
	t.Parallel()
	log, directory, killed := extendLog(nil, 1, 12, 12, strings.Repeat("x", 1<<20)), t.TempDir(), t.TempDir()
	config := Config{SourceDirectories: []string{writeVoter(t, "a", log)}, DataDirectories: []string{directory}}
	config.ClusterID, config.EndOffset = testClusterID, new(event.Offset(12))
	config.ReportProgress = func(offset, _ event.Offset) {
		if offset == 10 {
			segmenttest.RequireNoError(t, os.CopyFS(killed, os.DirFS(directory)))
		}
	}
	_, err := Run(t.Context(), config)
	segmenttest.RequireNoError(t, err)

	requireFailure(t, Config{SourceDirectories: []string{killed}}, "unfinished restore")
	_, verifyError := voterstore.Verify(vfs.OS, killed)
	_, _, openError := voterstore.Open(getVoterConfig(t, killed, "a"))
	for _, err := range []error{verifyError, openError} {
		if err == nil || !strings.Contains(err.Error(), "unfinished restore") {
			t.Errorf("the output of the killed restore gave the error %v", err)
		}
	}
	config.DataDirectories, config.ReportProgress = []string{killed}, func(_, _ event.Offset) {}
	_, err = Run(t.Context(), config)
	segmenttest.RequireNoError(t, err)
	if report, err := voterstore.Verify(vfs.OS, killed); err != nil || report.EndOffset != 12 || len(report.Damage) > 0 {
		t.Errorf("Verify returned %+v and %v after the second restore", report, err)
	}
}

func TestVerifyChecksANewlyRestoredDirectory(t *testing.T) {
	t.Parallel()
	_, directory, err := runRestore(t, Config{SourceDirectories: []string{writeVoter(t, "a", buildLog(10))}})
	segmenttest.RequireNoError(t, err)
	if report, err := voterstore.Verify(vfs.OS, directory); err != nil || len(report.Damage) > 0 {
		t.Errorf("Verify returned %+v and %v for the intact directory", report, err)
	}
	removeFirstSegments(t, directory, 1)
	if report, err := voterstore.Verify(vfs.OS, directory); err != nil || len(report.Damage) == 0 {
		t.Errorf("Verify returned %+v and %v for the directory without its log", report, err)
	}
}
