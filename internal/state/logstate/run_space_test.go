package logstate

import (
	"context"
	"log/slog"
	"math"
	"os"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/state/keyversion"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// openIdleReplica returns a Replica whose Run has not started.
func openIdleReplica(log *testLog, directory string, leader *Client, reservedBytes int64) *Replica {
	return OpenReplica(Config{
		FS: vfs.OS, DataDirectory: directory, GetClusterID: func() event.ClusterID { return testClusterID },
		Log: log, GetLogBase: log.getBase, FetchSnapshot: leader.FetchSnapshot, Logger: slog.New(slog.DiscardHandler), ReservedBytes: reservedBytes,
		FetchArchivedState: func(context.Context, event.Index) (*Machine, error) { return nil, nil },
	})
}

func TestSnapshotUsesTheReserveOnlyIfNoReplayIsPossible(t *testing.T) {
	log, directory, run := writeStoredVersions(t)
	leader, _ := startReplica(t, log, directory.Path, nil)
	for _, base := range []event.LogPosition{{}, log.base} {
		replica := openIdleReplica(&testLog{logPosition: event.LogPosition{Index: 2 * maxReplayBatches}, base: base}, t.TempDir(), leader, math.MaxInt64)
		replica.fetchSnapshotIfBehind(t.Context())
		if isCopied := replica.GetVersionDirectory().HasRun(run); isCopied != (base.Index > 0) {
			t.Errorf("with the log's base at batch %d, isCopied is %t", base.Index, isCopied)
		}
	}
}

func TestAbandonedRunsAreRemovedWithoutACheckpoint(t *testing.T) {
	log, directory, run := writeStoredVersions(t)
	abandonedPath := directory.GetRunPath(run.ID + 1)
	if err := os.WriteFile(abandonedPath, []byte("run"), 0o600); err != nil {
		t.Fatal(err)
	}
	openIdleReplica(log, directory.Path, nil, 0).removeAbandonedRuns()
	if _, err := os.Stat(abandonedPath); err == nil || !directory.HasRun(run) {
		t.Fatalf("the abandoned run has the error %v, and the used one %v", err, directory.CheckRun(run))
	}
}

func TestRunsAreDiscardedOnlyForAVerifiedReplacement(t *testing.T) {
	for _, isLeaderDamaged := range []bool{false, true} {
		log, leaderDirectory, run := writeStoredVersions(t)
		if isLeaderDamaged {
			if err := os.WriteFile(leaderDirectory.GetRunPath(run.ID), make([]byte, run.CountBytes()), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		leader := NewClient(testUplink{Server{Replica: openIdleReplica(log, leaderDirectory.Path, nil, 0), Confirmer: log}, log})
		_, directory, _ := writeStoredVersions(t)
		err := openIdleReplica(log, directory.Path, leader, 0).DiscardObsoleteRuns(t.Context())
		if isKept := directory.HasRun(run); isKept != isLeaderDamaged || (err != nil) != isLeaderDamaged {
			t.Errorf("with isLeaderDamaged %t, isKept is %t for %s, and the error is %v", isLeaderDamaged, isKept, keyversion.GetFileName(run.ID), err)
		}
	}
}
