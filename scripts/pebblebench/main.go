// Command pebblebench inserts random UUIDs into one request ID index, and then looks up
// absent ones. Its figures are for one ID.
package main

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/google/uuid"
	"github.com/prometheus/procfs"

	"github.com/quorlog/quorlog/internal/dedup"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/vfs"
)

const (
	batchAppends = 1000
	lookupCount  = 200_000
)

var (
	engine      = flag.String("engine", "dedup", "dedup, pebble (keyed by the ID) or pebble-hash (keyed by 8 bytes of its hash)")
	idCount     = flag.Int("ids", 30_000_000, "number of request IDs")
	memoryBytes = flag.Int64("memory", 48<<20, "memory budget; half holds tables, and half filters or cached blocks")
)

type index interface {
	insertBatch(event.Batch)
	isAbsent(requestID string) bool
	finishMaintenance()
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		log.Panic(err)
	}
}

type dedupIndex struct{ *dedup.Index }

func (x dedupIndex) insertBatch(batch event.Batch) {
	requireSuccess(x.Insert(batch))
	if x.IsMaintenanceDue() {
		x.finishMaintenance()
	}
}

func (x dedupIndex) finishMaintenance() {
	for backlog := 1; backlog > 0; {
		backlog = requireValue(x.Maintain())
	}
}

func (x dedupIndex) isAbsent(requestID string) bool {
	return !requireValue(x.Lookup(requestID, nil)).IsFound
}

type pebbleIndex struct{ *pebble.DB }

func encodeKey(requestID []byte) []byte {
	if *engine == "pebble" {
		return requestID
	}
	return binary.BigEndian.AppendUint64(nil, dedup.SipHash(dedup.Key{}, requestID))
}

func (x pebbleIndex) insertBatch(batch event.Batch) {
	writes := x.NewBatch()
	for stored := range batch.Directory() {
		requireSuccess(writes.Set(encodeKey(stored.RequestID), binary.AppendUvarint(nil, uint64(stored.Offset)), nil))
	}
	requireSuccess(errors.Join(writes.Commit(pebble.NoSync), writes.Close()))
}

func (x pebbleIndex) finishMaintenance() {
	for requireSuccess(x.Flush()); x.Metrics().Compact.NumInProgress > 0; {
		time.Sleep(100 * time.Millisecond)
	}
}

// isAbsent uses an iterator because Get ignores the filters of the last level.
func (x pebbleIndex) isAbsent(requestID string) bool {
	iterator := requireValue(x.NewIter(&pebble.IterOptions{UseL6Filters: true}))
	defer iterator.Close()
	return !iterator.SeekPrefixGE(encodeKey([]byte(requestID)))
}

func openIndex(directory string) index {
	if *engine == "dedup" {
		return dedupIndex{requireValue(dedup.Open(dedup.Config{FS: vfs.OS, Directory: directory, Hash: dedup.SipHash, MemoryBytes: *memoryBytes}))}
	}
	// The log is the write-ahead log. Pebble charges its memory tables to the cache.
	options := &pebble.Options{
		DisableWAL: true, CacheSize: *memoryBytes, MemTableSize: uint64(*memoryBytes / 4), FormatMajorVersion: pebble.FormatNewest,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(6)
	return pebbleIndex{requireValue(pebble.Open(directory, options))}
}

func measurePhase(name string, count int, run func()) {
	self := requireValue(procfs.Self())
	cpuBefore, ioBefore, start := requireValue(self.Stat()).CPUTime(), requireValue(self.IO()), time.Now()
	run()
	cpuAfter, ioAfter, divisor := requireValue(self.Stat()).CPUTime(), requireValue(self.IO()), float64(count)
	fmt.Printf("%s %s: %.2f µs of CPU, %.2f µs elapsed, %.0f B written, %.3f reads\n", *engine, name, (cpuAfter-cpuBefore)*1e6/divisor,
		time.Since(start).Seconds()*1e6/divisor, float64(ioAfter.WChar-ioBefore.WChar)/divisor, float64(ioAfter.SyscR-ioBefore.SyscR)/divisor)
}

func main() {
	flag.Parse()
	uuid.SetRand(rand.NewChaCha8([32]byte{}))
	directory := requireValue(os.MkdirTemp("", "pebblebench-"))
	defer os.RemoveAll(directory)
	opened := openIndex(directory)
	measurePhase("insert", *idCount, func() {
		appends := make([]event.Append, batchAppends)
		for tip := (event.Tip{}); int(tip.EndOffset) < *idCount; {
			for i := range appends {
				appends[i] = event.Append{RequestID: uuid.NewString(), EventCount: 1}
			}
			batch := event.BuildBatch(tip, 1, 0, 0, appends)
			opened.insertBatch(batch)
			tip = batch.Tip()
		}
		opened.finishMaintenance()
	})
	for _, name := range []string{"warm-up", "lookup"} {
		measurePhase(name, lookupCount, func() {
			for range lookupCount {
				if !opened.isAbsent(uuid.NewString()) {
					log.Panic("a new request ID was found")
				}
			}
		})
	}
	var diskBytes int64
	requireSuccess(filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			diskBytes += info.Size()
		}
		return err
	}))
	fmt.Printf("%s disk: %.1f B\n", *engine, float64(diskBytes)/float64(*idCount))
}
