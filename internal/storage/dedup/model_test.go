package dedup

import (
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"
)

// Crashes and a full disk cause neither a wrong answer nor a rebuild.
func TestIndexMatchesMapModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, Config{
			Hash:            newWeakHash(rapid.SampledFrom([]int{5, 10, 64}).Draw(t, "hashBits")),
			MemoryBytes:     rapid.SampledFrom([]int64{1, 10 << 10, 64 << 10, 1 << 20}).Draw(t, "memoryBytes"),
			MaxTableEntries: rapid.SampledFrom([]int{0, 1, 7, 100}).Draw(t, "maxTableEntries"),
			ThreadCount:     rapid.SampledFrom([]int{1, 4}).Draw(t, "threadCount"),
		})
		defer func() { f.index.Close() }()
		t.Repeat(map[string]func(*rapid.T){
			"insert": func(t *rapid.T) {
				f.log.appendBatches(rapid.IntRange(1, 8).Draw(t, "batchCount"), rapid.IntRange(0, 20).Draw(t, "appendCount"))
				f.insertBatches()
			},
			"maintain": func(t *rapid.T) {
				for range rapid.IntRange(1, 20).Draw(t, "stepCount") {
					_, err := f.runMaintenanceStep()
					requireNoError(t, err)
				}
			},
			"maintainOnFullDisk": func(*rapid.T) {
				f.disk.SetCapacity(0)
				_, _ = f.runMaintenanceStep()
				f.disk.SetCapacity(-1)
			},
			"restart": func(t *rapid.T) {
				if f.disk = f.disk.Clone(); rapid.Bool().Draw(t, "losesPower") {
					f.disk.Crash(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)))
				}
				f.reopenIndex()
			},
			"": func(t *rapid.T) {
				f.verifyID(f.log.formatID(rapid.IntRange(0, len(f.log.originals)).Draw(t, "idNumber")))
			},
		})
		f.requireCompleteIndex(0)
	})
}
