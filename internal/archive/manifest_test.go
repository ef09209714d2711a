package archive

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

var successorID = event.ClusterID{2}

func newTestArchiver(store *memoryStore, voter *memoryVoter, name string, voterNames ...string) *Archiver {
	voter.voterNames = voterNames
	return NewArchiver(Config{Store: store, Voter: voter, Name: name, Logger: slog.New(slog.DiscardHandler)})
}

// startLeader runs the loops of the only voter of clusterID, until the returned function is called or the test ends.
func startLeader(t *testing.T, store *memoryStore, voter *memoryVoter, clusterID event.ClusterID) (*Archiver, context.CancelFunc) {
	voter.clusterID, voter.leadership = &clusterID, service.Leadership{Leader: "a", HasQuorum: true}
	archiver := newTestArchiver(store, voter, "a", "a")
	segmenttest.RequireNoError(t, archiver.registerVoter(t.Context()))
	ctx, cancel := context.WithCancel(t.Context())
	runSearch := func(ctx context.Context) { archiver.successors.runSearch(ctx, archiver.config.getManifestInterval()) }
	for _, run := range []func(context.Context){archiver.runManifestUpdates, runSearch, archiver.successors.RunRecording} {
		go run(ctx)
	}
	time.Sleep(time.Second)
	return archiver, cancel
}

// startSuccessor is startLeader, followed by the last step of `quorlog cluster create --accept-loss`.
func startSuccessor(t *testing.T, store *memoryStore, lineage Lineage, clusterID event.ClusterID) (*Archiver, context.CancelFunc) {
	archiver, cancel := startLeader(t, store, newRestoredVoter(lineage), clusterID)
	segmenttest.RequireNoError(t, archiver.CompleteSuccession(t.Context(), lineage, true))
	return archiver, cancel
}

// recordMissedSuccession starts a successor that has completed its succession in another copy of the archive.
func recordMissedSuccession(t *testing.T, store *memoryStore, lineage Lineage, clusterID event.ClusterID) {
	lineage.ClusterID = clusterID
	startLeader(t, store, newRestoredVoter(lineage), clusterID)
}

func newRestoredVoter(lineage Lineage) *memoryVoter {
	voter := &memoryVoter{}
	voter.state.Store(LineageKey, lineage.BuildWrite().Value)
	return voter
}

func readTestManifest(t *testing.T, store *memoryStore, clusterID event.ClusterID) (Manifest, error) {
	return NewReader(store, time.Minute).ReadManifest(t.Context(), clusterID)
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected one with %q", err, expected)
	}
}

func TestFirstManifestNeedsAStoreThatAMajorityShares(t *testing.T) {
	store := &memoryStore{}
	requireErrorText(t, newTestArchiver(store, &memoryVoter{}, "a", "a", "b", "c").probeArchive(t.Context(), Record{}), "b, c have not written")
	requireErrorText(t, newTestArchiver(store, &memoryVoter{}, "a", "a", "b", "c").updateManifest(t.Context()), "b, c have not written")
	if _, err := readTestManifest(t, store, testClusterID); !errors.Is(err, ErrDamaged) {
		t.Errorf("in the directory of one voter, ReadManifest returned %v", err)
	}
	segmenttest.RequireNoError(t, newTestArchiver(store, &memoryVoter{}, "b", "a", "b", "c").probeArchive(t.Context(), Record{}))
	_, err := readTestManifest(t, store, testClusterID)
	segmenttest.RequireNoError(t, err)
}

func TestManifestAppearsAtLevel4AndFollowsUploads(t *testing.T) {
	archiver, store, voter, objects := buildRecordedArchive(t, 3)
	voter.isUpgrading = true
	segmenttest.RequireNoError(t, archiver.probeArchive(t.Context(), voter.record))
	if _, exists := store.objects.Load(getManifestKey(testClusterID)); exists {
		t.Error("a manifest was written at feature level 3, where an uploader may not update it")
	}
	voter.isUpgrading = false
	segmenttest.RequireNoError(t, archiver.probeArchive(t.Context(), voter.record))
	if manifest, err := readTestManifest(t, store, testClusterID); err != nil || manifest.LastObject.Key != objects[2].GetKey() {
		t.Errorf("ReadManifest returned %+v and %v", manifest, err)
	}
	voter.log = segmenttest.ExtendLog(voter.log, 1, 10, 0)
	segmenttest.RequireNoError(t, archiver.UploadRemainder(t.Context(), segmenttest.GetLogPosition(voter.log)))
	// The record lacks that upload, and must not lower the end.
	segmenttest.RequireNoError(t, newTestArchiver(store, voter, "a", "a").updateManifest(t.Context()))
	if manifest, err := readTestManifest(t, store, testClusterID); err != nil || int(manifest.LastObject.EndIndex) != len(voter.log) {
		t.Errorf("after an upload, ReadManifest returned %+v and %v", manifest, err)
	}
}

