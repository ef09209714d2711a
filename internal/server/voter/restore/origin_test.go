package restore

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/state/keyversion"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func replayState(t *testing.T, log []event.Batch) *logstate.Machine {
	machine := logstate.NewMachine(event.LogPosition{})
	for _, batch := range log {
		segmenttest.RequireNoError(t, machine.Apply(batch))
	}
	return machine
}

// uploadCheckpoint stores a checkpoint of log, which only the listing shows.
func uploadCheckpoint(t *testing.T, store objectstore.Store, log []event.Batch) {
	uploadClusterCheckpoint(t, store, testClusterID, log)
}

func uploadClusterCheckpoint(t *testing.T, store objectstore.Store, clusterID event.ClusterID, log []event.Batch) {
	writer, machine := archive.Writer{Reader: archive.NewReader(store, time.Minute), ClusterID: clusterID}, replayState(t, log)
	_, err := writer.AddCheckpoint(t.Context(), machine, func(indexWriter dedup.ArchiveWriter) (dedup.ArchivedIndex, error) {
		extension := dedup.NewArchivedIndex(dedup.GenerateKey()).Trim(machine.GetTrim().Last).StartExtension(dedup.SipHash)
		for _, batch := range log {
			segmenttest.RequireNoError(t, extension.AddBatch(batch))
		}
		return indexWriter.WriteExtension(t.Context(), extension)
	})
	segmenttest.RequireNoError(t, err)
}

// newCheckpointedStore has log in objects of 10 batches, and a checkpoint of the first 45.
func newCheckpointedStore(t *testing.T, log []event.Batch) objectstore.Store {
	store := newStore(t)
	uploadLog(t, store, log, 10)
	uploadCheckpoint(t, store, log[:45])
	return store
}

func globStore(t *testing.T, store objectstore.Store, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(store.String(), testClusterID.String(), pattern))
	if segmenttest.RequireNoError(t, err); len(paths) == 0 {
		t.Fatalf("the archive has no %s", pattern)
	}
	return paths
}

// requireRestoredIDs expects the restored directory to find the request IDs of log from startOffset on, and to prove all others absent.
func requireRestoredIDs(t *testing.T, config Config, log []event.Batch, startOffset event.Offset) Result {
	t.Helper()
	result, directory, err := runRestore(t, config)
	segmenttest.RequireNoError(t, err)
	index, err := dedup.Open(dedup.Config{
		FS: vfs.OS, Directory: filepath.Join(directory, dedup.DirectoryName), Hash: dedup.SipHash, Archive: archive.NewReader(config.Store, time.Minute).GetIndexReader(),
	})
	segmenttest.RequireNoError(t, err)
	defer index.Close()
	index.SetStart(logstate.FindTrim(logstate.ListCheckpointEntries(vfs.OS, directory, event.ClusterID{}, logstate.TrimKey)...).Last)
	store, image, err := voterstore.Open(getVoterConfig(t, directory, "a"))
	segmenttest.RequireNoError(t, err)
	defer store.Close()
	for _, batch := range image.Tail {
		segmenttest.RequireNoError(t, index.Insert(batch))
	}
	var readBatch dedup.BatchReader = func(offset event.Offset) (event.Batch, error) {
		return log[slices.IndexFunc(log, func(batch event.Batch) bool { return batch.EndOffset() > offset })], nil
	}
	for _, batch := range log {
		for stored := range batch.Directory() {
			found, err := index.LookupWithArchive(t.Context(), string(stored.RequestID), readBatch)
			expected := dedup.Result{AbsentBefore: result.EndOffset}
			if stored.Offset >= startOffset && stored.Offset < result.EndOffset {
				expected = dedup.Result{IsFound: true, Original: dedup.Original{Offset: stored.Offset, EventCount: 1, ContentDigest: found.Original.ContentDigest}}
			}
			if err != nil || found != expected || index.LacksSummaries() {
				t.Fatalf("the ID at offset %d has the result %+v and %v, expected %+v", stored.Offset, found, err, expected)
			}
		}
	}
	return result
}

// recordingStore has the number of requested bytes for each key.
type recordingStore struct {
	objectstore.Store
	mutex     sync.Mutex
	readBytes map[string]int64
}

func (s *recordingStore) OpenRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	s.mutex.Lock()
	s.readBytes[key] += length
	s.mutex.Unlock()
	return s.Store.OpenRange(ctx, key, offset, length)
}

