package restore

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/directoryid"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

var testClusterID = event.ClusterID{1}

// extendLog adds count batches of one event. Each reports its predecessor as committed, up to maxCommitIndex.
func extendLog(log []event.Batch, term event.Term, count int, maxCommitIndex event.Index, data string) []event.Batch {
	log = slices.Clone(log)
	for range count {
		logPosition := segmenttest.GetLogPosition(log)
		log = append(log, segmenttest.BuildBatch(logPosition, term, min(logPosition.Index, maxCommitIndex), []byte(data)))
	}
	return log
}

func buildLog(count int) []event.Batch { return extendLog(nil, 1, count, event.Index(count), "common") }

func getVoterConfig(t *testing.T, directory, name string) voterstore.Config {
	return voterstore.Config{
		FS: vfs.OS, RuntimeFS: vfs.NewMemory(), DataDirectory: directory, RuntimeDirectory: t.TempDir(), BootID: "boot",
		Name: name, VoterNames: []string{"a", "b", "c", "d", "e"}, SegmentBytes: 1000,
	}
}

// writeVoter returns the directory of one of five voters, in the term of its last batch.
func writeVoter(t *testing.T, name string, log []event.Batch) string {
	return writeVoterInState(t, name, log, raft.HardState{ClusterID: testClusterID, Term: segmenttest.GetLogPosition(log).Term})
}

func writeVoterInState(t *testing.T, name string, log []event.Batch, state raft.HardState) string {
	directory := filepath.Join(t.TempDir(), name)
	applyWrite(t, directory, name, log, state)
	return directory
}

func applyWrite(t *testing.T, directory, name string, log []event.Batch, state raft.HardState) {
	store, _, err := voterstore.Open(getVoterConfig(t, directory, name))
	segmenttest.RequireNoError(t, err)
	defer store.Close()
	_, err = directoryid.Create(directory)
	segmenttest.RequireNoError(t, err)
	state.IsEstablished = true
	segmenttest.RequireNoError(t, store.Apply([]raft.DiskWrite{{State: &state, Batches: log}}))
}

// damageBatch changes the last byte of batch in whichever file below directory has it.
func damageBatch(t *testing.T, directory string, batch event.Batch) {
	for path, contents := range readFiles(t, directory) {
		if position := bytes.Index(contents, batch); position >= 0 {
			contents[position+len(batch)-1]++
			segmenttest.RequireNoError(t, os.WriteFile(path, contents, 0o600))
			return
		}
	}
	t.Fatalf("%s lacks batch %d", directory, batch.Index())
}

func removeFirstSegments(t *testing.T, directory string, count int) {
	for _, path := range segmenttest.ListPaths(t, vfs.OS, filepath.Join(directory, voterstore.LogDirectoryName), ".seg")[:count] {
		segmenttest.RequireNoError(t, os.Remove(path))
	}
}

func readFiles(t *testing.T, directories ...string) map[string][]byte {
	files := map[string][]byte{}
	for _, directory := range directories {
		segmenttest.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if files[path] = nil; err == nil && !entry.IsDir() {
				files[path], err = os.ReadFile(path)
			}
			return err
		}))
	}
	return files
}

func newStore(t *testing.T) objectstore.Store {
	store, err := objectstore.Open(objectstore.Config{Location: t.TempDir()})
	segmenttest.RequireNoError(t, err)
	return store
}

// uploadLog stores log in objects of batchCount batches, and returns the last catalog.
func uploadLog(t *testing.T, store objectstore.Store, log []event.Batch, batchCount int) archive.Catalog {
	return uploadLogAfter(t, store, archive.Catalog{}, log, batchCount)
}

func uploadLogAfter(t *testing.T, store objectstore.Store, catalog archive.Catalog, log []event.Batch, batchCount int) archive.Catalog {
	writer := archive.Writer{Reader: archive.NewReader(store, time.Minute), ClusterID: testClusterID, VoterNames: []string{"a"}}
	err := writer.RegisterVoter(t.Context(), "a")
	for batches := range slices.Chunk(log, batchCount) {
		segmenttest.RequireNoError(t, err)
		catalog, err = writer.AddObject(t.Context(), catalog, batches)
	}
	segmenttest.RequireNoError(t, err)
	segmenttest.RequireNoError(t, writer.WriteManifest(t.Context(), archive.Manifest{LastObject: archive.NewManifestObject(catalog.GetLast())}))
	return catalog
}

