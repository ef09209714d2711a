package voterstore

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestLossOfARecordedLastBatchIsNoTornWrite(t *testing.T) {
	batches := ExtendLog(nil, 1, 3, 0)
	host, store := startVoter(t, batches)
	cloneWithRemovedLastBatch(t, host.cloneAfterPowerLoss(1), batches[2]).openStore(t, raft.FreshnessUnknown)
	RequireNoError(t, store.RecordSyncedIndex())
	host.clone().openStore(t, raft.FreshnessProven)
	host.cloneAfterPowerLoss(1).openStore(t, raft.FreshnessUnknown)

	host = cloneWithRemovedLastBatch(t, host.cloneAfterPowerLoss(1), batches[2])
	store, _ = host.openStore(t, raft.FreshnessLost)
	RequireNoError(t, store.RecordSyncedIndex())
	host.clone().openStore(t, raft.FreshnessLost)

	// A recovery may end with a shorter log, if the batch was not committed.
	applyVerified(t, store, newState(4), nil)
	host.cloneAfterPowerLoss(2).openStore(t, raft.FreshnessUnknown)
}

func TestTruncationOutdatesTheSyncedIndex(t *testing.T) {
	old := ExtendLog(nil, 1, 6, 5)
	host, store := startVoter(t, old)
	RequireNoError(t, store.RecordSyncedIndex())
	host.disk.SetFaultHook(func(vfs.Operation, string) error {
		host.cloneAfterPowerLoss(1).openStore(t, raft.FreshnessUnknown)
		return nil
	})
	applyVerified(t, store, nil, ExtendLog(old[:2], 2, 1, 5)[2:])
	RequireNoError(t, store.RecordSyncedIndex())
	host.cloneAfterPowerLoss(1).openStore(t, raft.FreshnessUnknown)
}

func TestDamagedSyncedIndexIsIgnored(t *testing.T) {
	original, store := startVoter(t, ExtendLog(nil, 1, 3, 0))
	RequireNoError(t, store.RecordSyncedIndex())
	for bitIndex := range int64(40 * 8) {
		host := original.cloneAfterPowerLoss(1)
		RequireNoError(t, host.disk.FlipBit("/data/"+syncedIndexFileName, bitIndex))
		host.openStore(t, raft.FreshnessUnknown)
	}
}

func TestLostLastSegmentIsFoundDirectlyAfterApply(t *testing.T) {
	batches := ExtendLog(nil, 1, 30, 0)
	host, store := startVoter(t, batches[:1])
	requireLoss := func(freshness raft.Freshness) {
		t.Helper()
		requireDamageCount(t, host.clone(), 0)
		copied := host.cloneAfterPowerLoss(1)
		removeLastSegment(t, copied)
		requireDamageCount(t, copied, 1)
		survivor, err := OpenReadOnlyStore(copied.disk, "/data")
		if err != nil || survivor.SyncedIndex <= survivor.Last.Index {
			t.Fatalf("OpenSurvivor returned %+v and %v, expected a SyncedIndex beyond Last", survivor.Salvager, err)
		}
		RequireNoError(t, survivor.Close())
		copied.openStore(t, freshness)
	}
	for i := 1; i < len(batches); i++ {
		var state *raft.HardState
		if i%7 == 0 {
			state = newState(event.Term(i))
		}
		applyVerified(t, store, state, batches[i:i+1])
		requireLoss(raft.FreshnessLost)
	}
	applyVerified(t, store, newState(99), nil)
	requireLoss(raft.FreshnessLost)
}

func TestLossOfABatchFoundAtOpenIsNoTornWrite(t *testing.T) {
	batches := ExtendLog(nil, 1, 3, 0)
	host, _ := startVoter(t, batches)
	host = host.cloneAfterPowerLoss(1)
	store, _ := host.openStore(t, raft.FreshnessUnknown)
	cloneWithRemovedLastBatch(t, host.cloneAfterPowerLoss(2), batches[2]).openStore(t, raft.FreshnessLost)
	applyVerified(t, store, newState(4), nil)
	cloneWithRemovedLastBatch(t, host.cloneAfterPowerLoss(2), batches[2]).openStore(t, raft.FreshnessLost)
}

func TestTruncatedLogPassesVerification(t *testing.T) {
	old := ExtendLog(nil, 1, 30, 5)
	host, store := startVoter(t, old)
	RequireNoError(t, store.RecordSyncedIndex())
	host.disk.SetFaultHook(func(vfs.Operation, string) error {
		survivor, err := OpenReadOnlyStore(host.clone().disk, "/data")
		if err != nil || survivor.SyncedIndex > survivor.Last.Index {
			t.Errorf("OpenSurvivor returned %+v and %v, expected no SyncedIndex beyond Last", survivor.Salvager, err)
		}
		return nil
	})
	applyVerified(t, store, nil, ExtendLog(old[:7], 2, 1, 5)[7:])
	requireDamageCount(t, host.clone(), 0)
}
