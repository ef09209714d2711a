package voterstore

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestRetainedSegmentsAreRemovedOneAtATimeAfterTheirConfirmation(t *testing.T) {
	directory, log := filepath.Join(t.TempDir(), "a"), segmenttest.ExtendLog(nil, 1, 60, 0)
	store, _, err := Open(Config{
		FS: vfs.OS, RuntimeFS: vfs.NewMemory(), DataDirectory: directory, RuntimeDirectory: "/run", BootID: "boot", Name: "a", VoterNames: []string{"a"}, SegmentBytes: 1000,
	})
	segmenttest.RequireNoError(t, err)
	defer store.Close()
	segmenttest.RequireNoError(t, store.Apply([]raft.DiskWrite{{State: &raft.HardState{ClusterID: event.ClusterID{1}, Term: 1, IsEstablished: true}, Batches: log}}))
	segmenttest.RequireNoError(t, RetainSegments(directory, 0, 50))
	retained := ListRetainedSegments(directory)[0]

	var confirmedIndex event.Index
	failure := errors.New("the archive lacks the batch")
	removeThrough := func(archivedIndex event.Index) error {
		return retained.RemoveSegments(func(after, through event.Index) error {
			batches, err := retained.ReadBatches(t.Context(), after, 60)
			if after != confirmedIndex || err != nil || !segmenttest.AreEqual(batches, log[after:50]) {
				t.Fatalf("the range starts after batch %d, expected %d, and %d batches are readable (%v)", after, confirmedIndex, len(batches), err)
			}
			if through > archivedIndex {
				return failure
			}
			confirmedIndex = through
			return nil
		})
	}
	if err := removeThrough(30); !errors.Is(err, failure) || confirmedIndex == 0 {
		t.Fatalf("RemoveSegments returned %v after batch %d, expected a failure after the first segments", err, confirmedIndex)
	}
	if _, err := retained.ReadBatches(t.Context(), 0, 1); err == nil {
		t.Error("the first segment remains")
	}
	if err := removeThrough(50); err != nil || confirmedIndex != 50 || len(ListRetainedSegments(directory)) > 0 {
		t.Errorf("RemoveSegments returned %v after batch %d, expected 50 and no directory", err, confirmedIndex)
	}
}
