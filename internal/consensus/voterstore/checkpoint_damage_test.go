package voterstore

import (
	"errors"
	"testing"

	"github.com/quorlog/quorlog/internal/storage/dedup"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestSourceStopsOfferingADamagedRun(t *testing.T) {
	host, store := startIndexedVoter(t, ExtendLog(nil, 3, 60, 50), 40)
	RequireNoError(t, store.RemovePrefix(40))
	index, source := openIndex(t, store), openCheckpoint(t, store)
	defer index.Close()
	const runIndex = 1 // The replicated state is the first file.
	run := source.Files[runIndex]
	RequireNoError(t, host.disk.FlipBit(store.getPath(run.Path), 8*(vfs.BlockBytes+10)))

	_, err := source.ReadChunk(CheckpointPosition{FileIndex: runIndex, Offset: 100}, vfs.BlockBytes-100)
	RequireNoError(t, err)
	_, damage := source.ReadChunk(CheckpointPosition{FileIndex: runIndex, Offset: 100}, vfs.BlockBytes)
	if !errors.Is(damage, dedup.ErrDamaged) {
		t.Fatalf("ReadChunk of the damaged page returned %v, expected ErrDamaged", damage)
	}
	if index.ReportDamagedRun(run.ContentID+1, damage); index.IsMaintenanceDue() {
		t.Fatal("damage to a run that is not part of the index started a rebuild")
	}
	index.ReportDamagedRun(run.ContentID, damage)
	finishMaintenance(t, index)
	if _, err := store.OpenCheckpoint(source.ClusterID); err == nil {
		t.Error("OpenCheckpoint succeeded during the rebuild")
	}
}