func TestRestoreReadsNoObjectBeforeTheCheckpoint(t *testing.T) {
	log := buildLog(60)
	store := &recordingStore{Store: newCheckpointedStore(t, log), readBytes: map[string]int64{}}
	if result := requireRestoredIDs(t, Config{Store: store}, log, 0); result.UnreadEndOffset != 40 || result.EndOffset != 60 {
		t.Errorf("the result is %+v, expected 40 unread events of 60", result)
	}
	// The first batch identifies the log among the clusters of a shared archive.
	for _, path := range globStore(t, store, "objects/*/*")[1:4] {
		if byteCount := store.readBytes[strings.TrimPrefix(path, store.String()+"/")]; byteCount > 0 {
			t.Errorf("the restore read %d bytes of %s", byteCount, path)
		}
	}
	requireRestoredLog(t, Config{Store: store}, log)
}

func TestRestoreIgnoresACheckpointOfAnotherLog(t *testing.T) {
	log := buildLog(60)
	for name, config := range map[string]Config{"later": {EndOffset: new(event.Offset(30))}, "forked": {}, "forked and hidden by damage": {}} {
		config.Store = newStore(t)
		uploadLog(t, config.Store, log, 10)
		if name == "later" {
			uploadCheckpoint(t, config.Store, log[:45])
		} else {
			uploadCheckpoint(t, config.Store, extendLog(log[:20], 2, 25, 45, "fork"))
		}
		if name == "forked and hidden by damage" {
			damageBatch(t, config.Store.String(), log[44])
			config.SourceDirectories = []string{writeVoter(t, "a", log)}
		}
		if result := requireRestoredIDs(t, config, log, 0); result.UnreadEndOffset > 0 {
			t.Errorf("%s: the restore skipped %d events", name, result.UnreadEndOffset)
		}
	}
}

func TestRestoreReplaysTheLogForADamagedCheckpoint(t *testing.T) {
	log := buildLog(60)
	for _, name := range []string{"checkpoint", "state", "summary-000000"} {
		store := newCheckpointedStore(t, log)
		segmenttest.RequireNoError(t, os.Truncate(globStore(t, store, "index/*/"+name)[0], 10))
		requireRestoredIDs(t, Config{Store: store}, log, 0)
	}
}

func TestObjectsBeforeTheCheckpointAreReportedOrReplaced(t *testing.T) {
	log := buildLog(60)
	store := newCheckpointedStore(t, log)
	segmenttest.RequireNoError(t, os.Remove(globStore(t, store, "objects/*/*")[1]))
	requireFailure(t, Config{Store: store}, "lacks 1 objects before offset 40")
	requireRestoredIDs(t, Config{Store: store, AcceptsLoss: true}, log, 0)
	requireRestoredLog(t, Config{Store: store, SourceDirectories: []string{writeVoter(t, "a", log)}}, log)
	outdated := Config{Store: store, SourceDirectories: []string{writeVoter(t, "a", log[:5])}}
	requireFailure(t, outdated, "events from offset 10 are damaged or missing")
	if outdated.AcceptsLoss = true; requireRestoredIDs(t, outdated, log, 0).EndOffset != 60 {
		t.Error("a lost object before the checkpoint ended the restored log")
	}
}

// buildTrimmedLog has 60 batches, of which batch 32 trims the first 25.
func buildTrimmedLog(t *testing.T) []event.Batch {
	log := buildLog(30)
	levelBatch := event.UnencodedBatch{Term: 1, Timestamp: segmenttest.GetLogPosition(log).Timestamp, FeatureLevel: wire.FeatureLevel4}
	log = append(log, levelBatch.Encode(event.CodecNone).AttachTo(segmenttest.GetLogPosition(log)))
	log = append(log, buildControlBatch(segmenttest.GetLogPosition(log), event.StateWrite{Key: logstate.TrimKey, Value: logstate.EncodeTrim(log[24].LogPosition(), nil)}))
	if trim := replayState(t, log).GetTrim(); trim.Last.Index != 25 {
		t.Fatalf("the trim is %+v", trim)
	}
	return extendLog(log, 1, 28, 60, "later")
}

func TestTrimmedArchiveIsRestoredFromItsCheckpoint(t *testing.T) {
	log := buildTrimmedLog(t)
	store := newCheckpointedStore(t, log)
	paths := globStore(t, store, "objects/*/*")
	segmenttest.RequireNoError(t, errors.Join(os.Remove(paths[0]), os.Remove(paths[1])))
	requireRestoredIDs(t, Config{Store: store}, log, 25)
	requireRestoredIDs(t, Config{Store: store, SourceDirectories: []string{writeVoter(t, "a", log)}}, log, 25)
}

