package archive

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

func TestNewClusterIsRefusedBesideAnEarlierOneOfItsVoters(t *testing.T) {
	for name, test := range map[string]struct {
		// registrations are the contents by voter name.
		registrations map[string]string
		sharesArchive bool
		isRefused     bool
	}{
		"one equal address":       {registrations: map[string]string{"a": "a other:1", "b": "b b:1"}, isRefused: true},
		"other addresses":         {registrations: map[string]string{"a": "a other:1", "b": "b other:2"}, isRefused: true},
		"other names":             {registrations: map[string]string{"x": "x a:1"}},
		"partly upgraded":         {registrations: map[string]string{"a": "a other:1", "b": "b"}, isRefused: true},
		"v0.1.0 with equal names": {registrations: map[string]string{"a": "a", "b": "b"}, isRefused: true},
		"v0.1.0 with other names": {registrations: map[string]string{"x": "x"}},
		"restored by v0.1.0":      {isRefused: true},
		"shared":                  {registrations: map[string]string{"a": "a a:1"}, sharesArchive: true},
	} {
		store, _, _ := buildArchive(t, segmenttest.ExtendLog(nil, 1, 1, 0), 1)
		for voterName, contents := range test.registrations {
			segmenttest.RequireNoError(t, store.PutObject(t.Context(), getRegistrationKey(testClusterID, voterName), objectstore.NewTextContents(contents)))
		}
		err := NewArchiver(Config{
			Store: store, Name: "a", VoterNames: []string{"a"}, Logger: slog.New(slog.DiscardHandler),
			VoterAddresses: map[string]string{"a": "a:1", "b": "b:1", "c": "c:1"},
		}).CheckNewCluster(t.Context(), test.sharesArchive)
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), testClusterID.String()) {
			t.Errorf("%s: CheckNewCluster returned %v", name, err)
		}
	}
}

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
