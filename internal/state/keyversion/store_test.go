package keyversion

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireVersions(t *testing.T, store *Store, expected map[string]service.KeyVersion) {
	t.Helper()
	var prober Prober
	defer prober.Close()
	for key, newest := range expected {
		actual := store.FindInMemory(key)
		if actual.Version == 0 {
			var err error
			actual, err = prober.Find(t.Context(), store.ListRuns(), key)
			requireNoError(t, err)
		}
		if actual != newest {
			t.Fatalf("key %.20q has %+v, expected %+v", key, actual, newest)
		}
	}
}

func encodeStore(store *Store) []byte {
	var encoder wire.Encoder
	store.Encode(&encoder)
	return encoder.Buffer
}

func TestStoreEqualsAMapThroughFlushesMergesAndCopies(t *testing.T) {
	const tableBytes = 64 << 10
	store, expected, random := &Store{}, map[string]service.KeyVersion{"absent": {}}, rand.New(rand.NewPCG(1, 2))
	directory := Directory{FS: vfs.OS, Path: t.TempDir()}
	for offset := range event.Offset(20_000) {
		number := random.IntN(8000)
		key := JoinKey("payments", fmt.Sprint(number, strings.Repeat("k", number%500)))
		expected[key] = service.KeyVersion{Version: expected[key].Version + 1, Offset: offset}
		if store.Set(key, expected[key], tableBytes); offset%500 == 0 {
			requireNoError(t, store.MoveTo(t.Context(), directory))
			if store.CountMemoryBytes() >= tableBytes || len(store.ListRuns()) > 8 {
				t.Fatalf("%d bytes are in memory and %d runs on the disk, expected less than a table, and at most 8", store.CountMemoryBytes(), len(store.ListRuns()))
			}
		}
	}
	requireNoError(t, directory.RemoveRuns(func(id uint64) bool { return HasID(store.ListRuns(), id) }))
	requireVersions(t, store, expected)
	decoder := wire.NewDecoder(encodeStore(store))
	copied := DecodeStore(decoder)
	copied.SetSource(directory)
	requireNoError(t, errors.Join(decoder.Finish(), copied.CopyRuns(t.Context(), Directory{FS: vfs.OS, Path: t.TempDir()}), os.RemoveAll(directory.Path)))
	requireVersions(t, &copied, expected)
}

func TestKeysOfOneBucketAreFound(t *testing.T) {
	store, expected := &Store{}, map[string]service.KeyVersion{}
	for number := 0; len(expected) < 2000; number++ {
		if key := fmt.Sprintf("%0200d", number); hashKey([]byte(key)) < 1<<59 || number%500 == 0 {
			if expected[key] = (service.KeyVersion{Version: uint64(len(expected) % 2)}); expected[key].Version > 0 {
				store.Set(key, expected[key], 1<<20)
			}
		}
	}
	store.EndTable()
	requireNoError(t, store.MoveTo(t.Context(), Directory{FS: vfs.OS, Path: t.TempDir()}))
	requireVersions(t, store, expected)
}

func TestDamageIsAnErrorAndNoAbsence(t *testing.T) {
	for name, damage := range map[string]func(path string, contents []byte) error{
		"missing":   func(path string, _ []byte) error { return os.Remove(path) },
		"truncated": func(path string, contents []byte) error { return os.WriteFile(path, contents[:100], 0o600) },
		"zeroed": func(path string, contents []byte) error {
			return os.WriteFile(path, make([]byte, len(contents)), 0o600)
		},
	} {
		store, directory := &Store{}, Directory{FS: vfs.OS, Path: t.TempDir()}
		store.Set("key", service.KeyVersion{Version: 1}, 1)
		requireNoError(t, store.MoveTo(t.Context(), directory))
		path := directory.GetRunPath(store.ListRuns()[0].ID)
		contents, err := os.ReadFile(path)
		requireNoError(t, errors.Join(err, damage(path, contents)))
		_, findError := new(Prober).Find(t.Context(), store.ListRuns(), "key")
		if copyError := store.CopyRuns(t.Context(), Directory{FS: vfs.OS, Path: t.TempDir()}); !errors.Is(findError, ErrDamaged) || !errors.Is(copyError, ErrDamaged) {
			t.Errorf("a %s run gives %v in a lookup and %v in a copy, expected ErrDamaged", name, findError, copyError)
		}
	}
}

func FuzzDecodeStore(f *testing.F) {
	store := &Store{runs: []Run{{ID: 1, bucketCount: 1, pageCount: 1, recordBytes: 20}}}
	store.Set("key", service.KeyVersion{Version: 2}, 100)
	f.Add(encodeStore(store))
	f.Fuzz(func(_ *testing.T, encoded []byte) {
		decoded := DecodeStore(wire.NewDecoder(encoded))
		decoded.Set("key", service.KeyVersion{Version: 3}, 100)
	})
}

// BenchmarkFindAmong10MillionKeys also reports the cost of writing them.
func BenchmarkFindAmong10MillionKeys(b *testing.B) {
	const keyCount = 10_000_000
	store, directory := &Store{}, Directory{FS: vfs.OS, Path: b.TempDir()}
	formatKey := func(number int) string { return JoinKey("payments", fmt.Sprintf("%036d", number)) }
	for number := range keyCount {
		if store.Set(formatKey(number), service.KeyVersion{Version: 1}, 8<<20); store.fullCount > 0 {
			requireNoError(b, errors.Join(store.MoveTo(b.Context(), directory), directory.RemoveRuns(func(id uint64) bool { return HasID(store.runs, id) })))
		}
	}
	writeDuration, diskBytes := b.Elapsed(), int64(0)
	for _, run := range store.runs {
		diskBytes += run.CountBytes()
	}
	var prober Prober
	defer prober.Close()
	for b.Loop() {
		_, err := prober.Find(b.Context(), store.runs, formatKey(rand.IntN(2*keyCount)))
		requireNoError(b, err)
	}
	b.ReportMetric(float64(len(store.runs)), "runs")
	b.ReportMetric(float64(diskBytes)/keyCount, "disk-bytes/key")
	b.ReportMetric(float64(writeDuration)/keyCount, "write-ns/key")
}