// writeExpiry states in the manifest of clusterID that the objects through expired may be deleted.
func writeExpiry(t *testing.T, store objectstore.Store, clusterID event.ClusterID, expired event.Batch) {
	writer := archive.Writer{Reader: archive.NewReader(store, time.Minute), ClusterID: clusterID}
	manifest, err := writer.ReadManifest(t.Context(), clusterID)
	manifest.Expired = archive.ManifestPosition{EndIndex: expired.Index(), EndOffset: expired.EndOffset()}
	segmenttest.RequireNoError(t, errors.Join(err, writer.WriteManifest(t.Context(), manifest)))
}

func TestEndBeforeTheOldestCheckpointOfATrimmedLogIsExplained(t *testing.T) {
	log := buildTrimmedLog(t)
	store := newCheckpointedStore(t, log)
	writeExpiry(t, store, testClusterID, log[24])
	paths := globStore(t, store, "objects/*/*")
	segmenttest.RequireNoError(t, errors.Join(os.Remove(paths[0]), os.Remove(paths[1])))
	config := Config{Store: store, EndOffset: new(event.Offset(35))}
	requireFailure(t, config, "a trim has deleted the events before offset 25", "the oldest checkpoint ends at offset 43")
	requireRestoredIDs(t, Config{Store: store, EndOffset: new(event.Offset(43))}, log, 25)
	config.SourceDirectories = []string{writeVoter(t, "a", log[:31])}
	requireRestoredIDs(t, config, log, 25)
}

func TestLostObjectsOfAClusterWithAnUnknownParentAreReported(t *testing.T) {
	log, store := buildLog(60), newStore(t)
	catalog, restoredID := uploadLog(t, store, log[:20], 10), deriveSuccessorID(2, testClusterID, log[:20])
	for batches := range slices.Chunk(log[20:], 10) {
		catalog = uploadCluster(t, store, restoredID, "x", catalog, batches)
	}
	uploadClusterCheckpoint(t, store, restoredID, log[:55])
	config := Config{Store: store, ClusterID: restoredID}
	requireRestoredIDs(t, config, log, 0)
	segmenttest.RequireNoError(t, os.Remove(globStore(t, store, "objects/*/*")[1]))
	requireFailure(t, config, "lacks 1 objects before offset 50")
}

func TestTrimmedDirectoryIsRestoredFromItsState(t *testing.T) {
	log := buildTrimmedLog(t)
	directory := writeVoter(t, "a", log)
	segmenttest.RequireNoError(t, logstate.WriteCheckpoint(vfs.OS, directory, testClusterID, replayState(t, log[:40])))
	removeFirstSegments(t, directory, 1)
	requireRestoredIDs(t, Config{SourceDirectories: []string{directory}, AcceptsLoss: true}, log, 25)
}

func TestArchiveThatBeganAfterATrimIsRestored(t *testing.T) {
	log, store := buildTrimmedLog(t), newStore(t)
	uploadLogAfter(t, store, archive.NewEmptyCatalog(log[24].LogPosition()), log[25:], 20)
	directory := writeVoter(t, "a", log)
	segmenttest.RequireNoError(t, logstate.WriteCheckpoint(vfs.OS, directory, testClusterID, replayState(t, log[:40])))
	removeFirstSegments(t, directory, 1)
	requireRestoredIDs(t, Config{Store: store, SourceDirectories: []string{directory}}, log, 25)
	uploadCheckpoint(t, store, log[:45])
	requireRestoredIDs(t, Config{Store: store}, log, 25)
}

// newTrimmedStore has buildTrimmedLog in objects of 10 batches without the first two, and a checkpoint at each of checkpointIndexes.
func newTrimmedStore(t *testing.T, log []event.Batch, checkpointIndexes ...int) objectstore.Store {
	store := newStore(t)
	uploadLog(t, store, log, 10)
	for _, index := range checkpointIndexes {
		uploadCheckpoint(t, store, log[:index])
	}
	writeExpiry(t, store, testClusterID, log[24])
	paths := globStore(t, store, "objects/*/*")
	segmenttest.RequireNoError(t, errors.Join(os.Remove(paths[0]), os.Remove(paths[1])))
	return store
}

