package archive

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// buildRecordedArchive returns an archiver whose log has the record of each object, after the
// refused record of another uploader.
func buildRecordedArchive(t *testing.T, objectCount int) (archiver *Archiver, store *memoryStore, voter *memoryVoter, objects []Reference) {
	store, voter = &memoryStore{}, &memoryVoter{}
	archiver = NewArchiver(Config{Store: store, Voter: voter, Name: "a", Logger: slog.New(slog.DiscardHandler)})
	writer := archiver.newWriter(testClusterID)
	segmenttest.RequireNoError(t, writer.RegisterVoter(t.Context(), "a"))
	var writes []event.ControlRecord
	for number := range objectCount {
		voter.log = segmenttest.ExtendLog(voter.log, 1, 1+number%3, 0)
		catalog, err := writer.AddObject(t.Context(), voter.record.Catalog, voter.log[voter.record.GetLast().End.Index:])
		segmenttest.RequireNoError(t, err)
		logPosition := segmenttest.GetLogPosition(voter.log)
		record := Record{Catalog: catalog, Uploader: "a", version: logPosition.Index + 1}
		writes = append(writes[max(len(writes)-1, 0):], event.ControlRecord{StateWrite: event.StateWrite{
			Key: StateKey, Value: record.Encode(), Condition: event.StateCondition{Key: StateKey, Version: voter.record.version},
		}})
		voter.log, voter.record = append(voter.log, event.BuildControlBatch(logPosition, 1, logPosition.Index, logPosition.Timestamp, writes)), record
		objects = append(objects, catalog.GetLast())
	}
	return archiver, store, voter, objects
}

func runSegmentRemovalFor(t *testing.T, archiver *Archiver, duration time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	segmenttest.RequireNoError(t, archiver.runSegmentRemoval(ctx))
}

func TestAnyNumberOfLostNewestObjectsIsWrittenAgain(t *testing.T) {
	const objectCount = 300
	for _, lostCount := range []int{catalogFanOut, catalogFanOut + 1, 100, objectCount - 1, objectCount} {
		for _, isRemovable := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				archiver, store, voter, objects := buildRecordedArchive(t, objectCount)
				for i, object := range objects {
					if i < objectCount-lostCount {
						voter.base = object.End
					} else {
						store.objects.Delete(object.GetKey())
					}
				}
				if voter.removableIndex = voter.base.Index; isRemovable {
					voter.removableIndex = voter.record.GetLast().End.Index
				}
				runSegmentRemovalFor(t, archiver, 2*probeInterval)
				err := NewReader(store, time.Minute).ScanObjects(t.Context(), voter.record.Catalog, getDamage)
				if err != nil || voter.base.Index != voter.removableIndex {
					t.Errorf("after the loss of %d objects, the base is %d, expected %d, and a scan returns %v", lostCount, voter.base.Index, voter.removableIndex, err)
				}
			})
		}
	}
}

func TestRepairWritesNothingWithoutTheStoreOrTheEvents(t *testing.T) {
	for _, isStoreEmpty := range []bool{false, true} {
		archiver, store, voter, objects := buildRecordedArchive(t, 300)
		for _, object := range objects[250:] {
			store.objects.Delete(object.GetKey())
		}
		if isStoreEmpty {
			store.objects.Clear()
		} else {
			voter.base = objects[260].End
		}
		store.afterPut = func(key string) { t.Errorf("%s was written", key) }
		store.readCount.Store(0)
		if err := archiver.repairer.repairNewestObjects(t.Context(), voter.record); !errors.Is(err, ErrDamaged) || store.readCount.Load() > 60 {
			t.Errorf("the repair returned %v after %d reads", err, store.readCount.Load())
		}
	}
}

func TestNewerObjectIsNotDamage(t *testing.T) {
	store, encoded := &memoryStore{}, vfs.EncodeChecksummed([]byte{objectVersion + 1})
	object := Reference{Number: 1, IndexBytes: int64(len(encoded)), IndexHash: xxh3.Hash(encoded)}
	store.objects.Store(object.GetKey(), encoded)
	if err := NewReader(store, time.Minute).probeObject(t.Context(), object); !errors.Is(err, wire.ErrUnsupportedFormat) || errors.Is(err, ErrDamaged) {
		t.Errorf("the probe returned %v", err)
	}
}

func TestFirstObjectOfATrimmedLogIsWrittenAgain(t *testing.T) {
	for _, objectCount := range []int{21, 40} {
		archiver, store, voter, objects := buildRecordedArchive(t, objectCount)
		voter.base = objects[19].End
		voter.state.Store(logstate.TrimKey, logstate.EncodeTrim(voter.base, nil))
		for _, object := range objects[:21] {
			store.objects.Delete(object.GetKey())
		}
		segmenttest.RequireNoError(t, archiver.repairer.repairNewestObjects(t.Context(), voter.record))
		found := span{previous: objects[19], last: objects[20]}
		segmenttest.RequireNoError(t, archiver.repairer.checkOrRepairObject(t.Context(), found, archiver.reader.probeObject, voter.base.Index, newLogReader(voter)))
		segmenttest.RequireNoError(t, NewReader(store, time.Minute).ScanObjectsAfter(t.Context(), voter.record.Catalog, objects[19], getDamage))
	}
}
