package archive

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

// buildBlockArchive returns an archiver that is not the uploader, and three objects of several blocks.
func buildBlockArchive(t *testing.T) (*Archiver, *memoryStore, *memoryVoter, []Reference) {
	voter := &memoryVoter{}
	for range 30 {
		voter.log = append(voter.log, segmenttest.BuildBatch(segmenttest.GetLogPosition(voter.log), 1, 0, make([]byte, blockBytes/2)))
	}
	store, catalog, objects := buildArchive(t, voter.log, 10)
	voter.record = Record{Catalog: catalog, Uploader: "b"}
	archiver := NewArchiver(Config{Store: store, Voter: voter, Name: "a", Logger: slog.New(slog.DiscardHandler)})
	segmenttest.RequireNoError(t, errors.Join(archiver.registerVoter(t.Context()), archiver.confirmManifest(t.Context(), catalog, 0)))
	return archiver, store, voter, objects
}

// damageStoredBatch changes a byte in the middle of batch, which a probe does not read.
func damageStoredBatch(store *memoryStore, object Reference, batch event.Batch) {
	stored, _ := store.objects.Load(object.GetKey())
	damaged := bytes.Clone(stored.([]byte))
	damaged[bytes.Index(damaged, batch)+len(batch)/2]++
	store.objects.Store(object.GetKey(), damaged)
}

// makeUnreadable fails the reads of object with EIO until it is written again.
func makeUnreadable(store *memoryStore, object Reference) {
	var isRewritten atomic.Bool
	store.afterPut = func(key string) { isRewritten.CompareAndSwap(false, key == object.GetKey()) }
	store.beforeRead = func(key string) error {
		if key == object.GetKey() && !isRewritten.Load() {
			return syscall.EIO
		}
		return nil
	}
}

func requireIntactArchive(t *testing.T, store *memoryStore, catalog Catalog) {
	t.Helper()
	segmenttest.RequireNoError(t, NewReader(store, time.Minute).ScanObjects(t.Context(), catalog, getDamage))
}

func TestEveryRemovalRepairsTheArchivedCopyFirst(t *testing.T) {
	for path, remove := range map[string]func(*testing.T, *Archiver, *memoryVoter) event.Index{
		"retention": func(t *testing.T, archiver *Archiver, voter *memoryVoter) event.Index {
			voter.removableIndex = 20
			segmenttest.RequireNoError(t, archiver.removeArchivedPrefix(t.Context(), voter.record))
			return voter.base.Index
		},
		"confirmation": func(t *testing.T, archiver *Archiver, _ *memoryVoter) event.Index {
			confirmedIndex, err := archiver.ConfirmPrefix(t.Context(), 20)
			segmenttest.RequireNoError(t, err)
			return confirmedIndex
		},
	} {
		for fault, damage := range map[string]func(*memoryStore, *memoryVoter, Reference){
			"changed byte": func(store *memoryStore, voter *memoryVoter, object Reference) {
				damageStoredBatch(store, object, voter.log[15])
			},
			"read error": func(store *memoryStore, _ *memoryVoter, object Reference) { makeUnreadable(store, object) },
			"changed byte in the block of the base": func(store *memoryStore, voter *memoryVoter, object Reference) {
				voter.base = voter.log[14].LogPosition()
				damageStoredBatch(store, object, voter.log[15])
			},
			"changed index before the base": func(store *memoryStore, voter *memoryVoter, object Reference) {
				voter.base = voter.log[14].LogPosition()
				stored, _ := store.objects.Load(object.GetKey())
				stored.([]byte)[10]++
			},
		} {
			t.Run(path+"/"+fault, func(t *testing.T) {
				archiver, store, voter, objects := buildBlockArchive(t)
				damage(store, voter, objects[1])
				if removedIndex := remove(t, archiver, voter); removedIndex != 20 {
					t.Errorf("the removal ends at batch %d, expected 20", removedIndex)
				}
				requireIntactArchive(t, store, voter.record.Catalog)
			})
		}
	}
}

func TestOnlyDamageToStoredBatchesStopsTheirRemoval(t *testing.T) {
	archiver, store, voter, objects := buildBlockArchive(t)
	voter.base, voter.removableIndex = voter.log[13].LogPosition(), 16
	damageStoredBatch(store, objects[1], voter.log[10])
	segmenttest.RequireNoError(t, archiver.removeArchivedPrefix(t.Context(), voter.record))

	// Without batch 11, this object cannot be written again.
	voter.removableIndex = 20
	damageStoredBatch(store, objects[1], voter.log[17])
	if err := archiver.removeArchivedPrefix(t.Context(), voter.record); !errors.Is(err, ErrDamaged) || voter.base.Index != 16 {
		t.Errorf("the removal returned %v with the base at batch %d, expected damage and 16", err, voter.base.Index)
	}
}

