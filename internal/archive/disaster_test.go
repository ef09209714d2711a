package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

func TestFinalUploadCompletesTheArchiveOnce(t *testing.T) {
	archiver, store, voter, _ := buildRecordedArchive(t, 3)
	archiver.config.WindowBytes = minWindowSegmentCount * blockBytes
	store.afterPut = func(key string) { t.Errorf("%s was written, although the log ends with the archive's record", key) }
	segmenttest.RequireNoError(t, archiver.UploadRemainder(t.Context(), segmenttest.GetLogPosition(voter.log)))

	store.afterPut, voter.log = nil, segmenttest.ExtendLog(voter.log, 1, 1000, 0)
	commit := voter.log[len(voter.log)-2].LogPosition()
	segmenttest.RequireNoError(t, archiver.UploadRemainder(t.Context(), commit))
	if catalogs := findHistories(t, store).Catalogs; len(catalogs) != 1 || catalogs[0].GetLast().End != commit || catalogs[0].GetLast().Number < 5 {
		t.Errorf("the archive has %+v, expected several more objects that end at %+v", catalogs, commit)
	}
}

func TestPrefixIsConfirmedOnlyAsFarAsTheArchiveHasIt(t *testing.T) {
	archiver, store, voter, objects := buildRecordedArchive(t, 20)
	limit := objects[18].End.Index
	requireConfirmation := func(expectedIndex event.Index) {
		t.Helper()
		confirmedIndex, err := archiver.ConfirmPrefix(t.Context(), limit)
		if confirmedIndex != expectedIndex || (err == nil) != (expectedIndex == limit) || !errors.Is(archiver.getConfirmationError(), err) {
			t.Errorf("ConfirmPrefix returned %d and %v, expected %d", confirmedIndex, err, expectedIndex)
		}
	}
	// A full disk has not stored the records.
	voter.record = Record{}
	requireConfirmation(limit)

	store.objects.Delete(objects[7].GetKey())
	requireConfirmation(limit)
	segmenttest.RequireNoError(t, NewReader(store, time.Minute).scanObject(t.Context(), objects[7], pacing{}, func([]event.Batch) {}))

	// This voter cannot write an object again whose first batch it has removed.
	voter.base = voter.log[objects[6].End.Index].LogPosition()
	store.objects.Delete(objects[7].GetKey())
	requireConfirmation(voter.base.Index)

	store.objects.Clear()
	requireConfirmation(voter.base.Index)
}

func TestVoterUsesOnlyItsOwnHistoryInTheArchive(t *testing.T) {
	common := segmenttest.ExtendLog(nil, 1, 4, 0)
	own := segmenttest.ExtendLog(common, 2, 4, 0)
	store, _, _ := buildArchive(t, segmenttest.ExtendLog(common, 3, 20, 0), 2)
	voter := &memoryVoter{log: own}
	archiver := NewArchiver(Config{Store: store, Voter: voter})
	if confirmedIndex, err := archiver.ConfirmPrefix(t.Context(), 8); confirmedIndex != 0 || err == nil {
		t.Errorf("beside only a copy's objects, ConfirmPrefix returned %d and %v", confirmedIndex, err)
	}
	ownStore, _, _ := buildArchive(t, own, 2)
	for key, contents := range ownStore.objects.Range {
		store.objects.Store(key, contents)
	}
	voter.base = segmenttest.GetLogPosition(own)
	segmenttest.RequireNoError(t, archiver.probeArchive(t.Context(), Record{}))
	batches, err := archiver.ReadArchive(t.Context(), feedplan.NewQuery(feedplan.AtIndex(6), 1))
	if err != nil || batches[0].LogPosition() != own[5].LogPosition() {
		t.Errorf("a read without the replicated state returned a copy's batch, or %v", err)
	}
}
