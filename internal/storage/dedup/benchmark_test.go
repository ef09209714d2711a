package dedup

import (
	"encoding/binary"
	"encoding/hex"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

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
			appends[i], _ = event.NewAppend(generateRequestID(), "", event.Event{}) // The ID is valid.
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

// BenchmarkSustainedInserts inserts as fast as Maintain allows on another goroutine, and includes the merges that are left.
func BenchmarkSustainedInserts(b *testing.B) {
	// Each batch has the same IDs, so the hash makes them differ.
	hash := func(key Key, requestID []byte) uint64 { return SipHash(key, requestID) ^ rand.Uint64() }
	draft := event.UnencodedBatch{Term: 1}
	for range 1000 {
		request, err := event.NewAppend(uuid.NewString(), "", event.Event{})
		requireNoError(b, err)
		draft.Appends = append(draft.Appends, request)
	}
	encoded := draft.Encode(event.CodecNone)
	for _, threadCount := range []int{1, 4} {
		b.Run(fmt.Sprint(threadCount, "-threads"), func(b *testing.B) {
			index, err := Open(Config{FS: vfs.OS, Directory: b.TempDir(), Hash: hash, MemoryBytes: *benchmarkMemoryBytes, ThreadCount: threadCount})
			requireNoError(b, err)
			defer index.Close()
			var isInserted atomic.Bool
			go func() {
				defer isInserted.Store(true)
				for range *benchmarkIDCount / len(draft.Appends) {
					for batch := encoded.AttachTo(index.LogPosition()); index.Insert(batch) != nil; {
						time.Sleep(time.Millisecond)
					}
				}
			}()
			var maxRunCount int
			for backlog := 1; backlog > 0 || !isInserted.Load(); maxRunCount = max(maxRunCount, int(countRunsPerLookup(index.runs))) {
				if backlog, err = index.Maintain(); backlog == 0 {
					time.Sleep(time.Millisecond)
				}
				requireNoError(b, err)
			}
			b.ReportMetric(float64(*benchmarkIDCount)/b.Elapsed().Seconds(), "ids/s")
			b.ReportMetric(float64(maxRunCount), "max-runs")
		})
	}
}
