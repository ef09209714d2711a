package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/segment"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

var testClusterID = event.ClusterID{1}

// memoryStore is an objectstore.Store that counts reads.
type memoryStore struct {
	objects   sync.Map
	readCount atomic.Int64
	isHung    atomic.Bool
	readDelay time.Duration
	// afterPut, unless nil, runs after each write.
	afterPut func(key string)
	// beforeRead, unless nil, may fail each read.
	beforeRead func(key string) error
}

func (*memoryStore) String() string { return "memory" }

func (m *memoryStore) PutObject(_ context.Context, key string, contents objectstore.Contents) error {
	stored, err := io.ReadAll(contents.NewReader())
	if m.objects.Store(key, stored); m.afterPut != nil {
		m.afterPut(key)
	}
	return err
}

func (m *memoryStore) OpenRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if m.readCount.Add(1); m.isHung.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(m.readDelay)
	if m.beforeRead != nil {
		if err := m.beforeRead(key); err != nil {
			return nil, err
		}
	}
	stored, exists := m.objects.Load(key)
	if !exists {
		return nil, objectstore.ErrMissing
	}
	return io.NopCloser(io.NewSectionReader(bytes.NewReader(stored.([]byte)), offset, length)), nil
}

func (*memoryStore) DropCache(string) error { return nil }

func (m *memoryStore) ListKeys(_ context.Context, directory string, visit func(string)) error {
	for key := range m.objects.Range {
		if strings.HasPrefix(key.(string), directory) {
			visit(key.(string))
		}
	}
	return nil
}

func (m *memoryStore) ListDirectories(context.Context) (names []string, _ error) {
	for key := range m.objects.Range {
		if name, _, isDirectory := strings.Cut(key.(string), "/"); isDirectory && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names, nil
}

func (m *memoryStore) DeleteObject(_ context.Context, key string) error {
	m.objects.Delete(key)
	return nil
}

// buildArchive stores log in objects of batchCount batches.
func buildArchive(t testing.TB, log []event.Batch, batchCount int) (store *memoryStore, catalog Catalog, objects []Reference) {
	store = &memoryStore{}
	for batches := range slices.Chunk(log, batchCount) {
		index, contents := buildObject(catalog, batches)
		catalog = index.extendCatalog(testClusterID)
		objects = append(objects, catalog.GetLast())
		segmenttest.RequireNoError(t, store.PutObject(t.Context(), catalog.GetLast().GetKey(), contents))
	}
	return store, catalog, objects
}

func getDamage(object ScannedObject) error { return object.Damage }

func findHistories(t *testing.T, store *memoryStore) Histories {
	reader := NewReader(store, time.Minute)
	listings, err := reader.ListClusters(t.Context(), testClusterID)
	segmenttest.RequireNoError(t, err)
	histories, err := reader.FindHistories(t.Context(), listings[testClusterID])
	segmenttest.RequireNoError(t, err)
	return histories
}

func readIndex(t *testing.T, reader *Reader, catalog Catalog, index int) error {
	_, err := reader.ReadBatches(t.Context(), catalog, feedplan.NewQuery(feedplan.AtIndex(event.Index(index)), 1))
	return err
}

func TestReadsEqualAScanOfTheLog(t *testing.T) {
	log, random := segmenttest.ExtendLog(nil, 1, 3000, 0), segmenttest.NewRandom(1)
	for _, batchCount := range []int{1, 7, 1000} {
		store, catalog, _ := buildArchive(t, log, batchCount)
		for range 500 {
			logPosition := log[random.IntN(len(log)-10)].LogPosition()
			start := []feedplan.Position{feedplan.AtIndex(logPosition.Index), feedplan.AtOffset(logPosition.EndOffset), feedplan.AtTimestamp(logPosition.Timestamp - 1)}[random.IntN(3)]
			query := feedplan.NewQuery(start, 1<<random.IntN(19))
			expected := query.TrimBatches(log[slices.IndexFunc(log, func(batch event.Batch) bool { return start.IsReachedBy(batch.LogPosition()) }):])
			store.readCount.Store(0)
			actual, err := NewReader(store, time.Minute).ReadBatches(t.Context(), catalog, query)
			if err != nil || len(actual) == 0 || len(actual) > len(expected) || !segmenttest.AreEqual(actual, expected[:len(actual)]) || store.readCount.Load() > 4 {
				t.Fatalf("%s returned %d batches and %v after %d reads", start, len(actual), err, store.readCount.Load())
			}
		}
		reader := NewReader(store, time.Minute)
		listed := findHistories(t, store).Catalogs[0]
		var scanned []event.Batch
		segmenttest.RequireNoError(t, reader.ScanObjects(t.Context(), listed, func(object ScannedObject) error {
			scanned = append(scanned, object.Batches...)
			return object.Damage
		}))
		if !reflect.DeepEqual(listed, catalog) || !segmenttest.AreEqual(scanned, log) {
			t.Fatalf("the listed catalog ends with %+v and has %d batches", listed.GetLast(), len(scanned))
		}
	}
}

func TestRecordOfAYearIsSmall(t *testing.T) {
	var record Record
	const objectCount = 48e12 / maxObjectBytes
	// Objects that the final catalog has dropped again are skipped.
	for number := uint64(4096); float64(number) < objectCount; number++ {
		if number%256 == 0 || float64(number) > objectCount-512 {
			end := event.LogPosition{Index: event.Index(number) << 14, EndOffset: event.Offset(number) << 17, Term: 1000, Timestamp: math.MaxInt64}
			record.Catalog = record.addObject(Reference{Number: number, End: end, IndexBytes: maxIndexBytes}, maxObjectBytes)
		}
	}
	if size := len(record.Encode()); size > 5000 {
		t.Errorf("the record has %d bytes", size)
	}
}

func TestMissingObjectsHideNoOthers(t *testing.T) {
	store, catalog, objects := buildArchive(t, segmenttest.ExtendLog(nil, 1, 600, 0), 1)
	missing := []int{1, 16, 240, 256, 257, 512, 592, 600}
	for _, number := range missing {
		store.objects.Delete(objects[number-1].GetKey())
	}
	reader := NewReader(store, time.Minute)
	for number := 1; number <= len(objects); number++ {
		if err := readIndex(t, reader, catalog, number); slices.Contains(missing, number) != (err != nil) || err != nil && !errors.Is(err, ErrDamaged) {
			t.Errorf("batch %d returned %v", number, err)
		}
	}
}

func TestEveryChangedByteIsDetected(t *testing.T) {
	store, catalog, objects := buildArchive(t, segmenttest.ExtendLog(nil, 1, 4, 0), 2)
	stored, _ := store.objects.Load(objects[1].GetKey())
	for position := range stored.([]byte) {
		stored.([]byte)[position]++
		reader := NewReader(store, time.Minute)
		if !errors.Is(readIndex(t, reader, catalog, 3), ErrDamaged) || !errors.Is(reader.scanObject(t.Context(), objects[1], pacing{}, func([]event.Batch) {}), ErrDamaged) {
			t.Fatalf("a change of byte %d was not detected", position)
		}
		stored.([]byte)[position]--
	}
}

func TestHungStoreDelaysOneReadAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, catalog, _ := buildArchive(t, segmenttest.ExtendLog(nil, 1, 3, 0), 1)
		store.isHung.Store(true)
		reader := NewReader(store, time.Second)
		if err := readIndex(t, reader, catalog, 1); err == nil || errors.Is(err, ErrDamaged) {
			t.Fatalf("the first read returned %v, expected an outage", err)
		}
		probed := make(chan error)
		go func() { probed <- readIndex(t, reader, catalog, 2) }()
		synctest.Wait()
		if start := time.Now(); readIndex(t, reader, catalog, 3) == nil || time.Since(start) > 0 {
			t.Error("a read beside the probe did not fail at once")
		}
		if <-probed == nil {
			t.Error("the probe of a hung store succeeded")
		}
		store.isHung.Store(false)
		segmenttest.RequireNoError(t, readIndex(t, reader, catalog, 3))
	})
}

