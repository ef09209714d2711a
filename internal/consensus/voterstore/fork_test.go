package voterstore

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestForkSurvivesACrashAtEveryOperation(t *testing.T) {
	t.Parallel()
	batches, clusterID := ExtendLog(nil, 3, 40, 1), event.ClusterID{2}
	host, store := startVoter(t, batches)
	RequireNoError(t, store.Close())
	forkDirectory := func(forked machine) {
		voters := []service.Endpoint{{Name: "a", Address: "new:1"}, {Name: "b", Address: "new:2"}, {Name: "c", Address: "new:3"}}
		RequireNoError(t, ForkDirectory(forked.disk, "/data", newState(3).ClusterID, clusterID, "b", voters))
	}
	var snapshots []machine
	host.setFaultHook(func(operation vfs.Operation, _ string) error {
		if !isReadOnly(operation) {
			snapshots = append(snapshots, host.clone())
		}
		return nil
	})
	forkDirectory(host)
	for _, snapshot := range snapshots {
		for seed := range uint64(5) {
			for _, restarted := range []machine{snapshot.clone(), snapshot.cloneAfterPowerLoss(seed)} {
				forkDirectory(restarted)
				// Open makes a killed process's last state write durable.
				reopened, _ := restarted.openStore(t, raft.FreshnessUnknown)
				RequireNoError(t, reopened.Close())
				restarted = restarted.cloneAfterPowerLoss(seed)
				if report, err := Verify(restarted.disk, "/data"); err != nil || len(report.Damage) > 0 {
					t.Fatalf("Verify returned the damage %+v and the error %v", report.Damage, err)
				}
				reopened, image := restarted.openStore(t, raft.FreshnessUnknown)
				if RequireStored(t, reopened.Log(), batches); image.State.ClusterID != clusterID || image.State.Vector[1].Address != "new:2" {
					t.Fatalf("the state is %+v, expected that of the fork", image.State)
				}
			}
		}
	}
}