// followPlan executes the plan of config, and returns a plan that needs a choice or has losses as an error. Config.EndOffset accepts the losses.
func followPlan(t *testing.T, config Config) (Result, error) {
	unstated := config
	unstated.Purpose, unstated.DataDirectories = "", nil
	plan, err := Run(t.Context(), unstated)
	if err != nil {
		return plan, err
	} else if plan.IsRestored {
		t.Fatal("Run restored without the operator's statements")
	}
	if config.ClusterID, err = event.ParseClusterID(plan.SourceClusterID); err != nil {
		return plan, fmt.Errorf("choose one of the clusters %v", plan.Clusters)
	}
	config.AcceptsLoss, config.EndOffset = config.AcceptsLoss || config.EndOffset != nil, &plan.EndOffset
	config.Purpose = cmp.Or(config.Purpose, archive.PurposeRehearsal)
	result, err := Run(t.Context(), config)
	if err == nil && !slices.Equal(result.Losses, plan.Losses) && result.IsRestored {
		t.Errorf("the plan has the losses %q, and the restore %q", plan.Losses, result.Losses)
	}
	if err == nil && !result.IsRestored {
		err = fmt.Errorf("%s --end-offset %d needs --accept-loss", strings.Join(plan.Losses, " "), plan.EndOffset)
	}
	return result, err
}

// runRestore also checks that no source changes.
func runRestore(t *testing.T, config Config) (result Result, directory string, err error) {
	t.Helper()
	sources := config.SourceDirectories
	if config.Store != nil {
		sources = append(slices.Clone(sources), config.Store.String())
	}
	directory, before := t.TempDir(), readFiles(t, sources...)
	config.DataDirectories, config.ReportProgress = []string{directory}, func(_, _ event.Offset) {}
	result, err = followPlan(t, config)
	if !reflect.DeepEqual(readFiles(t, sources...), before) {
		t.Error("the restore modified a source")
	}
	return result, directory, err
}

func requireFailure(t *testing.T, config Config, expectedTexts ...string) {
	t.Helper()
	_, directory, err := runRestore(t, config)
	for _, expected := range expectedTexts {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("Run returned %v, expected an error with %q", err, expected)
		}
	}
	if files := readFiles(t, directory); len(files) > 1 {
		t.Errorf("the failed restore left %d files", len(files)-1)
	}
}

// requireRestoredLog checks that a voter finds exactly expected in the result and in the objects that its state records.
func requireRestoredLog(t *testing.T, config Config, expected []event.Batch) Result {
	t.Helper()
	result, directory, err := runRestore(t, config)
	segmenttest.RequireNoError(t, err)
	record, err := archive.DecodeRecord(logstate.ListCheckpointEntries(vfs.OS, directory, event.ClusterID{}, archive.StateKey))
	segmenttest.RequireNoError(t, err)
	var restored []event.Batch
	segmenttest.RequireNoError(t, archive.NewReader(config.Store, time.Minute).ScanObjects(t.Context(), record.Catalog, func(object archive.ScannedObject) error {
		restored = append(restored, object.Batches...)
		return object.Damage
	}))
	store, image, err := voterstore.Open(getVoterConfig(t, directory, "a"))
	segmenttest.RequireNoError(t, err)
	defer store.Close()
	logPosition := segmenttest.GetLogPosition(expected)
	if store.Log().Base() != record.GetLast().End || image.Committed != logPosition || image.Freshness == raft.FreshnessLost || result.EndOffset != logPosition.EndOffset {
		t.Fatalf("the log is from %+v to %+v with freshness %d, expected it from %+v to %+v", store.Log().Base(), image.Committed, image.Freshness, record.GetLast().End, logPosition)
	}
	for len(restored) < len(expected) {
		batches, err := store.Log().Read(event.Index(len(restored)+1), logPosition.Index, 1<<20)
		segmenttest.RequireNoError(t, err)
		restored = append(restored, batches...)
	}
	if !segmenttest.AreEqual(restored, expected) {
		t.Fatal("the restored batches differ")
	}
	return result
}