func TestAddObjectFailsUnlessTheClustersStoreHasTheObject(t *testing.T) {
	log := segmenttest.ExtendLog(nil, 1, 4, 0)
	for name, damage := range map[string]func(store *memoryStore, previousKey, key string){
		"dropped write": func(store *memoryStore, _, key string) { store.objects.Delete(key) },
		"truncated write": func(store *memoryStore, _, key string) {
			stored, _ := store.objects.Load(key)
			store.objects.Store(key, stored.([]byte)[:200])
		},
		"truncated predecessor": func(store *memoryStore, previousKey, _ string) {
			stored, _ := store.objects.Load(previousKey)
			store.objects.Store(previousKey, stored.([]byte)[:len(stored.([]byte))-1])
		},
		"unmounted in write": func(store *memoryStore, previousKey, _ string) { store.objects.Delete(previousKey) },
	} {
		store, catalog, objects := buildArchive(t, log[:2], 2)
		store.afterPut = func(key string) { damage(store, objects[0].GetKey(), key) }
		if _, err := (Writer{Reader: NewReader(store, time.Minute)}).AddObject(t.Context(), catalog, log[2:]); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: AddObject returned %v", name, err)
		}
	}
}

func TestAddObjectWaitsForThreeReadsInSequence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := segmenttest.ExtendLog(nil, 1, 4, 0)
		store, catalog, _ := buildArchive(t, log[:2], 2)
		store.readDelay = time.Second
		startTime := time.Now()
		_, err := Writer{Reader: NewReader(store, time.Minute)}.AddObject(t.Context(), catalog, log[2:])
		if readCount := int(time.Since(startTime) / store.readDelay); err != nil || readCount != 3 {
			t.Errorf("AddObject returned %v after %d reads in sequence, expected 3", err, readCount)
		}
	})
}

