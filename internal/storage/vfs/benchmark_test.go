package vfs

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// These benchmarks measure the disk itself, for the roofline. Run them with -benchtime 1x.
const (
	benchmarkDuration  = 2 * time.Second
	benchmarkFileBytes = 64 << 20
)

func requireSuccess(b *testing.B, err error) {
	if err != nil {
		b.Error(err)
	}
}

func newRandomBlock(byteCount int) []byte {
	block := NewAlignedBuffer(byteCount)
	_, _ = cryptorand.Read(block) // It never fails.
	return block
}

// measureOperations calls one operation in a loop for each worker.
func measureOperations(b *testing.B, workerCount, operationBytes int, newOperation func(worker int) func()) {
	var group sync.WaitGroup
	latencies, start := make([][]time.Duration, workerCount), time.Now()
	for worker := range workerCount {
		group.Go(func() {
			for operation := newOperation(worker); time.Since(start) < benchmarkDuration && !b.Failed(); {
				operationStart := time.Now()
				operation()
				latencies[worker] = append(latencies[worker], time.Since(operationStart))
			}
		})
	}
	group.Wait()
	sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	rate := float64(len(sorted)) / time.Since(start).Seconds()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(rate, "op/s")
	b.ReportMetric(rate*float64(operationBytes)/1e6, "MB/s")
	for name, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "p99.9-ms": 0.999} {
		b.ReportMetric(sorted[int(quantile*float64(len(sorted)))].Seconds()*1000, name)
	}
}

// BenchmarkDiskWrite imitates five voters on one disk. In mode overwrite each reuses one file.
func BenchmarkDiskWrite(b *testing.B) {
	modes := []struct {
		name  string
		flags int
	}{{"buffered", 0}, {"direct", unix.O_DIRECT}, {"dsync", unix.O_DIRECT | unix.O_DSYNC}, {"overwrite", unix.O_DIRECT}}
	for _, blockBytes := range []int{32 << 10, 256 << 10, 1 << 20} {
		for _, mode := range modes {
			b.Run(fmt.Sprintf("%dKiB/%s", blockBytes>>10, mode.name), func(b *testing.B) {
				directory, block := b.TempDir(), newRandomBlock(blockBytes)
				measureOperations(b, 5, blockBytes, func(worker int) func() {
					var file File
					var writtenBytes int64
					return func() {
						var err error
						if file == nil || writtenBytes%benchmarkFileBytes == 0 && mode.name != "overwrite" {
							if file, err = openOSFile(filepath.Join(directory, fmt.Sprint(worker, "-", writtenBytes)), os.O_RDWR|os.O_CREATE|mode.flags); err != nil {
								b.Error(err)
								return
							}
							opened := file
							b.Cleanup(func() { opened.Close() })
							requireSuccess(b, file.Allocate(benchmarkFileBytes))
						}
						if _, err = file.WriteAt(block, writtenBytes%benchmarkFileBytes); err == nil && mode.flags&unix.O_DSYNC == 0 {
							err = file.Sync()
						}
						requireSuccess(b, err)
						if writtenBytes += int64(blockBytes); mode.name == "overwrite" {
							writtenBytes %= 64 * int64(blockBytes)
						}
					}
				})
			})
		}
	}
}

// BenchmarkDiskRandomRead bypasses the page cache.
func BenchmarkDiskRandomRead(b *testing.B) {
	const blockCount = 1 << 18
	file, err := openOSFile(filepath.Join(b.TempDir(), "data"), os.O_RDWR|os.O_CREATE|unix.O_DIRECT)
	if err != nil {
		b.Fatal(err)
	}
	defer file.Close()
	for position, chunk := 0, newRandomBlock(4<<20); position < blockCount*BlockBytes; position += len(chunk) {
		_, err := file.WriteAt(chunk, int64(position))
		requireSuccess(b, err)
	}
	for _, workerCount := range []int{1, 8, 32, 256} {
		b.Run(fmt.Sprint(workerCount), func(b *testing.B) {
			measureOperations(b, workerCount, BlockBytes, func(int) func() {
				block := NewAlignedBuffer(BlockBytes)
				return func() {
					_, err := file.ReadAt(block, rand.Int64N(blockCount)*BlockBytes)
					requireSuccess(b, err)
				}
			})
		})
	}
}
