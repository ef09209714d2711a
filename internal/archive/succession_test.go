package archive

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

// slowStore delays each write and each listing before it takes effect.
type slowStore struct {
	*memoryStore
	putDelay, listDelay time.Duration
}

func (s slowStore) PutObject(ctx context.Context, key string, contents objectstore.Contents) error {
	time.Sleep(s.putDelay)
	return s.memoryStore.PutObject(ctx, key, contents)
}

func (s slowStore) ListKeys(ctx context.Context, directory string, visit func(string)) error {
	time.Sleep(s.listDelay)
	return s.memoryStore.ListKeys(ctx, directory, visit)
}

func TestAtMostOneOfTwoSuccessorsCompletes(t *testing.T) {
	clusterIDs, drillID, lineage := []event.ClusterID{{3}, {4}}, event.ClusterID{2}, Lineage{ParentID: testClusterID, Purpose: PurposeSupersede}
	for lead := -time.Second; lead <= time.Second; lead += 70 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			store := &memoryStore{}
			newWriter := newTestArchiver(store, &memoryVoter{}, "a", "a").newWriter
			// A record that the parent has overridden stops no sibling.
			segmenttest.RequireNoError(t, newWriter(drillID).RecordSuccession(t.Context(), testClusterID))
			segmenttest.RequireNoError(t, newWriter(testClusterID).WriteManifest(t.Context(), Manifest{OverriddenSuccessors: []string{drillID.String()}}))
			archivers, results := make([]*Archiver, 2), make([]error, 2)
			var commands sync.WaitGroup
			for i, delay := range []time.Duration{lead, -lead} {
				voter := newRestoredVoter(lineage)
				voter.clusterID = &clusterIDs[i]
				archivers[i] = NewArchiver(Config{Store: slowStore{store, 300 * time.Millisecond, 50 * time.Millisecond}, Voter: voter, Logger: slog.New(slog.DiscardHandler)})
				commands.Go(func() {
					time.Sleep(delay)
					results[i] = archivers[i].CompleteSuccession(t.Context(), lineage, true)
				})
			}
			commands.Wait()
			winner := slices.Index(results, nil)
			if winner < 0 || results[1-winner] == nil {
				t.Fatalf("with a lead of %s, CompleteSuccession returned %v, expected one nil", lead, results)
			}
			loser := archivers[1-winner]
			requireErrorText(t, loser.CompleteSuccession(t.Context(), lineage, true), clusterIDs[winner].String())
			if stored, _ := loser.getLineage(clusterIDs[1-winner]); !stored.AwaitsSuccession(0) {
				t.Errorf("with a lead of %s, the loser has the lineage %+v", lead, stored)
			}
			if loser.successors.GetAppendRefusal() != nil {
				segmenttest.RequireNoError(t, loser.successors.OverrideSuccessor(t.Context(), clusterIDs[winner]))
				segmenttest.RequireNoError(t, loser.CompleteSuccession(t.Context(), lineage, true))
			}
		})
	}
}

func TestOneOfTwoRunningSuccessorsAcceptsAppends(t *testing.T) {
	lowerID, higherID, lineage := event.ClusterID{3}, event.ClusterID{4}, Lineage{ParentID: testClusterID, Purpose: PurposeSupersede}
	for _, isConcurrent := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			store := &memoryStore{}
			higher, _ := startLeader(t, store, newRestoredVoter(lineage), higherID)
			lower, _ := startLeader(t, store, newRestoredVoter(lineage), lowerID)
			winner, loser := higher, lower
			if isConcurrent {
				winner, loser = lower, higher
				segmenttest.RequireNoError(t, higher.announceSuccession(t.Context(), higherID, lineage))
			} else {
				segmenttest.RequireNoError(t, higher.CompleteSuccession(t.Context(), lineage, true))
			}
			// The lower ID has passed its check before the other's record existed.
			segmenttest.RequireNoError(t, lower.announceSuccession(t.Context(), lowerID, lineage))
			winnerID := winner.voter.GetClusterID()
			requireErrorText(t, loser.CompleteSuccession(t.Context(), lineage, true), "--superseded-by "+winnerID.String())
			segmenttest.RequireNoError(t, winner.CompleteSuccession(t.Context(), lineage, true))
			time.Sleep(2 * maxManifestInterval)
			segmenttest.RequireNoError(t, winner.successors.GetAppendRefusal())
			requireErrorText(t, loser.successors.GetAppendRefusal(), "--superseded-by "+winnerID.String())
			segmenttest.RequireNoError(t, loser.successors.OverrideSuccessor(t.Context(), winnerID))
			time.Sleep(2 * maxManifestInterval)
			segmenttest.RequireNoError(t, loser.successors.GetAppendRefusal())
		})
	}
}

func TestSuccessionChecksTheParentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, lineage := &memoryStore{}, Lineage{ParentID: testClusterID, Purpose: PurposeSupersede, SearchedIndex: 1}
		successor, _ := startLeader(t, store, newRestoredVoter(lineage), successorID)
		_, stopParent := startLeader(t, store, &memoryVoter{}, testClusterID)
		requireErrorText(t, successor.CompleteSuccession(t.Context(), lineage, true), "that cluster is running")
		stopParent()
		parentWriter := successor.newWriter(testClusterID)
		segmenttest.RequireNoError(t, parentWriter.WriteManifest(t.Context(), Manifest{CommitEndOffset: 1}))
		requireErrorText(t, successor.CompleteSuccession(t.Context(), lineage, false), "has reached offset 1")
		if activeIDs, _, err := successor.reader.listSuccessorRecords(t.Context(), testClusterID); err != nil || activeIDs != nil {
			t.Fatalf("after two refusals, the parent has the successors %v, with the error %v", activeIDs, err)
		}
		segmenttest.RequireNoError(t, successor.CompleteSuccession(t.Context(), lineage, true))
		segmenttest.RequireNoError(t, parentWriter.WriteManifest(t.Context(), Manifest{OverriddenSuccessors: []string{successorID.String()}}))
		requireErrorText(t, successor.CompleteSuccession(t.Context(), lineage, true), "was resumed")
	})
}

func TestSuccessorOfAnUnfinishedSuccessorSupersedesItsParent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, unfinishedLineage := &memoryStore{}, Lineage{ParentID: testClusterID, Purpose: PurposeSupersede}
		unfinished, stopUnfinished := startLeader(t, store, newRestoredVoter(unfinishedLineage), successorID)
		time.Sleep(maxManifestInterval)
		stopUnfinished()
		checker, lineage := newTestArchiver(store, &memoryVoter{}, "a", "a"), Lineage{ParentID: successorID, Purpose: PurposeSupersede}
		requireErrorText(t, checker.CheckParent(t.Context(), lineage, true), "never superseded cluster "+testClusterID.String())
		complete := Lineage{ParentID: successorID, Purpose: PurposeSupersede, EarlierSuccessorIDs: []event.ClusterID{testClusterID}}
		segmenttest.RequireNoError(t, checker.CheckParent(t.Context(), complete, true))
		segmenttest.RequireNoError(t, unfinished.announceSuccession(t.Context(), successorID, unfinishedLineage))
		segmenttest.RequireNoError(t, checker.CheckParent(t.Context(), lineage, true))
	})
}

func TestStartWaitsForASlowListing(t *testing.T) {
	for _, test := range []struct {
		listDelay, expectedDelay time.Duration
		isServing                bool
	}{{14 * time.Second, 14 * time.Second, false}, {14 * time.Second, successorListingTimeout, true}, {time.Hour, firstListingTimeout, false}} {
		synctest.Test(t, func(t *testing.T) {
			store, startTime := &memoryStore{}, time.Now()
			segmenttest.RequireNoError(t, newTestArchiver(store, &memoryVoter{}, "a", "a").newWriter(successorID).RecordSuccession(t.Context(), testClusterID))
			tracker := NewSuccessorTracker(slowStore{store, 0, test.listDelay}, &memoryVoter{}, slog.New(slog.DiscardHandler))
			tracker.WaitForFirstListing(t.Context(), testClusterID, func() bool { return test.isServing })
			if delay := time.Since(startTime); delay != test.expectedDelay || (tracker.GetAppendRefusal() != nil) != (delay == test.listDelay) {
				t.Errorf("with %+v, the start took %s, and GetAppendRefusal returned %v", test, delay, tracker.GetAppendRefusal())
			}
			time.Sleep(test.listDelay)
		})
	}
}

