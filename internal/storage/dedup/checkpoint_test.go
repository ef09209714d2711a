package dedup

import "testing"

func TestCheckpointAdvancesOverBatchesWithoutRequestIDs(t *testing.T) {
	f := newFixture(t, Config{})
	expectCheckpointLag := func(expectedBatches int) {
		t.Helper()
		f.finishMaintenance()
		checkpoint, err := ReadCheckpoint(f.disk, f.index.directory.path)
		if requireNoError(t, err); int(f.log.logPosition.Index-checkpoint.LogPosition.Index) != expectedBatches {
			t.Fatalf("the checkpoint covers %d of %d batches, expected a lag of %d", checkpoint.LogPosition.Index, f.log.logPosition.Index, expectedBatches)
		}
		f.reopenIndex()
		f.requireCompleteIndex(0)
	}
	for _, appendsPerBatch := range []int{5, 0} {
		f.log.appendBatches(3, appendsPerBatch)
		f.indexWholeLog()
		f.index.SealTable()
		expectCheckpointLag(0)
	}

	// Request IDs that arrive before Maintain runs are only in memory, and must stay uncovered.
	f.index.SealTable()
	f.log.appendBatches(2, 5)
	f.insertBatches()
	expectCheckpointLag(2)
}
