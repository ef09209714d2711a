package archive

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

// newNamedArchiver returns the Archiver of one of the voters a, b and c, which are all on host.
func newNamedArchiver(store *memoryStore, name, host string) *Archiver {
	return NewArchiver(Config{
		Store: store, Voter: &memoryVoter{}, Name: name, VoterNames: []string{"a", "b", "c"}, StartTerm: 7, Logger: slog.New(slog.DiscardHandler),
		VoterAddresses: map[string]string{"a": host + ":1", "b": host + ":2", "c": host + ":3"},
	})
}

func TestNewClusterNeedsADirectoryThatAMajorityShares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &memoryStore{}
		if err := newNamedArchiver(store, "a", "old").CheckNewCluster(t.Context(), false); err == nil || !strings.Contains(err.Error(), "b, c have not written") {
			t.Errorf("in a directory of one voter, CheckNewCluster returned %v", err)
		}
		segmenttest.RequireNoError(t, newNamedArchiver(store, "b", "old").CheckNewCluster(t.Context(), false))

		// The archive is mounted during the check.
		store.afterPut = func(string) { store.objects.Store(getRegistrationKey(testClusterID, "a"), []byte("a")) }
		if err := newNamedArchiver(store, "c", "old").CheckNewCluster(t.Context(), false); err == nil || !strings.Contains(err.Error(), "earlier cluster") {
			t.Errorf("after the mount, CheckNewCluster returned %v", err)
		}
	})
}

func TestVoterWritesNothingUntilItIsAccepted(t *testing.T) {
	original, store, voter, objects := buildRecordedArchive(t, 3)
	config, isAccepted := original.config, false
	config.IsAccepted = func() bool { return isAccepted }
	archiver := NewArchiver(config)
	voter.log = segmenttest.ExtendLog(voter.log, 1, 10, 0)
	writers := []func() error{
		func() error { return archiver.probeArchive(t.Context(), voter.record) },
		func() error { return archiver.UploadRemainder(t.Context(), segmenttest.GetLogPosition(voter.log)) },
		func() error { return archiver.WriteDerivedObject(t.Context(), "key-index/a/0", []byte("pages")) },
		func() error {
			store.objects.Delete(objects[2].GetKey())
			return archiver.repairNewestObjects(t.Context(), voter.record)
		},
	}
	store.afterPut = func(key string) { t.Errorf("%s was written", key) }
	for i, write := range writers {
		if err := write(); !errors.Is(err, errNotAccepted) {
			t.Errorf("writer %d returned %v", i, err)
		}
	}
	store.afterPut, isAccepted = nil, true
	for _, write := range writers {
		segmenttest.RequireNoError(t, write())
	}
}

func TestOnlyAMoveOfAllVotersIsRecorded(t *testing.T) {
	store := &memoryStore{}
	requireMove := func(archiver *Archiver, expected bool) {
		t.Helper()
		segmenttest.RequireNoError(t, archiver.registerVoter(t.Context()))
		segmenttest.RequireNoError(t, archiver.recordPendingMove(t.Context(), archiver.newWriter(testClusterID), 1, 8))
		listings, err := archiver.reader.ListClusters(t.Context(), testClusterID)
		if term, isFound := listings[testClusterID].FindLastMove(event.LogPosition{Term: 8}); err != nil || isFound != expected || isFound && term != 7 {
			t.Fatalf("FindLastMove returned %d and %t after the error %v", term, isFound, err)
		}
	}
	for _, name := range []string{"a", "b", "c"} {
		requireMove(newNamedArchiver(store, name, "old"), false)
	}
	replacement := newNamedArchiver(store, "a", "old")
	replacement.config.VoterAddresses["a"] = "replacement:1"
	requireMove(replacement, false)
	requireMove(newNamedArchiver(store, "b", "copy"), true)
}

func TestRollingChangeOfAllAddressesIsNoMove(t *testing.T) {
	store := &memoryStore{}
	for _, name := range []string{"a", "b", "c"} {
		segmenttest.RequireNoError(t, newNamedArchiver(store, name, "old").registerVoter(t.Context()))
	}
	first, peerAddresses := newNamedArchiver(store, "a", "new"), map[string]string{}
	first.config.GetPeerAddress = func(name string) string { return peerAddresses[name] }
	segmenttest.RequireNoError(t, first.registerVoter(t.Context()))
	if first.isRegistered.Load() {
		t.Error("isRegistered is true before a peer has connected, so no probe would repeat the registration")
	}
	peerAddresses["b"] = newNamedArchiver(store, "b", "old").config.VoterAddresses["b"]
	segmenttest.RequireNoError(t, first.registerVoter(t.Context()))
	last := newNamedArchiver(store, "c", "new")
	if _, hasMoved, err := last.prepareRegistration(t.Context(), last.newWriter(testClusterID)); err != nil || hasMoved {
		t.Errorf("hasMoved is %t after the error %v, expected false", hasMoved, err)
	}
}

func TestMoveIsRecordedBeforeTheFirstUpload(t *testing.T) {
	original, store, voter, _ := buildRecordedArchive(t, 3)
	config := original.config
	config.Name, config.VoterNames, config.VoterAddresses = "a", []string{"a"}, map[string]string{"a": "copy:1"}
	store.objects.Store(getRegistrationKey(testClusterID, "a"), []byte("a old:1"))
	voter.log = segmenttest.ExtendLog(voter.log, 2, 10, 0)
	var keys []string
	store.afterPut = func(key string) { keys = append(keys, key) }
	segmenttest.RequireNoError(t, NewArchiver(config).UploadRemainder(t.Context(), segmenttest.GetLogPosition(voter.log)))
	firstObject := slices.IndexFunc(keys, func(key string) bool { return strings.Contains(key, "/objects/") })
	if firstObject < 0 || !slices.Contains(keys[:firstObject], getMoveKey(testClusterID, 1)) {
		t.Errorf("the voter wrote %q, expected the move before the objects", keys)
	}
}

