package voterstore

import (
	"errors"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/state/logstate"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

func removeLastSegment(t T, host machine) {
	paths := ListPaths(t, host.disk, testLogDirectory, ".seg")
	RequireNoError(t, host.disk.Remove(paths[len(paths)-1]))
}

func writeStateCheckpoint(t T, host machine, logPosition event.LogPosition) {
	RequireNoError(t, logstate.WriteCheckpoint(host.disk, "/data", event.ClusterID{}, logstate.NewMachine(logPosition)))
}

func requireDamageCount(t *testing.T, host machine, expectedCount int) {
	t.Helper()
	if report, err := Verify(host.disk, "/data"); err != nil || len(report.Damage) != expectedCount {
		t.Errorf("Verify returned %+v and %v, expected %d findings", report, err, expectedCount)
	}
}

func TestLostLastSegmentIsFoundThroughOtherFiles(t *testing.T) {
	batches := ExtendLog(nil, 1, 30, 0)
	for name, recordEnd := range map[string]func(machine, *Store){
		"checkpoint":   func(host machine, _ *Store) { writeStateCheckpoint(t, host, GetLogPosition(batches)) },
		"synced index": func(_ machine, store *Store) { RequireNoError(t, store.RecordSyncedIndex()) },
	} {
		t.Run(name, func(t *testing.T) {
			host, store := startVoter(t, batches)
			recordEnd(host, store)
			RequireNoError(t, store.Close())
			requireDamageCount(t, host, 0)
			removeLastSegment(t, host)
			requireDamageCount(t, host, 1)
			survivor, err := OpenReadOnlyStore(host.disk, "/data")
			if err != nil || survivor.SyncedIndex != 30 || survivor.Last.Index >= 30 {
				t.Errorf("OpenSurvivor returned %+v and %v, expected SyncedIndex 30 beyond Last", survivor.Salvager, err)
			}
		})
	}
}

func TestCheckpointBeyondACompleteLogIsNoDamage(t *testing.T) {
	batches := ExtendLog(nil, 1, 30, 0)
	host, store := startVoter(t, batches[:20])
	writeStateCheckpoint(t, host, GetLogPosition(batches))
	RequireNoError(t, store.RecordSyncedIndex())
	requireDamageCount(t, host.clone(), 0)
	host.cloneAfterPowerLoss(1).openStore(t, raft.FreshnessUnknown)

	// The checkpoint is of a history that a later term has replaced.
	host, _ = startVoter(t, ExtendLog(batches[:10], 2, 1, 0))
	writeStateCheckpoint(t, host, GetLogPosition(batches))
	requireDamageCount(t, host.clone(), 0)
}

func TestSingleVoterWithoutItsLastSegmentIsLost(t *testing.T) {
	batches, host := ExtendLog(nil, 1, 30, 0), newMachine()
	openSingleVoter := func(host machine) (*Store, raft.Freshness) {
		config := host.getConfig()
		config.VoterNames = []string{config.Name}
		store, image, err := Open(config)
		RequireNoError(t, err)
		return store, image.Freshness
	}
	store, _ := openSingleVoter(host)
	applyVerified(t, store, newState(1), batches)
	writeStateCheckpoint(t, host, GetLogPosition(batches))
	if _, freshness := openSingleVoter(host.cloneAfterPowerLoss(1)); freshness != raft.FreshnessUnknown {
		t.Errorf("the freshness of the intact directory is %d", freshness)
	}
	host = host.cloneAfterPowerLoss(1)
	removeLastSegment(t, host)
	if _, freshness := openSingleVoter(host); freshness != raft.FreshnessLost {
		t.Errorf("the freshness without the last segment is %d", freshness)
	}
}

func TestVerifyReportsADamagedLastBatch(t *testing.T) {
	batches := ExtendLog(nil, 1, 3, 0)
	host, store := startVoter(t, batches)
	RequireNoError(t, store.Close())
	requireDamageCount(t, cloneWithRemovedLastBatch(t, host.cloneAfterPowerLoss(1), batches[2]), 0)
	DamageBatch(t, host.disk, testLogDirectory, batches[2])
	requireDamageCount(t, host, 1)
}

func TestVerifySeparatesALaggingLogFromAnIncompleteCopy(t *testing.T) {
	batches := ExtendLog(nil, 1, 40, 0)
	removeFiles := func(host machine, paths ...string) {
		for _, path := range paths {
			RequireNoError(t, host.disk.Remove(path))
		}
	}
	removeIndexFiles := func(host machine) {
		removeFiles(host, ListPaths(t, host.disk, testLogDirectory+"/sparse-index", ".idx")...)
	}
	truncateLastSegment := func(host machine) {
		paths := ListPaths(t, host.disk, testLogDirectory, ".seg")
		file, err := host.disk.OpenReadWrite(paths[len(paths)-1])
		RequireNoError(t, err)
		RequireNoError(t, errors.Join(file.Truncate(int64(len(batches[0])*2+120+len(batches[0])/2)), file.Close()))
	}
	for name, test := range map[string]struct {
		segmentBytes              int64
		hasSyncedIndex, isDamaged bool
		modify                    func(machine)
	}{
		"killed":                  {segmentBytes: 2000, hasSyncedIndex: true, modify: func(machine) {}},
		"power loss":              {segmentBytes: 2000, hasSyncedIndex: true, modify: removeIndexFiles},
		"v0.2.0":                  {segmentBytes: 2000, modify: func(machine) {}},
		"v0.2.0 with one segment": {segmentBytes: 6 << 20, modify: func(machine) {}},
		"v0.2.0, only the first segment": {segmentBytes: 2000, isDamaged: true, modify: func(host machine) {
			removeFiles(host, ListPaths(t, host.disk, testLogDirectory, ".seg")[1:]...)
			removeIndexFiles(host)
		}},
		"truncated copy":                 {segmentBytes: 6 << 20, hasSyncedIndex: true, isDamaged: true, modify: truncateLastSegment},
		"v0.2.0, truncated copy":         {segmentBytes: 6 << 20, isDamaged: true, modify: truncateLastSegment},
		"v0.2.0, copy lacks one segment": {segmentBytes: 2000, isDamaged: true, modify: func(host machine) { removeLastSegment(t, host) }},
		"v0.2.0, interrupted copy":       {segmentBytes: 2000, isDamaged: true, modify: func(host machine) { removeLastSegment(t, host); removeIndexFiles(host) }},
	} {
		t.Run(name, func(t *testing.T) {
			host := newMachine()
			host.segmentBytes = test.segmentBytes
			store, _ := host.openStore(t, raft.FreshnessUnknown)
			applyVerified(t, store, newState(1), batches[:35])
			applyVerified(t, store, nil, batches[35:36])
			writeStateCheckpoint(t, host, GetLogPosition(batches))
			RequireNoError(t, store.Close())
			if test.modify(host); !test.hasSyncedIndex {
				removeFiles(host, "/data/"+syncedIndexFileName)
			}
			report, err := Verify(host.disk, "/data")
			if err != nil || len(report.Damage) > 0 != test.isDamaged || report.UnstoredBatchCount == 4 == test.isDamaged {
				t.Errorf("Verify returned %+v and %v, expected isDamaged to be %t, and otherwise 4 unstored batches", report, err, test.isDamaged)
			}
			if survivor, err := OpenReadOnlyStore(host.disk, "/data"); err != nil || survivor.SyncedIndex != 40 {
				t.Errorf("OpenSurvivor returned %+v and %v, expected SyncedIndex 40", survivor, err)
			}
		})
	}
}