func TestVoterNeitherUploadsNorRemovesWithoutTheManifest(t *testing.T) {
	archiver, store, voter, objects := buildRecordedArchive(t, 3)
	voter.log, voter.removableIndex = segmenttest.ExtendLog(voter.log, 1, 10, 0), objects[1].End.Index
	store.objects.Store(getManifestKey(testClusterID), formatManifest([]byte(`{"version": 2}`)))
	store.afterPut = func(key string) { t.Errorf("%s was written", key) }
	for _, err := range []error{archiver.UploadRemainder(t.Context(), segmenttest.GetLogPosition(voter.log)), archiver.removeArchivedPrefix(t.Context(), voter.record)} {
		if !errors.Is(err, wire.ErrUnsupportedFormat) || voter.base.Index > 0 {
			t.Errorf("the error is %v, and the base %d", err, voter.base.Index)
		}
	}
}

func TestEveryChangedByteOfAManifestIsDamage(t *testing.T) {
	archiver, store, voter, _ := buildRecordedArchive(t, 1)
	segmenttest.RequireNoError(t, archiver.probeArchive(t.Context(), voter.record))
	stored, _ := store.objects.Load(getManifestKey(testClusterID))
	contents := stored.([]byte)
	if _, err := decodeManifest(contents, successorID); !errors.Is(err, ErrDamaged) {
		t.Errorf("the manifest of another cluster returned %v", err)
	}
	for position := range contents {
		contents[position]++
		if _, err := decodeManifest(contents, testClusterID); !errors.Is(err, ErrDamaged) {
			t.Fatalf("a change of byte %d returned %v", position, err)
		}
		contents[position]--
	}
	contents[0]++
	segmenttest.RequireNoError(t, archiver.probeArchive(t.Context(), voter.record))
	_, err := readTestManifest(t, store, testClusterID)
	segmenttest.RequireNoError(t, err)
}

func TestNewClusterIsRefusedBesideAnotherOne(t *testing.T) {
	segmenttest.RequireNoError(t, newTestArchiver(&memoryStore{}, &memoryVoter{}, "a", "a").CheckNewCluster(t.Context(), nil, service.ClusterCommand{}))
	withObjects, _, _ := buildArchive(t, segmenttest.ExtendLog(nil, 1, 1, 0), 1)
	withManifest := &memoryStore{}
	withManifest.objects.Store(getManifestKey(testClusterID), []byte("damaged"))
	for _, store := range []*memoryStore{withObjects, withManifest} {
		archiver := newTestArchiver(store, &memoryVoter{}, "a", "a")
		for _, tail := range [][]event.Batch{nil, buildRestoredTail(event.StateWrite{Key: StateKey}, Lineage{ParentID: testClusterID}.BuildWrite())} {
			requireErrorText(t, archiver.CheckNewCluster(t.Context(), tail, service.ClusterCommand{}), "--share-archive")
			segmenttest.RequireNoError(t, archiver.CheckNewCluster(t.Context(), tail, service.ClusterCommand{SharesArchive: true}))
		}
		requireErrorText(t, archiver.CheckSuccessor(t.Context(), Lineage{ParentID: testClusterID}), "--supersede")
		segmenttest.RequireNoError(t, archiver.CheckSuccessor(t.Context(), Lineage{ParentID: successorID}))
		for _, write := range []event.StateWrite{Lineage{ParentID: testClusterID, Purpose: PurposeRehearsal}.BuildWrite(), {Key: StateKey, Value: Record{}.Encode()}} {
			segmenttest.RequireNoError(t, archiver.CheckNewCluster(t.Context(), buildRestoredTail(write), service.ClusterCommand{}))
		}
	}
}

