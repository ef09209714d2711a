package dedup

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestShardsAreSplitAndMergedThroughCrashesAndErrors(t *testing.T) {
	// The weak hash leaves half of the shards empty.
	for _, hash := range []HashFunction{SipHash, func(key Key, requestID []byte) uint64 { return SipHash(key, requestID) | 1<<60 }} {
		f, random := newFixture(t, Config{Hash: hash, MaxTableEntries: 1}), rand.New(rand.NewPCG(1, 0))
		f.log.appendBatches(20, 64)
		var images []*vfs.Memory
		f.disk.SetFaultHook(func(operation vfs.Operation, _ string) error {
			if random.IntN(1500) == 0 {
				images = append(images, f.disk.Clone())
			}
			if operation == vfs.OperationWrite && random.IntN(300) == 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		for backlog := 1; !f.insertBatches() || backlog > 0; {
			backlog, _ = f.runMaintenanceStep()
			if len(f.index.maintenance.jobs) > 2 {
				t.Fatalf("%d jobs hold disk space at once", len(f.index.maintenance.jobs))
			}
			if backlog == 0 && len(f.log.batches) < 80 {
				f.log.appendBatches(20, 64)
				backlog = 1
			}
		}
		f.disk.SetFaultHook(nil)
		f.requireCompleteIndex(0)
		sharded := slices.DeleteFunc(slices.Clone(f.index.runs), func(current *run) bool { return current.shard == allHashes })
		if len(sharded) != shardCount || len(f.listPaths()) != len(f.index.runs)+1 {
			t.Fatalf("%d of %d runs are shards, in %d files; expected one run for each shard", len(sharded), len(f.index.runs), len(f.listPaths()))
		}
		for _, image := range images {
			image.Crash(random)
			f.openImage(t, image).requireCompleteIndex(0)
		}
	}
}
