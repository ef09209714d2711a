package dedup

import (
	"encoding/binary"
	"encoding/hex"
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

var (
	benchmarkIDCount     = flag.Int("dedup.ids", 4_000_000, "number of request IDs that BenchmarkIndex inserts")
	benchmarkMemoryBytes = flag.Int64("dedup.memory", DefaultMemoryBytes, "Config.MemoryBytes of BenchmarkIndex")
)

// generateRequestID returns a random ID of a UUID's length.
func generateRequestID() string {
	var raw [18]byte
	binary.LittleEndian.PutUint64(raw[:], rand.Uint64())
	binary.LittleEndian.PutUint64(raw[8:], rand.Uint64())
	return hex.EncodeToString(raw[:])
}

// fillIndex returns the time spent in Insert and in Maintain.
func fillIndex(b *testing.B, f *fixture) (insertTime, maintainTime time.Duration) {
	appends := make([]event.Append, 1000)
	for range *benchmarkIDCount / len(appends) {
		for i := range appends {
			appends[i] = event.Append{RequestID: generateRequestID(), EventCount: 1}
		}
		batch := event.BuildBatch(f.index.LogPosition(), 1, 0, 0, appends)
		start := time.Now()
		requireNoError(b, f.index.Insert(batch))
		insertTime += time.Since(start)
		if start := time.Now(); f.index.IsMaintenanceDue() {
			f.finishMaintenance()
			maintainTime += time.Since(start)
		}
	}
	return insertTime, maintainTime
}

// BenchmarkIndex builds one index on the disk, and then times lookups of absent IDs and Open.
func BenchmarkIndex(b *testing.B) {
	config := Config{FS: vfs.OS, Directory: b.TempDir(), Hash: SipHash, MemoryBytes: *benchmarkMemoryBytes}
	index, err := Open(config)
	requireNoError(b, err)
	defer index.Close()
	insertTime, maintainTime := fillIndex(b, &fixture{t: b, index: index})
	requestIDs := make([]string, 1<<20)
	candidateCount := 0
	for i := range requestIDs {
		requestIDs[i] = generateRequestID()
		candidateCount += len(index.startSearch(requestIDs[i], nil).candidateRuns)
	}
	b.Run("Build", func(b *testing.B) {
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(float64(insertTime)/float64(*benchmarkIDCount), "insert-ns/id")
		b.ReportMetric(float64(maintainTime)/float64(*benchmarkIDCount), "maintain-ns/id")
		b.ReportMetric(float64(len(index.runs)), "runs")
	})
	b.Run("Probe", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			index.Probe(requestIDs[i%len(requestIDs)])
		}
	})
	b.Run("ProbeAll", func(b *testing.B) {
		absentBefore := make([]event.Offset, 256)
		for i := 0; b.Loop(); i += len(absentBefore) {
			block := requestIDs[i%len(requestIDs):]
			index.ProbeAll(len(absentBefore), func(j int) string { return block[j] }, func(j int, offset event.Offset) { absentBefore[j] = offset })
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(absentBefore)), "ns/id")
	})
	b.Run("Lookup", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			if _, err := index.Lookup(requestIDs[i%len(requestIDs)], nil); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(candidateCount)/float64(len(requestIDs)), "runs-read/op")
	})
	b.Run("OpenAndLoadFilters", func(b *testing.B) {
		for b.Loop() {
			reopened, err := Open(config)
			requireNoError(b, err)
			(&fixture{t: b, index: reopened}).finishMaintenance()
			reopened.Close()
		}
	})
}
