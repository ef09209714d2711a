package restore

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/backup"
	"github.com/quorlog/quorlog/internal/storage/directoryid"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func copyDirectory(t *testing.T, directory string) string {
	copied := t.TempDir()
	RequireNoError(t, os.CopyFS(copied, os.DirFS(directory)))
	return copied
}

func writeBackup(t *testing.T, directory string) string {
	output := filepath.Join(t.TempDir(), "backup")
	_, err := WriteBackup(t.Context(), directory, output, nil)
	RequireNoError(t, err)
	return output
}

func requireCompleteness(t *testing.T, directory string, expected Completeness) Report {
	t.Helper()
	report, err := Verify(t.Context(), directory)
	if err != nil || report.Completeness != expected || len(report.Damage) > 0 != (expected == Damaged) {
		t.Fatalf("Verify returned %+v and %v, expected %s", report, err, expected)
	}
	return report
}

func listSegments(t *testing.T, directory string) []string {
	return ListPaths(t, vfs.OS, filepath.Join(directory, voterstore.LogDirectoryName), ".seg")
}

func removeFiles(t *testing.T, paths ...string) {
	for _, path := range paths {
		RequireNoError(t, os.Remove(path))
	}
}

// The voter has stored 36 batches, and its checkpoint covers 40. Without a directory ID or a manifest, two copies
// can have the same files although one is lagging and the other incomplete. Neither is then complete or damaged.
func TestVerifySeparatesALaggingLogFromAnIncompleteCopy(t *testing.T) {
	t.Parallel()
	batches := ExtendLog(nil, 1, 40, 0)
	removeIndexFiles := func(t *testing.T, directory string) {
		removeFiles(t, ListPaths(t, vfs.OS, filepath.Join(directory, voterstore.LogDirectoryName, "sparse-index"), ".idx")...)
	}
	removeLastSegment := func(t *testing.T, directory string) {
		paths := listSegments(t, directory)
		removeFiles(t, paths[len(paths)-1])
	}
	keepFirstSegment := func(t *testing.T, directory string) {
		removeFiles(t, listSegments(t, directory)[1:]...)
		removeIndexFiles(t, directory)
	}
	truncateSegment := func(t *testing.T, directory string) {
		RequireNoError(t, os.Truncate(listSegments(t, directory)[0], int64(len(batches[0])*2+120+len(batches[0])/2)))
	}
	keepAll := func(*testing.T, string) {}
	for name, test := range map[string]struct {
		segmentBytes int64
		modify       func(*testing.T, string)
		// The expected results are for the voter's own directory, for that of v0.2.0, and for a backup of the latter.
		own, old, oldBackup Completeness
	}{
		"killed":                 {2000, keepAll, Complete, Unknown, Unknown},
		"power loss":             {2000, removeIndexFiles, Complete, Unknown, Damaged},
		"one segment":            {1 << 20, keepAll, Complete, Unknown, Unknown},
		"only the first segment": {2000, keepFirstSegment, Damaged, Unknown, Damaged},
		"truncated":              {1 << 20, truncateSegment, Damaged, Damaged, Damaged},
		"lacks one segment":      {2000, removeLastSegment, Damaged, Unknown, Damaged},
		"interrupted copy": {2000, func(t *testing.T, directory string) {
			removeLastSegment(t, directory)
			removeIndexFiles(t, directory)
		}, Damaged, Unknown, Damaged},
	} {
		t.Run(name, func(t *testing.T) {
			own := t.TempDir()
			config := getVoterConfig(t, own, "a")
			config.SegmentBytes = test.segmentBytes
			store, _, err := voterstore.Open(config)
			RequireNoError(t, err)
			RequireNoError(t, store.Apply([]raft.DiskWrite{{State: &raft.HardState{ClusterID: testClusterID, Term: 1, IsEstablished: true}, Batches: batches[:35]}}))
			RequireNoError(t, store.Apply([]raft.DiskWrite{{Batches: batches[35:36]}}))
			RequireNoError(t, errors.Join(logstate.WriteCheckpoint(vfs.OS, own, testClusterID, logstate.NewMachine(GetLogPosition(batches))), store.Close()))
			old := copyDirectory(t, own)
			removeFiles(t, filepath.Join(old, "synced"))
			_, err = directoryid.Create(own)
			RequireNoError(t, err)
			oldBackup := writeBackup(t, old)
			peer := writeVoter(t, "b", batches)
			for directory, expected := range map[string]Completeness{own: test.own, old: test.old, oldBackup: test.oldBackup} {
				test.modify(t, directory)
				if report := requireCompleteness(t, directory, expected); test.own == Complete && expected != Damaged && report.UnstoredBatchCount != 4 {
					t.Errorf("UnstoredBatchCount is %d, expected 4", report.UnstoredBatchCount)
				}
				requireFailure(t, Config{SourceDirectories: []string{directory}}, "The log continued")
				// The checkpoint shows that gap in every shape. Once a peer fills it, only a lagging log needs no AcceptsLoss.
				if _, _, err := runRestore(t, Config{SourceDirectories: []string{directory, peer}}); (err == nil) != (expected == Complete) {
					t.Errorf("beside a complete peer, the restore of a copy that is %s returned %v", expected, err)
				}
			}
		})
	}
}

