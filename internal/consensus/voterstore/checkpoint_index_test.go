package voterstore

import (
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