func checkCreation(t *testing.T, archiver *Archiver, lineage Lineage, acceptsLoss bool, writes ...event.StateWrite) error {
	return archiver.CheckNewCluster(t.Context(), buildRestoredTail(append(writes, lineage.BuildWrite())...), service.ClusterCommand{AcceptsLoss: acceptsLoss})
}

func writeParentManifest(t *testing.T, archiver *Archiver, manifest Manifest) {
	segmenttest.RequireNoError(t, archiver.newWriter(testClusterID).WriteManifest(t.Context(), manifest))
}

func TestEventsAfterTheRestoreNeedAcceptsLoss(t *testing.T) {
	archiver := newTestArchiver(&memoryStore{}, &memoryVoter{}, "a", "a")
	lineage := Lineage{ParentID: testClusterID, ForkOffset: 5, Purpose: PurposeSupersede, PlannedEndOffset: 7, SearchedIndex: 1}
	writeParentManifest(t, archiver, Manifest{CommitEndOffset: 7})
	segmenttest.RequireNoError(t, checkCreation(t, archiver, lineage, false))
	writeParentManifest(t, archiver, Manifest{CommitEndOffset: 8})
	requireErrorText(t, checkCreation(t, archiver, lineage, false), "has reached offset 8")
	segmenttest.RequireNoError(t, checkCreation(t, archiver, lineage, true))
}

func TestCreationNeedsTheArchiveOfTheParent(t *testing.T) {
	archiver, store, voter, objects := buildRecordedArchive(t, 3)
	lineage := Lineage{ParentID: testClusterID, Purpose: PurposeSupersede, SearchedIndex: objects[2].End.Index}
	record, unmounted := event.StateWrite{Key: StateKey, Value: voter.record.Encode()}, newTestArchiver(&memoryStore{}, voter, "a", "a")
	segmenttest.RequireNoError(t, checkCreation(t, archiver, lineage, false, record))
	requireErrorText(t, checkCreation(t, unmounted, lineage, true, record), "mount it")
	requireErrorText(t, checkCreation(t, unmounted, lineage, false), "mount it")
	segmenttest.RequireNoError(t, checkCreation(t, unmounted, lineage, true))
	requireErrorText(t, unmounted.CheckParent(t.Context(), Lineage{ParentID: testClusterID}, false), "mount it")
	store.objects.Delete(objects[2].GetKey())
	requireErrorText(t, checkCreation(t, archiver, lineage, false, record), "newest objects")

	accepting := service.ClusterCommand{AcceptsLoss: true}
	requireErrorText(t, ReadRestoredStart(buildRestoredTail(record, lineage.BuildWrite())).CheckWithoutArchive(accepting), "no --archive")
	start := ReadRestoredStart(buildRestoredTail(lineage.BuildWrite()))
	requireErrorText(t, start.CheckWithoutArchive(service.ClusterCommand{}), "--accept-loss")
	segmenttest.RequireNoError(t, start.CheckWithoutArchive(accepting))
}

func TestUncommittedTailHidesNoEventsOfTheParent(t *testing.T) {
	archiver, store, voter, objects := buildRecordedArchive(t, 3)
	parentLog, proven, commit := voter.log, objects[0].End, objects[2].End
	otherLog := segmenttest.ExtendLog(slices.Clone(parentLog[:proven.Index]), 2, 30, 0)
	restored := Lineage{ParentID: testClusterID, ForkOffset: commit.EndOffset, Purpose: PurposeSupersede, PlannedEndOffset: proven.EndOffset, SearchedIndex: proven.Index}
	forked := restored
	forked.SearchedIndex, voter.record = 0, Record{}
	checkBothLogs := func() {
		for _, lineage := range []Lineage{restored, forked} {
			voter.log = parentLog
			segmenttest.RequireNoError(t, archiver.CheckParent(t.Context(), lineage, false))
			voter.log = otherLog
			requireErrorText(t, archiver.CheckParent(t.Context(), lineage, false), "may lack")
		}
	}
	checkBothLogs() // An archive of an earlier release has no manifest.
	writeParentManifest(t, archiver, Manifest{LastObject: NewManifestObject(objects[0])})
	checkBothLogs()
	// The parent has not uploaded its last events.
	store.objects.Delete(objects[1].GetKey())
	store.objects.Delete(objects[2].GetKey())
	writeParentManifest(t, archiver, Manifest{CommitEndOffset: commit.EndOffset, Commit: ManifestCommit{Index: commit.Index, Checksum: commit.Checksum}})
	checkBothLogs()
}