func TestOnlyTheOriginalAndItsBackupAreComplete(t *testing.T) {
	t.Parallel()
	log := buildLog(20)
	original := writeVoter(t, "a", log)
	for _, directory := range []string{original, copyDirectory(t, writeBackup(t, original)), writeBackup(t, writeBackup(t, original))} {
		requireCompleteness(t, directory, Complete)
		requireRestoredLog(t, Config{SourceDirectories: []string{directory}}, log)
	}
	recovering := writeVoterInState(t, "a", log, raft.HardState{ClusterID: testClusterID, Term: 1, HasLostData: true})
	for _, directory := range []string{copyDirectory(t, original), writeBackup(t, copyDirectory(t, original)), recovering, writeBackup(t, recovering)} {
		requireCompleteness(t, directory, Unknown)
		requireFailure(t, Config{SourceDirectories: []string{directory, writeVoter(t, "b", log)}}, "Nothing proves that "+directory)
		requireRestoredLog(t, Config{SourceDirectories: []string{directory}, AcceptsLoss: true}, log)
	}
}

func TestNoChangeOfABackupIsComplete(t *testing.T) {
	t.Parallel()
	intact := writeBackup(t, writeVoter(t, "a", buildLog(20)))
	for path, contents := range readFiles(t, intact) {
		relativePath, _ := filepath.Rel(intact, path)
		if len(contents) == 0 {
			continue
		}
		changed := copyDirectory(t, intact)
		contents[len(contents)-1]++
		RequireNoError(t, os.WriteFile(filepath.Join(changed, relativePath), contents, 0o600))
		requireCompleteness(t, changed, Damaged)
		if removeFiles(t, filepath.Join(changed, relativePath)); relativePath == backup.ManifestFileName {
			requireCompleteness(t, changed, Unknown)
		} else {
			requireCompleteness(t, changed, Damaged)
		}
	}
	RequireNoError(t, os.WriteFile(filepath.Join(intact, "stray"), nil, 0o600))
	requireCompleteness(t, intact, Damaged)
	requireCompleteness(t, writeBackup(t, writeBackup(t, intact)), Damaged)
}

func TestOtherSourceSuppliesWhatAPartialBackupStates(t *testing.T) {
	t.Parallel()
	log := buildLog(20)
	partial := writeBackup(t, writeVoter(t, "a", log))
	paths := listSegments(t, partial)
	removeFiles(t, paths[len(paths)-1], filepath.Join(partial, "synced"))
	for _, directory := range []string{partial, writeBackup(t, partial)} {
		requireCompleteness(t, directory, Damaged)
		requireFailure(t, Config{SourceDirectories: []string{directory, writeVoter(t, "b", log[:19])}}, "The log continued after offset 19")
		requireRestoredLog(t, Config{SourceDirectories: []string{directory, writeVoter(t, "b", log)}}, log)
	}
}

func TestTarStreamEndsWithTheManifest(t *testing.T) {
	t.Parallel()
	var stream bytes.Buffer
	_, err := WriteBackup(t.Context(), writeVoter(t, "a", buildLog(20)), "", &stream)
	RequireNoError(t, err)
	extracted, entries, lastName := t.TempDir(), tar.NewReader(&stream), ""
	for header, err := entries.Next(); !errors.Is(err, io.EOF); header, err = entries.Next() {
		RequireNoError(t, err)
		contents, err := io.ReadAll(entries)
		if lastName = header.Name; header.Typeflag == tar.TypeDir {
			RequireNoError(t, os.Mkdir(filepath.Join(extracted, lastName), 0o700))
		} else {
			RequireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(extracted, lastName), contents, 0o600)))
		}
	}
	if report := requireCompleteness(t, extracted, Complete); lastName != backup.ManifestFileName || report.EndOffset != event.Offset(20) {
		t.Errorf("the stream ends with %s, and the log at offset %d", lastName, report.EndOffset)
	}
}

func TestCopyOfARestoredDirectoryIsComplete(t *testing.T) {
	t.Parallel()
	_, restored, err := runRestore(t, Config{SourceDirectories: []string{writeVoter(t, "a", buildLog(10))}})
	RequireNoError(t, err)
	requireCompleteness(t, copyDirectory(t, restored), Complete)
}