func TestMissingSegmentsAreRemovedWithoutReadingTheirObjects(t *testing.T) {
	archiver, store, voter, objects := buildBlockArchive(t)
	voter.missingIndex, voter.removableIndex = 10, 20
	store.objects.Delete(objects[0].GetKey())
	store.afterPut = func(key string) { t.Errorf("%s was written", key) }
	if err := archiver.removeArchivedPrefix(t.Context(), voter.record); err != nil || voter.base.Index != 20 {
		t.Errorf("the removal returned %v with the base at batch %d, expected 20", err, voter.base.Index)
	}
}

func TestRangeThatEndsInsideADamagedObjectRepairsIt(t *testing.T) {
	archiver, store, voter, objects := buildBlockArchive(t)
	damageStoredBatch(store, objects[1], voter.log[13])
	readRetained := func(_ context.Context, after, _ event.Index) ([]event.Batch, error) {
		if after < 12 || after >= 15 {
			return nil, errors.New("the batch is not retained")
		}
		return voter.log[after:15], nil
	}
	_, err := archiver.ConfirmRange(t.Context(), 12, 15, readRetained)
	segmenttest.RequireNoError(t, err)
	requireIntactArchive(t, store, voter.record.Catalog)
}

func TestBatchesOfAnotherHistoryRepairNothing(t *testing.T) {
	archiver, store, voter, objects := buildBlockArchive(t)
	damageStoredBatch(store, objects[2], voter.log[25])
	voter.log = segmenttest.ExtendLog(voter.log[:28:28], 2, 2, 0)
	store.afterPut = func(key string) { t.Errorf("%s was written", key) }
	if confirmedIndex, err := archiver.ConfirmPrefix(t.Context(), 30); confirmedIndex != 20 || !errors.Is(err, ErrDamaged) {
		t.Errorf("ConfirmPrefix returned %d and %v, expected 20 and damage", confirmedIndex, err)
	}
}

func TestUnreadableNewestObjectIsWrittenAgainSoThatUploadsContinue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archiver, store, voter, objects := buildRecordedArchive(t, 3)
		makeUnreadable(store, objects[2])
		runSegmentRemovalFor(t, archiver, 2*probeInterval)
		_, err := archiver.newWriter(testClusterID).AddObject(t.Context(), voter.record.Catalog, voter.log[objects[2].End.Index:])
		segmenttest.RequireNoError(t, err)
	})
}

func TestReadErrorIsDamageOnlyIfItRepeatsForOneObject(t *testing.T) {
	for name, test := range map[string]struct {
		err                        error
		failureCount               int32
		failsAllKeys, isRegistered bool
		isDamage, isSuccess        bool
	}{
		"one object":              {err: syscall.EIO, failureCount: 99, isRegistered: true, isDamage: true},
		"one object, no voter":    {err: syscall.EIO, failureCount: 99, isDamage: true},
		"one attempt":             {err: syscall.EIO, failureCount: 1, isRegistered: true, isSuccess: true},
		"all objects":             {err: syscall.EIO, failureCount: 99, isRegistered: true, failsAllKeys: true},
		"one object is forbidden": {err: syscall.EACCES, failureCount: 99, isRegistered: true},
	} {
		_, store, _, objects := buildBlockArchive(t)
		if !test.isRegistered {
			store.objects.Delete(getRegistrationKey(testClusterID, "a"))
		}
		var failureCount atomic.Int32
		store.beforeRead = func(key string) error {
			if (test.failsAllKeys || key == objects[1].GetKey()) && failureCount.Add(1) <= test.failureCount {
				return test.err
			}
			return nil
		}
		err := NewReader(store, time.Minute).probeObject(t.Context(), objects[1])
		if errors.Is(err, ErrDamaged) != test.isDamage || (err == nil) != test.isSuccess {
			t.Errorf("%s: the probe returned %v", name, err)
		}
	}
}

// cachingStore returns the first contents of each object until DropCache.
type cachingStore struct {
	*memoryStore
	device *memoryStore
}

func (c cachingStore) DropCache(key string) error {
	if contents, exists := c.device.objects.LoadAndDelete(key); exists {
		c.objects.Store(key, contents)
	}
	return nil
}

func TestVerificationBypassesTheCache(t *testing.T) {
	_, cache, voter, objects := buildBlockArchive(t)
	_, device, _, _ := buildBlockArchive(t)
	damageStoredBatch(device, objects[1], voter.log[15])
	err := NewReader(cachingStore{memoryStore: cache, device: device}, time.Minute).scanObject(t.Context(), objects[1], pacing{}, func([]event.Batch) {})
	if !errors.Is(err, ErrDamaged) {
		t.Errorf("the scan returned %v, expected damage", err)
	}
}
