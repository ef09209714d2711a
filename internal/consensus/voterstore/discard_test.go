package voterstore

import (
	"testing"

	"github.com/quorlog/quorlog/internal/consensus/raft"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestCrashWhileDiscardingLostBatchesKeepsTheOthers(t *testing.T) {
	old := ExtendLog(nil, 1, 30, 15)
	original, _ := startVoter(t, old)
	crashCount := 0
	for keptCount := 14; keptCount < 29; keptCount++ {
		host := original.cloneAfterPowerLoss(1)
		DamageBatch(t, host.disk, testLogDirectory, old[keptCount])
		store, _ := host.openStore(t, raft.FreshnessLost)
		RequireNoError(t, store.Apply([]raft.DiskWrite{{State: newState(4)}}))
		proven := host.clone()
		provenStore, _ := proven.openStore(t, raft.FreshnessLost)
		RequireNoError(t, provenStore.marker.write(provenStore.describeDisk()))
		proven = proven.clone()
		for index, target := range []machine{host, proven} {
			target.setFaultHook(func(vfs.Operation, string) error {
				if index == 1 {
					target.clone().openStore(t, raft.FreshnessProven)
				}
				for _, crashed := range []machine{target.clone(), target.cloneAfterPowerLoss(uint64(crashCount))} {
					crashCount++
					reopened, _, err := Open(crashed.getConfig())
					RequireNoError(t, err)
					RequireStored(t, reopened.Log(), old[:keptCount])
				}
				return nil
			})
		}
		applyVerified(t, store, nil, nil)
		proven.openStore(t, raft.FreshnessProven)
	}
	t.Log(crashCount, "crashes")
}