func buildRestoredTail(writes ...event.StateWrite) []event.Batch {
	var records []event.ControlRecord
	for _, write := range writes {
		records = append(records, event.ControlRecord{StateWrite: write})
	}
	return []event.Batch{event.BuildControlBatch(event.LogPosition{}, 1, 0, 0, records)}
}

func TestIdleParentThatIsRunningCannotBeSuperseded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &memoryStore{}
		_, stopParent := startLeader(t, store, &memoryVoter{}, testClusterID)
		successor := newTestArchiver(store, &memoryVoter{}, "a", "a")
		tail := buildRestoredTail(event.StateWrite{Key: StateKey, Value: Record{}.Encode()}, Lineage{ParentID: testClusterID, Purpose: PurposeSupersede}.BuildWrite())
		requireErrorText(t, successor.CheckNewCluster(t.Context(), tail, service.ClusterCommand{}), "that cluster is running")
		stopParent()
		segmenttest.RequireNoError(t, successor.CheckNewCluster(t.Context(), tail, service.ClusterCommand{}))
		startTime := time.Now()
		if err := successor.CheckNewCluster(t.Context(), tail, service.ClusterCommand{}); err != nil || time.Since(startTime) > 0 {
			t.Errorf("with an old manifest, CheckNewCluster returned %v after %s", err, time.Since(startTime))
		}
	})
}

func TestSupersededParentRefusesAppendsUntilItIsResumed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, parentVoter := &memoryStore{}, &memoryVoter{}
		parent, stopParent := startLeader(t, store, parentVoter, testClusterID)
		startLeader(t, store, newRestoredVoter(Lineage{ParentID: testClusterID, Purpose: PurposeRehearsal}), event.ClusterID{3})
		// A fork inherits its parent's lineage.
		inherited := Lineage{ClusterID: event.ClusterID{4}, ParentID: testClusterID, Purpose: PurposeSupersede}
		startLeader(t, store, newRestoredVoter(inherited), event.ClusterID{5})
		time.Sleep(maxManifestInterval)
		segmenttest.RequireNoError(t, parent.successors.GetAppendRefusal())

		// A successor whose command has ended tells nobody.
		startLeader(t, store, newRestoredVoter(Lineage{ParentID: testClusterID, Purpose: PurposeSupersede}), event.ClusterID{7})
		time.Sleep(maxManifestInterval)
		segmenttest.RequireNoError(t, parent.successors.GetAppendRefusal())

		recordMissedSuccession(t, store, Lineage{ParentID: testClusterID, ForkOffset: 7, Purpose: PurposeSupersede}, successorID)
		time.Sleep(maxManifestInterval)
		if manifest, err := readTestManifest(t, store, successorID); err != nil || manifest.ParentID != testClusterID.String() || manifest.ForkOffset != 7 {
			t.Errorf("the successor's manifest is %+v, with the error %v", manifest, err)
		}
		requireErrorText(t, parent.successors.GetAppendRefusal(), "--superseded-by "+successorID.String())

		// The replicated state keeps the refusal without the archive.
		if count := parentVoter.checkpointCount.Load(); count != 1 {
			t.Errorf("the parent requested %d checkpoints, expected 1", count)
		}
		stopParent()
		for _, restartStore := range []objectstore.Store{nil, &memoryStore{}} {
			restarted := NewSuccessorTracker(restartStore, parentVoter, slog.New(slog.DiscardHandler))
			if restarted.WaitForFirstListing(t.Context(), testClusterID, nil); !errors.Is(restarted.GetAppendRefusal(), problem.Superseded) {
				t.Errorf("after a restart with the store %T, GetAppendRefusal returned %v", restartStore, restarted.GetAppendRefusal())
			}
		}
		requireErrorText(t, parent.successors.OverrideSuccessor(t.Context(), event.ClusterID{3}), "is superseded by "+successorID.String())
		segmenttest.RequireNoError(t, parent.successors.OverrideSuccessor(t.Context(), successorID))
		segmenttest.RequireNoError(t, parent.successors.FindSuccessors(t.Context(), testClusterID))
		segmenttest.RequireNoError(t, parent.successors.GetAppendRefusal())

		// The override covers no later successor.
		later := Lineage{ParentID: testClusterID, Purpose: PurposeSupersede, EarlierSuccessorIDs: []event.ClusterID{successorID}}
		recordMissedSuccession(t, store, later, event.ClusterID{6})
		segmenttest.RequireNoError(t, parent.successors.FindSuccessors(t.Context(), testClusterID))
		requireErrorText(t, parent.successors.GetAppendRefusal(), event.ClusterID{6}.String())
	})
}

