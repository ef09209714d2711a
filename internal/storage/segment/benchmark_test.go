package segment

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func openBenchmarkLog(b *testing.B, path string, segmentBytes int64) *Log {
	log, _, err := OpenLog(LogConfig{FS: vfs.OS, Directory: path, SegmentBytes: segmentBytes})
	RequireNoError(b, err)
	b.Cleanup(log.Close)
	return log
}

func BenchmarkAppend(b *testing.B) {
	for name, segmentBytes := range map[string]int64{"default": DefaultSegmentBytes, "always_rolling": 1} {
		b.Run(name, func(b *testing.B) {
			log, data := openBenchmarkLog(b, b.TempDir(), segmentBytes), make([]byte, 64<<10)
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				RequireNoError(b, log.Append([]event.Batch{BuildBatch(log.LogPosition(), 1, 0, data)}))
			}
		})
	}
}

func BenchmarkReadColdBatches(b *testing.B) {
	log, data := openBenchmarkLog(b, b.TempDir(), 16<<20), make([]byte, 256<<10)
	for range 600 {
		RequireNoError(b, log.Append([]event.Batch{BuildBatch(log.LogPosition(), 1, 0, data)}))
	}
	_, err := Verify(vfs.OS, log.path, event.LogPosition{}, 0) // Empties the page cache.
	RequireNoError(b, err)
	var batchCount event.Index
	for b.Loop() {
		batches, err := log.Read(batchCount%300+1, 300, 4<<20)
		RequireNoError(b, err)
		batchCount += event.Index(len(batches))
	}
	b.SetBytes(int64(batchCount) * int64(len(data)) / int64(b.N))
}

// BenchmarkOpen opens as many segments as 4 TiB takes.
func BenchmarkOpen(b *testing.B) {
	files := directory{fileSystem: vfs.OS, path: b.TempDir(), suffix: logSuffix}
	var logPosition event.LogPosition
	for sequence := range uint64(4 << 40 / DefaultSegmentBytes) {
		first := record{batch: BuildBatch(logPosition, 1, logPosition.Index), previous: logPosition, position: headerBytes}
		contents := first.appendTo(appendHeader(nil, testClusterID, 0))
		RequireNoError(b, vfs.WriteFile(vfs.OS, files.getSegmentPath(descriptor{previous: logPosition, sequence: sequence}), contents))
		logPosition = first.batch.LogPosition()
	}
	for b.Loop() {
		openBenchmarkLog(b, files.path, 0)
	}
}