func TestMoveIsRecordedOnlyWithAnUploadOfALaterTerm(t *testing.T) {
	store := &memoryStore{}
	startVoter := func(name, host string, startTerm event.Term) *Archiver {
		archiver := newNamedArchiver(store, name, host)
		archiver.config.StartTerm = startTerm
		segmenttest.RequireNoError(t, archiver.registerVoter(t.Context()))
		return archiver
	}
	requireMoves := func(uploader *Archiver, uploadTerm event.Term, expected ...event.Term) {
		t.Helper()
		segmenttest.RequireNoError(t, uploader.recordPendingMove(t.Context(), uploader.newWriter(testClusterID), 2, uploadTerm))
		listings, err := uploader.reader.ListClusters(t.Context(), testClusterID)
		if terms := listings[testClusterID].moveTerms; err != nil || !slices.Equal(terms, expected) {
			t.Fatalf("the archive has moves after the terms %v, expected %v; the error is %v", terms, expected, err)
		}
	}
	for _, name := range []string{"a", "b", "c"} {
		startVoter(name, "old", 0)
	}
	startVoter("a", "idle", 2)
	requireMoves(startVoter("b", "old", 2), 3)

	// Voter c is lagging, and b restarts at its new address before the first upload.
	lagging := startVoter("c", "copy", 2)
	startVoter("b", "copy", 4)
	startVoter("b", "copy", 5)
	requireMoves(lagging, 4)
	requireMoves(lagging, 6, 4)
	requireMoves(startVoter("a", "copy", 7), 8, 4)
}

func TestRestartAtTheNewAddressesDoesNotRaiseTheMoveTerm(t *testing.T) {
	const archivedTerm = 3
	for name, test := range map[string]struct {
		startTerms map[string][]event.Term
		expected   event.Term
	}{
		"lagging voter":                     {map[string][]event.Term{"a": {4}, "b": {4}, "c": {2, 5}}, 4},
		"empty voter":                       {map[string][]event.Term{"a": {4}, "c": {0, 5}}, 4},
		"empty and lagging voters":          {map[string][]event.Term{"a": {0}, "b": {2}, "c": {4}}, 4},
		"only a lagging voter":              {map[string][]event.Term{"c": {2, 5}}, archivedTerm},
		"first start without the archive":   {map[string][]event.Term{"a": {4}, "b": {3}, "c": {5}}, 4},
		"lagging voter and an earlier copy": {map[string][]event.Term{"a": {1, 4}, "b": {1, 4}, "c": {1, 2, 5}}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			store := &memoryStore{}
			for voterName, terms := range test.startTerms {
				archiver := newNamedArchiver(store, voterName, "copy")
				for _, term := range terms {
					archiver.config.StartTerm = term
					segmenttest.RequireNoError(t, archiver.recordStartTerm(t.Context(), archiver.newWriter(testClusterID)))
				}
			}
			uploader := newNamedArchiver(store, "c", "copy")
			if term, err := uploader.findMoveTerm(t.Context(), uploader.newWriter(testClusterID), archivedTerm); err != nil || term != test.expected {
				t.Errorf("findMoveTerm returned %d and the error %v, expected %d", term, err, test.expected)
			}
		})
	}
}

func TestVoterThatReachesTheArchiveLateRaisesTheMoveTerm(t *testing.T) {
	original, store, voter, _ := buildRecordedArchive(t, 3)
	newArchiver := func(name, host string, startTerm event.Term) *Archiver {
		config := newNamedArchiver(store, name, host).config
		config.Options, config.Voter, config.StartTerm = original.config.Options, voter, startTerm
		return NewArchiver(config)
	}
	requireMoveTerm := func(archiver *Archiver, expected event.Term) {
		t.Helper()
		segmenttest.RequireNoError(t, archiver.probeArchive(t.Context(), voter.record))
		listings, err := archiver.reader.ListClusters(t.Context(), testClusterID)
		if term, _ := listings[testClusterID].FindLastMove(event.LogPosition{Term: 99}); err != nil || term != expected {
			t.Fatalf("the last move follows term %d, expected %d; the error is %v", term, expected, err)
		}
	}
	for _, name := range []string{"a", "b", "c"} {
		store.objects.Store(getRegistrationKey(testClusterID, name), []byte(name+" old:1"))
	}
	// Only the lagging voter c reaches the archive before the upload.
	voter.log = segmenttest.ExtendLog(segmenttest.ExtendLog(voter.log, 4, 5, 0), 6, 5, 0)
	lagging := newArchiver("c", "copy", 2)
	var err error
	voter.record.Catalog, err = lagging.addNewObject(t.Context(), lagging.newWriter(testClusterID), voter.record.Catalog, voter.log[voter.record.GetLast().End.Index:])
	segmenttest.RequireNoError(t, err)
	requireMoveTerm(lagging, 2)

	// A copy at other addresses that has uploaded nothing changes nothing.
	requireMoveTerm(newArchiver("a", "idle", 6), 2)
	requireMoveTerm(newArchiver("b", "idle", 5), 2)
	requireMoveTerm(newArchiver("a", "copy", 4), 4)
}