func TestOnlyTheLastSuccessorAcceptsAppends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, lineage := &memoryStore{}, Lineage{ParentID: testClusterID, Purpose: PurposeSupersede}
		first, stopFirst := startSuccessor(t, store, lineage, successorID)
		checker := newTestArchiver(store, &memoryVoter{}, "a", "a")
		requireErrorText(t, checker.CheckSuccessor(t.Context(), lineage), successorID.String()+" has already superseded")
		lineage.EarlierSuccessorIDs = []event.ClusterID{successorID}
		requireErrorText(t, checker.CheckSuccessor(t.Context(), lineage), "that cluster is running")
		stopFirst()
		segmenttest.RequireNoError(t, checker.CheckSuccessor(t.Context(), lineage))
		second, _ := startSuccessor(t, store, lineage, event.ClusterID{3})
		segmenttest.RequireNoError(t, first.successors.FindSuccessors(t.Context(), successorID))
		requireErrorText(t, first.successors.GetAppendRefusal(), event.ClusterID{3}.String())
		segmenttest.RequireNoError(t, second.successors.GetAppendRefusal())
	})
}

func FuzzDecodeLineage(f *testing.F) {
	f.Add(Lineage{ParentID: testClusterID, EarlierSuccessorIDs: []event.ClusterID{successorID}}.BuildWrite().Value)
	f.Add(Lineage{ParentID: testClusterID, ForkOffset: 7, Purpose: PurposeSupersede}.BuildWrite().Value)
	f.Fuzz(func(t *testing.T, value []byte) {
		if decoded, err := DecodeLineage(value); err == nil && string(decoded.BuildWrite().Value) != string(value) {
			t.Fatalf("%x decodes as %+v", value, decoded)
		}
	})
}

func TestForkKeepsNothingOfItsParentsManifestOrSuccessors(t *testing.T) {
	archiver, store, voter, objects := buildRecordedArchive(t, 3)
	segmenttest.RequireNoError(t, archiver.newWriter(successorID).RecordSuccession(t.Context(), testClusterID))
	segmenttest.RequireNoError(t, archiver.probeArchive(t.Context(), voter.record))
	segmenttest.RequireNoError(t, archiver.successors.FindSuccessors(t.Context(), testClusterID))
	requireErrorText(t, archiver.successors.GetAppendRefusal(), successorID.String())

	// The fork's log ends before the parent's archive.
	voter.clusterID = &event.ClusterID{3}
	catalog, err := archiver.reader.LoadCatalog(t.Context(), objects[0])
	segmenttest.RequireNoError(t, errors.Join(err, archiver.confirmManifest(t.Context(), catalog, time.Hour)))
	segmenttest.RequireNoError(t, archiver.successors.FindSuccessors(t.Context(), *voter.clusterID))
	if manifest, err := readTestManifest(t, store, *voter.clusterID); err != nil || manifest.LastObject.Key != objects[0].GetKey() || archiver.successors.GetAppendRefusal() != nil {
		t.Errorf("ReadManifest returned %+v and %v, and GetAppendRefusal %v", manifest, err, archiver.successors.GetAppendRefusal())
	}
}

func TestOnlyABatchFromBeforeTheStartIsDueByItsTimestamp(t *testing.T) {
	log, archiver := segmenttest.ExtendLog(nil, 1, 2, 0), newTestArchiver(&memoryStore{}, &memoryVoter{}, "a", "a")
	archiver.startIndex = 1
	for age, expected := range map[time.Duration]time.Duration{-time.Hour: time.Minute, 20 * time.Second: 40 * time.Second, time.Hour: 0} {
		now := log[0].Timestamp().Time().Add(age)
		if before, after := archiver.computeUploadDelay(log[0], now), archiver.computeUploadDelay(log[1], now); before != expected || after != time.Minute {
			t.Errorf("at the age %s, the delays are %s and %s, expected %s and 1m", age, before, after, expected)
		}
	}
}
