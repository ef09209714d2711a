package logstate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// testLog commits each record at once, and twice.
type testLog struct {
	changed     notify.Broadcast
	mutex       sync.Mutex
	batches     []event.Batch
	logPosition event.LogPosition
	// Reads below firstIndex block.
	firstIndex event.Index
	base       event.LogPosition
}

func (l *testLog) LogPosition() event.LogPosition {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.logPosition
}

func (l *testLog) getBase() event.LogPosition {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.base
}

func (l *testLog) ConfirmCommit(context.Context) (event.LogPosition, error) {
	return l.LogPosition(), nil
}

func (l *testLog) submitRecord(record event.ControlRecord) error {
	defer l.changed.Notify()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for range 2 {
		batch := event.BuildControlBatch(l.logPosition, 1, 0, 0, []event.ControlRecord{record})
		l.batches, l.logPosition = append(l.batches, batch), batch.LogPosition()
	}
	return nil
}

func (l *testLog) ReadBatches(ctx context.Context, from event.Index, _ int) ([]event.Batch, error) {
	for ctx.Err() == nil {
		changed := l.changed.Subscribe()
		l.mutex.Lock()
		batches := l.batches
		l.mutex.Unlock()
		if from >= l.firstIndex && int(from) <= len(batches) {
			return batches[from-1:], nil
		}
		notify.Wait(ctx, changed)
	}
	return nil, ctx.Err()
}

type testUplink struct {
	Server
	*testLog
}

var testClusterID = event.ClusterID{1}

func startReplica(t *testing.T, log *testLog, directory string, leader *Client) (client *Client, stop func()) {
	replica := OpenReplica(Config{
		FS: vfs.OS, DataDirectory: directory, GetClusterID: func() event.ClusterID { return testClusterID },
		Log: log, GetLogBase: log.getBase, FetchSnapshot: leader.FetchSnapshot, Logger: slog.New(slog.DiscardHandler),
		FetchArchivedState: func(context.Context, event.Index) (*Machine, error) { return nil, nil },
	})
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { _ = replica.Run(ctx) })
	stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(stop)
	return NewClient(testUplink{Server{Replica: replica, Confirmer: log, Submit: log.submitRecord}, log}), stop
}

// writeCheckpointedLog returns a log in which cursor/a has value, and a directory with its checkpoint.
func writeCheckpointedLog(t *testing.T, value string, writeCount int) (log *testLog, directory string) {
	log, directory = &testLog{}, t.TempDir()
	client, stop := startReplica(t, log, directory, nil)
	defer stop()
	for range writeCount {
		if err := client.PutState(t.Context(), "cursor/a", []byte(value)); err != nil {
			t.Fatal(err)
		}
	}
	expectState(t, client, value)
	return log, directory
}

func expectState(t *testing.T, client *Client, expected string) {
	t.Helper()
	if entry, err := client.GetEntry(t.Context(), "cursor/a"); err != nil || string(entry.Value) != expected {
		t.Fatalf("GetEntry returned %q and %v, expected %q", entry.Value, err, expected)
	}
}

func countDamage(directory string, clusterID event.ClusterID) (count int) {
	Verify(vfs.OS, directory, clusterID, func(string, string) { count++ })
	return count
}

func TestRestartReadsNoBatchBeforeCheckpoint(t *testing.T) {
	log, directory := writeCheckpointedLog(t, "saved", 1)
	log.firstIndex = log.logPosition.Index + 1
	client, _ := startReplica(t, log, directory, nil)
	expectState(t, client, "saved")
}

func TestDamagedCheckpointIsReportedAndRebuilt(t *testing.T) {
	log, directory := writeCheckpointedLog(t, "saved", 1)
	if countDamage(directory, event.ClusterID{2}) != 1 {
		t.Fatal("Verify accepted the checkpoint of another cluster")
	}
	if err := vfs.WriteFile(vfs.OS, directory+"/"+CheckpointFileName, []byte("garbage")); err != nil || countDamage(directory, testClusterID) != 1 {
		t.Fatalf("Verify accepted a damaged checkpoint (write error: %v)", err)
	}
	client, stop := startReplica(t, log, directory, nil)
	expectState(t, client, "saved")
	if stop(); countDamage(directory, testClusterID) != 0 {
		t.Fatal("the checkpoint was not rewritten")
	}
}

func TestCheckpointOffTheChecksumChainIsDiscarded(t *testing.T) {
	_, directory := writeCheckpointedLog(t, "other history", 1)
	log, _ := writeCheckpointedLog(t, "saved", 1)
	_ = log.submitRecord(event.ControlRecord{})
	client, _ := startReplica(t, log, directory, nil)
	expectState(t, client, "saved")
}

func TestEmptyVoterCopiesSnapshotInsteadOfTheLog(t *testing.T) {
	log, directory := writeCheckpointedLog(t, "saved", maxReplayBatches)
	log.firstIndex = log.logPosition.Index + 1
	leader, _ := startReplica(t, log, directory, nil)
	client, _ := startReplica(t, log, t.TempDir(), leader)
	expectState(t, client, "saved")
	if err := client.PutState(t.Context(), "cursor/a", []byte("later")); err != nil {
		t.Fatal(err)
	}
	expectState(t, client, "later")
}

func TestContendedWritesSucceedAndInvalidOnesFail(t *testing.T) {
	client, _ := startReplica(t, &testLog{}, t.TempDir(), nil)
	expectResult := func(key string, value []byte, expected error) {
		if err := client.PutState(t.Context(), key, value); !errors.Is(err, expected) {
			t.Errorf("PutState of %.20q returned %v, expected %v", key, err, expected)
		}
	}
	var group sync.WaitGroup
	for i := range 16 {
		group.Go(func() { expectResult("cursor/a", fmt.Append(nil, i), nil) })
	}
	group.Wait()
	expectResult("other/a", nil, problem.InvalidRequest)
	expectResult("cursor/"+strings.Repeat("a", MaxKeyBytes), nil, problem.TooLarge)
	expectResult("cursor/a", make([]byte, MaxValueBytes+1), problem.TooLarge)
	expectResult("cursor/a", nil, nil)
	if _, err := client.GetEntry(t.Context(), "cursor/a"); !errors.Is(err, problem.NotFound) {
		t.Fatalf("GetEntry of a deleted key returned %v", err)
	}
}

func TestEmptyVoterCopiesSnapshotInsteadOfAShortArchivedLog(t *testing.T) {
	log, directory := writeCheckpointedLog(t, "saved", 1)
	log.firstIndex, log.base = log.logPosition.Index+1, log.logPosition
	leader, _ := startReplica(t, log, directory, nil)
	client, _ := startReplica(t, log, t.TempDir(), leader)
	expectState(t, client, "saved")
}