func TestLeaderIsTheLastUploader(t *testing.T) {
	for _, test := range []struct{ lastUploader, leader, expected string }{{"", "", "abc"}, {"", "a", "bca"}, {"c", "a", "cba"}, {"b", "b", "acb"}, {"x", "c", "abc"}} {
		for expected, name := range strings.Split(test.expected, "") {
			if rank := rankUploader(name, []string{"a", "b", "c"}, test.lastUploader, test.leader); rank != expected {
				t.Errorf("%+v: %s has rank %d", test, name, rank)
			}
		}
	}
}

// newTestWindow has ten segments of one byte, each with 10 batches and 100 events.
func newTestWindow(freeBytes int64) Window {
	window := Window{SegmentBytes: 1, MaxBytes: 8, FreeBytes: freeBytes}
	for index := range 10 {
		window.SegmentBases = append(window.SegmentBases, event.LogPosition{Index: event.Index(10 * index), EndOffset: event.Offset(100 * index)})
	}
	return window
}

func TestRemovalIsOverdueOnceItWouldDoubleTheFreeSpace(t *testing.T) {
	for _, test := range []struct {
		freeBytes int64
		limit     event.Index
		expected  bool
	}{{99, 99, false}, {4, 99, false}, {3, 99, true}, {3, 29, false}, {0, 9, false}} {
		if actual := newTestWindow(test.freeBytes).IsRemovalOverdue(test.limit); actual != test.expected {
			t.Errorf("%+v: IsRemovalOverdue is %t", test, actual)
		}
	}
}

func TestWindowLeavesMinFreeBytes(t *testing.T) {
	for minFreeBytes, expected := range map[int64]event.Index{0: 40, 8: 70, 99: 90} {
		window := newTestWindow(0)
		if window.MinFreeBytes = minFreeBytes; window.SelectPrefix(99) != expected {
			t.Errorf("with MinFreeBytes %d, the prefix ends at %d, expected %d", minFreeBytes, window.SelectPrefix(99), expected)
		}
	}
}

func TestRemovedBytesAreEstimatedFromTheStoredEvents(t *testing.T) {
	window := newTestWindow(0)
	window.SegmentBases, window.SegmentBytes = window.SegmentBases[5:], 400
	for from, expected := range map[event.Offset]int64{0: 2000, 450: 200, 500: 0, 700: 0} {
		if actual := window.EstimateRemovedBytes(from, 1000); actual != expected {
			t.Errorf("the estimate from offset %d is %d bytes, expected %d", from, actual, expected)
		}
	}
}

func TestWindowSelectsWholeSegments(t *testing.T) {
	for name, test := range map[string]struct {
		freeBytes       int64
		limit, expected event.Index
		damage          []segment.Range
	}{
		"window":         {freeBytes: 99, limit: 99, expected: 10},
		"not archived":   {freeBytes: 0, limit: 29, expected: 20},
		"full disk":      {freeBytes: 0, limit: 99, expected: 40},
		"missing prefix": {freeBytes: 99, limit: 99, expected: 30, damage: []segment.Range{{First: 1, Last: 30}}},
	} {
		window := newTestWindow(test.freeBytes)
		window.Damage = test.damage
		if actual := window.SelectPrefix(test.limit); actual != test.expected {
			t.Errorf("%s: selected %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestMissingPrefixHasOnlySegmentsWithoutAnIntactBatch(t *testing.T) {
	for damage, expected := range map[segment.Range]event.Index{{First: 1, Last: 35}: 30, {First: 1, Last: 9}: 0, {First: 2, Last: 35}: 0} {
		window := newTestWindow(0)
		window.Damage = []segment.Range{damage}
		if actual := window.FindMissingPrefix(); actual != expected {
			t.Errorf("with the damage %v, the missing prefix ends at %d, expected %d", damage, actual, expected)
		}
	}
}

func FuzzDecodeObjectIndex(f *testing.F) {
	log := segmenttest.ExtendLog(nil, 1, 4, 0)
	_, catalog, _ := buildArchive(f, log[:2], 1)
	index, _ := buildObject(catalog, log[2:])
	seed, _ := vfs.DecodeChecksummed(index.encode())
	f.Add(seed)
	f.Fuzz(func(t *testing.T, payload []byte) {
		encoded := vfs.EncodeChecksummed(payload)
		if decoded, err := decodeObjectIndex(encoded); err == nil && !bytes.Equal(decoded.encode(), encoded) {
			t.Fatalf("%x decodes as %+v", payload, decoded)
		}
	})
}

func FuzzDecodeRecord(f *testing.F) {
	_, catalog, _ := buildArchive(f, segmenttest.ExtendLog(nil, 1, 2, 0), 1)
	f.Add(Record{Catalog: catalog, Uploader: "a"}.Encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		if decoded, err := DecodeRecord([]service.StateEntry{{Value: value}}); err == nil && !bytes.Equal(decoded.Encode(), value) {
			t.Fatalf("%x decodes as %+v", value, decoded)
		}
	})
}
