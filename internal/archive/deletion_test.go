package archive

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/archive/trimplan"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

var errCrashed = errors.New("the process has crashed")

// crashingStore fails every call after the first remainingCallCount.
type crashingStore struct {
	*memoryStore
	remainingCallCount atomic.Int64
}

func (s *crashingStore) runCall(call func() error) error {
	if s.remainingCallCount.Add(-1) < 0 {
		return errCrashed
	}
	return call()
}

func (s *crashingStore) PutObject(ctx context.Context, key string, contents objectstore.Contents) error {
	return s.runCall(func() error { return s.memoryStore.PutObject(ctx, key, contents) })
}

func (s *crashingStore) DeleteObject(ctx context.Context, key string) error {
	return s.runCall(func() error { return s.memoryStore.DeleteObject(ctx, key) })
}

func (s *crashingStore) ListKeys(ctx context.Context, directory string, visit func(string)) error {
	return s.runCall(func() error { return s.memoryStore.ListKeys(ctx, directory, visit) })
}

func (s *crashingStore) ListDirectories(ctx context.Context) (names []string, err error) {
	err = s.runCall(func() (err error) { names, err = s.memoryStore.ListDirectories(ctx); return err })
	return names, err
}

func (s *crashingStore) OpenRange(ctx context.Context, key string, offset, length int64) (body io.ReadCloser, err error) {
	err = s.runCall(func() (err error) { body, err = s.memoryStore.OpenRange(ctx, key, offset, length); return err })
	return body, err
}

// runDeletionPass deletes as a new process would, after the grace period of a trim through last.
func runDeletionPass(t *testing.T, store objectstore.Store, voter *memoryVoter, last event.LogPosition) error {
	voter.state.Store(LedgerKey, BuildLedgerWrite(trimplan.Ledger{Expired: logstate.Trim{Last: last}}, 0).Value)
	archiver := NewArchiver(Config{
		Store: store, Voter: voter, Name: "a", Logger: slog.New(slog.DiscardHandler),
		GetLogStart: func() event.LogPosition { return last },
	})
	return deleter{archiver, map[event.ClusterID]event.Index{}}.deleteExpiredObjects(t.Context(), last)
}

func countStoredObjects(store *memoryStore, objects []Reference) (count int) {
	for _, object := range objects {
		if _, exists := store.objects.Load(object.GetKey()); exists {
			count++
		}
	}
	return count
}

func TestDeletionSurvivesACrashAtEveryCall(t *testing.T) {
	const objectCount, trimmedCount = 40, 20
	for callCount, isComplete := int64(0), false; !isComplete; callCount++ {
		_, store, voter, objects := buildRecordedArchive(t, objectCount)
		// The trim ends one batch before the end of an object.
		last := voter.log[objects[trimmedCount].End.Index-2].LogPosition()
		crashing := &crashingStore{memoryStore: store}
		crashing.remainingCallCount.Store(callCount)
		isComplete = runDeletionPass(t, crashing, voter, last) == nil

		manifest, _ := readTestManifest(t, store, testClusterID)
		if countStoredObjects(store, objects) < objectCount && manifest.Expired.EndIndex != last.Index {
			t.Fatalf("after %d calls objects are missing, and the manifest states the expiry %+v", callCount, manifest.Expired)
		}
		segmenttest.RequireNoError(t, runDeletionPass(t, store, voter, last))
		for index, reader := last.Index+1, NewReader(store, time.Minute); index <= objects[objectCount-1].End.Index; index++ {
			segmenttest.RequireNoError(t, readIndex(t, reader, voter.record.Catalog, int(index)))
		}
		deleted, _ := decodeEntry[deletedObjects](voter.ListState(DeletedKey))
		if count := countStoredObjects(store, objects); count != objectCount-trimmedCount || deleted.ObjectCount != trimmedCount {
			t.Fatalf("after a crash at call %d the store has %d objects, and the state has %+v", callCount, count, deleted)
		}
	}
}