func TestUnreadableObjectsAfterTheRestoreNeedAcceptsLoss(t *testing.T) {
	archiver, store, voter, objects := buildRecordedArchive(t, 1)
	// The parent has since uploaded two objects without events.
	catalog, uploadedIndex := voter.record.Catalog, objects[0].End.Index
	for position := objects[0].End; len(objects) < 3; position = catalog.GetLast().End {
		var err error
		catalog, err = archiver.newWriter(testClusterID).AddObject(t.Context(), catalog, []event.Batch{event.BuildControlBatch(position, 2, position.Index, position.Timestamp, nil)})
		segmenttest.RequireNoError(t, err)
		objects = append(objects, catalog.GetLast())
	}
	lineage := Lineage{ParentID: testClusterID, Purpose: PurposeSupersede, PlannedEndOffset: objects[0].End.EndOffset, SearchedIndex: uploadedIndex}
	writeParentManifest(t, archiver, Manifest{LastObject: NewManifestObject(objects[2])})
	segmenttest.RequireNoError(t, checkCreation(t, archiver, lineage, false))
	for _, object := range objects[1:] {
		contents, _ := store.objects.LoadAndDelete(object.GetKey())
		requireErrorText(t, checkCreation(t, archiver, lineage, false), "may revoke tokens")
		segmenttest.RequireNoError(t, checkCreation(t, archiver, lineage, true))
		store.objects.Store(object.GetKey(), contents)
	}
}

func TestSupersedingForkHasAllThatTheArchiveShows(t *testing.T) {
	archiver, _, voter, objects := buildRecordedArchive(t, 3)
	parentLog, last := voter.log, objects[2]
	lineage := Lineage{ParentID: testClusterID, ForkOffset: last.End.EndOffset, Purpose: PurposeSupersede, PlannedEndOffset: last.End.EndOffset}
	for range 2 { // An archive of an earlier release has no manifest.
		voter.log = parentLog[:last.End.Index-1]
		requireErrorText(t, archiver.CheckParent(t.Context(), lineage, false), "quorlog restore")
		voter.log = parentLog[:last.End.Index]
		segmenttest.RequireNoError(t, archiver.CheckParent(t.Context(), lineage, false))
		writeParentManifest(t, archiver, Manifest{LastObject: NewManifestObject(last), CommitEndOffset: last.End.EndOffset})
	}
	writeParentManifest(t, archiver, Manifest{LastObject: NewManifestObject(last), CommitEndOffset: last.End.EndOffset + 1})
	requireErrorText(t, archiver.CheckParent(t.Context(), lineage, false), "quorlog restore")
	lineage.Purpose = PurposeRehearsal
	segmenttest.RequireNoError(t, archiver.CheckParent(t.Context(), lineage, false))
	voter.log = nil
	segmenttest.RequireNoError(t, archiver.CheckParent(t.Context(), lineage, false))
}

func TestListingOfNewObjectsCrossesDirectories(t *testing.T) {
	store := &memoryStore{}
	for _, number := range []uint64{1, 1999, 2000, 4000, 5000} {
		store.objects.Store(Reference{ClusterID: testClusterID, Number: number, End: event.LogPosition{Index: event.Index(number)}}.GetKey(), []byte{})
	}
	manifest := Manifest{LastObject: NewManifestObject(Reference{ClusterID: testClusterID, Number: 4000, End: event.LogPosition{Index: 4000}})}
	objects, err := NewReader(store, time.Minute).listObjectsFrom(t.Context(), testClusterID, 1999, manifest)
	if err != nil || len(objects) != 4 || objects[0].Number != 5000 || objects[3].Number != 1999 {
		t.Errorf("listObjectsFrom returned %+v and %v, expected the objects from 5000 down to 1999", objects, err)
	}
}