func TestDamageBeforeACheckpointLeavesTheLongestProvenLog(t *testing.T) {
	log := buildTrimmedLog(t)
	for _, test := range []struct{ checkpointIndex, damagedIndex, endIndex int }{{58, 55, 54}, {60, 55, 54}, {48, 45, 44}} {
		store := newTrimmedStore(t, log, 40, test.checkpointIndex)
		damageBatch(t, store.String(), log[test.damagedIndex-1])
		result := requireRestoredIDs(t, Config{Store: store, AcceptsLoss: true}, log, 25)
		if expected := log[test.endIndex-1].EndOffset(); len(result.Losses) != 1 || result.EndOffset != expected {
			t.Errorf("%+v: the log ends at offset %d with the losses %q, expected offset %d and one loss", test, result.EndOffset, result.Losses, expected)
		}
	}
}

func TestDamagedLastObjectOfTheOnlyCheckpointDoesNotEndTheLog(t *testing.T) {
	log := buildTrimmedLog(t)
	store := newTrimmedStore(t, log, 50)
	damageBatch(t, store.String(), log[44])
	requireFailure(t, Config{Store: store}, "events from offset 42 are damaged or missing")
	if result := requireRestoredIDs(t, Config{Store: store, AcceptsLoss: true}, log, 25); result.EndOffset != 58 || result.ObjectCount != 4 {
		t.Errorf("the result is %+v, expected offset 58 in 4 objects", result)
	}
}

func TestVoterWhoseTrimPassesAnOutdatedArchiveIsRestored(t *testing.T) {
	log, store := buildTrimmedLog(t), newStore(t)
	uploadLog(t, store, log[:4], 2)
	uploadCheckpoint(t, store, log[:4])
	directory := writeVoter(t, "a", log)
	segmenttest.RequireNoError(t, logstate.WriteCheckpoint(vfs.OS, directory, testClusterID, replayState(t, log[:40])))
	removeFirstSegments(t, directory, 1)
	if result := requireRestoredIDs(t, Config{Store: store, SourceDirectories: []string{directory}, AcceptsLoss: true}, log, 25); result.EndOffset != 58 {
		t.Errorf("the log ends at offset %d, expected 58", result.EndOffset)
	}
	requireFailure(t, Config{SourceDirectories: []string{directory}, EndOffset: new(event.Offset(35))}, "replicated state, which ends at offset 38")
}

func TestUnusedObjectHidesNoLostOne(t *testing.T) {
	log, store := buildLog(60), newStore(t)
	uploadLog(t, store, log[:2], 1)
	unused := globStore(t, store, "objects/*/000000002-*")
	segmenttest.RequireNoError(t, os.Remove(globStore(t, store, "objects/*/000000001-*")[0]))
	uploadLog(t, store, log, 3)
	uploadCheckpoint(t, store, log)
	requireRestoredIDs(t, Config{Store: store}, log, 0)
	for _, path := range globStore(t, store, "objects/*/000000002-*") {
		if path != unused[0] {
			segmenttest.RequireNoError(t, os.Remove(path))
		}
	}
	requireFailure(t, Config{Store: store}, "lacks 1 objects before offset 57")
}

func TestPlanOffersNoEndThatNeedsDamagedKeyVersions(t *testing.T) {
	log := buildTrimmedLog(t)
	topic := logstate.EncodeTopic(service.Topic{Name: "payments", PartitionCount: 1, IsVersioned: true})
	log = append(log, buildControlBatch(segmenttest.GetLogPosition(log), event.StateWrite{Key: logstate.TopicPrefix + "payments", Value: topic}))
	directory, state := writeVoter(t, "a", log), replayState(t, log)
	versions, runs := state.GetVersions(), keyversion.Directory{FS: vfs.OS, Path: directory}
	versions.Set(keyversion.JoinKey("payments", "key"), service.KeyVersion{Version: 1}, 1)
	segmenttest.RequireNoError(t, errors.Join(versions.MoveTo(t.Context(), runs), logstate.WriteCheckpoint(vfs.OS, directory, testClusterID, state)))
	removeFirstSegments(t, directory, 1)
	for _, expected := range []event.Offset{58, 0} {
		plan, err := Run(t.Context(), Config{SourceDirectories: []string{directory}, ReportProgress: func(_, _ event.Offset) {}})
		if err != nil || plan.EndOffset != expected {
			t.Fatalf("the plan ends at offset %d with the error %v, expected offset %d", plan.EndOffset, err, expected)
		}
		run := versions.ListRuns()[0]
		segmenttest.RequireNoError(t, os.WriteFile(runs.GetRunPath(run.ID), make([]byte, run.CountBytes()), 0o600))
	}
}