func TestOnlyRetiredClustersKeepNoObjectAlive(t *testing.T) {
	otherID := event.NewClusterID([16]byte{7}, event.LogPosition{Index: 1})
	rehearsal := Manifest{ParentID: testClusterID.String(), Purpose: PurposeRehearsal}
	writeManifest := func(t *testing.T, other Writer, manifest Manifest) {
		time.Sleep(time.Second)
		manifest.UpdateTime = time.Now()
		segmenttest.RequireNoError(t, other.WriteManifest(t.Context(), manifest))
	}
	supersede := func(t *testing.T, other Writer) {
		segmenttest.RequireNoError(t, Writer{Reader: other.Reader, ClusterID: testClusterID}.RecordSuccession(t.Context(), otherID))
	}
	uploadObject := func(t *testing.T, other Writer, number uint64, endIndex event.Index) string {
		key := Reference{ClusterID: otherID, Number: number, End: event.LogPosition{Index: endIndex}}.GetKey()
		segmenttest.RequireNoError(t, other.putText(t.Context(), key, "object"))
		return key
	}
	releaseWithoutManifest := func(t *testing.T, other Writer) (lastKey string) {
		uploadObject(t, other, 998, 50)
		lastKey = uploadObject(t, other, 999, 60)
		segmenttest.RequireNoError(t, other.store.DeleteObject(t.Context(), getManifestKey(otherID)))
		requireErrorText(t, other.ReleaseCluster(t.Context(), otherID, true, false), "--attest-stopped")
		segmenttest.RequireNoError(t, other.ReleaseCluster(t.Context(), otherID, true, true))
		return lastKey
	}
	for name, test := range map[string]struct {
		prepare   func(*testing.T, Writer)
		isDeleted bool
	}{
		"rehearsal": {func(*testing.T, Writer) {}, false},
		"released": {func(t *testing.T, w Writer) {
			segmenttest.RequireNoError(t, w.ReleaseCluster(t.Context(), otherID, false, false))
		}, true},
		"restarted after its release": {func(t *testing.T, w Writer) {
			segmenttest.RequireNoError(t, w.ReleaseCluster(t.Context(), otherID, false, false))
			writeManifest(t, w, rehearsal)
		}, false},
		"superseded": {supersede, true},
		"resumed": {func(t *testing.T, w Writer) {
			supersede(t, w)
			writeManifest(t, w, Manifest{ParentID: testClusterID.String(), OverriddenSuccessors: []string{testClusterID.String()}})
		}, false},
		"damaged manifest": {func(t *testing.T, w Writer) {
			segmenttest.RequireNoError(t, w.putText(t.Context(), getManifestKey(otherID), "damage"))
		}, false},
		"no manifest": {func(t *testing.T, w Writer) {
			segmenttest.RequireNoError(t, errors.Join(w.RegisterVoter(t.Context(), "a"), w.store.DeleteObject(t.Context(), getManifestKey(otherID))))
			requireErrorText(t, w.ReleaseCluster(t.Context(), otherID, false, false), "--force")
		}, false},
		"released without a manifest": {func(t *testing.T, w Writer) { releaseWithoutManifest(t, w) }, true},
		"released, and its last object deleted": {func(t *testing.T, w Writer) {
			segmenttest.RequireNoError(t, w.store.DeleteObject(t.Context(), releaseWithoutManifest(t, w)))
		}, true},
		"uploaded after its release": {func(t *testing.T, w Writer) { releaseWithoutManifest(t, w); uploadObject(t, w, 1000, 70) }, false},
		"replaced an unused object":  {func(t *testing.T, w Writer) { releaseWithoutManifest(t, w); uploadObject(t, w, 999, 70) }, false},
		"upgraded after its release": {func(t *testing.T, w Writer) { releaseWithoutManifest(t, w); writeManifest(t, w, rehearsal) }, false},
		"other family":               {func(t *testing.T, w Writer) { writeManifest(t, w, Manifest{ParentID: event.ClusterID{9}.String()}) }, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			_, store, voter, objects := buildRecordedArchive(t, 5)
			other := Writer{Reader: NewReader(store, time.Minute), ClusterID: otherID}
			writeManifest(t, other, rehearsal)
			test.prepare(t, other)
			err := runDeletionPass(t, store, voter, objects[2].End)
			if count := countStoredObjects(store, objects); count != map[bool]int{true: 2, false: 5}[test.isDeleted] || (err == nil) != test.isDeleted {
				t.Errorf("%s: %d objects remain, and the pass returned %v", name, count, err)
			}
		})
	}
}

func TestAnotherHistoryOfTheClusterKeepsItsObjectsUntilItIsReleased(t *testing.T) {
	for name, test := range map[string]struct {
		term        event.Term
		objectCount int
	}{"shorter copy": {2, 1}, "longer copy": {2, 30}, "unused object": {0, 1}} {
		_, store, voter, objects := buildRecordedArchive(t, 8)
		writer := Writer{Reader: NewReader(store, time.Minute), ClusterID: testClusterID}
		catalog, err := writer.LoadCatalog(t.Context(), objects[4])
		segmenttest.RequireNoError(t, err)
		otherLog := voter.log
		if test.term > 0 {
			otherLog = segmenttest.ExtendLog(voter.log[:objects[4].End.Index], test.term, test.objectCount+1, 0)
		}
		uploadBatch := func() {
			catalog, err = writer.AddObject(t.Context(), catalog, otherLog[catalog.GetLast().End.Index:][:1])
			segmenttest.RequireNoError(t, err)
		}
		requireBlockage := func() {
			requireErrorText(t, runDeletionPass(t, store, voter, objects[2].End), "--history "+catalog.GetHistoryName())
			if count := countStoredObjects(store, objects); count != len(objects) {
				t.Fatalf("%s: %d objects remain, expected %d", name, count, len(objects))
			}
			segmenttest.RequireNoError(t, writer.ReleaseHistory(t.Context(), testClusterID, catalog.GetHistoryName()))
		}
		for range test.objectCount {
			uploadBatch()
		}
		if test.term > 0 {
			requireErrorText(t, writer.ReleaseHistory(t.Context(), testClusterID, "wrong"), catalog.GetHistoryName())
			requireBlockage()
			uploadBatch()
			requireBlockage()
		}
		if err := runDeletionPass(t, store, voter, objects[2].End); err != nil || countStoredObjects(store, objects) != 5 {
			t.Errorf("%s: %d objects remain, and the pass returned %v", name, countStoredObjects(store, objects), err)
		}
	}
}

func TestArchiveCanStartAfterATrim(t *testing.T) {
	log, store := segmenttest.ExtendLog(nil, 1, 300, 0), &memoryStore{}
	writer, record := Writer{Reader: NewReader(store, time.Minute), ClusterID: testClusterID}, Record{Catalog: NewEmptyCatalog(log[9].LogPosition())}
	for i := 10; i < len(log); i++ {
		catalog, err := writer.AddObject(t.Context(), record.Catalog, log[i:i+1])
		segmenttest.RequireNoError(t, err)
		record, err = DecodeRecord((&memoryVoter{record: Record{Catalog: catalog}}).ListState(StateKey))
		segmenttest.RequireNoError(t, err)
	}
	for index := 1; index <= len(log); index++ {
		if err := readIndex(t, writer.Reader, record.Catalog, index); (err == nil) != (index > 10) || errors.Is(err, ErrDamaged) {
			t.Errorf("batch %d returned %v", index, err)
		}
	}
}
