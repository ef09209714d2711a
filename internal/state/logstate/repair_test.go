package logstate

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// A bit that flips and later reads correctly stands for any read error.
func TestOnlyCopyOfTheStateOutlastsReadErrors(t *testing.T) {
	for name, test := range map[string]struct{ isTrimmed, isCheckpoint bool }{
		"run": {}, "run of a trimmed log": {isTrimmed: true}, "checkpoint": {isCheckpoint: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, directory, run := writeStoredVersions(t)
			if test.isTrimmed {
				machine, err := ReadCheckpoint(vfs.OS, directory.Path, testClusterID)
				if err != nil {
					t.Fatal(err)
				}
				machine.entries[TrimKey] = service.StateEntry{Key: TrimKey, Value: EncodeTrim(log.base, nil), Version: 1}
				if err := WriteCheckpoint(vfs.OS, directory.Path, testClusterID, machine); err != nil {
					t.Fatal(err)
				}
			}
			path := directory.GetRunPath(run.ID)
			if test.isCheckpoint {
				path = filepath.Join(directory.Path, CheckpointFileName)
			}
			flipBit := func() {
				contents, err := os.ReadFile(path)
				if err == nil {
					contents[100] ^= 1
					err = os.WriteFile(path, contents, 0o600)
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			leader, _ := startReplica(t, &testLog{}, t.TempDir(), nil)
			flipBit()
			var replica *Replica
			var client *Client
			for startCount := range 2 {
				var stop func()
				client, stop = startReplica(t, log, directory.Path, leader)
				replica = client.uplink.(testUplink).Replica
				err := replica.WaitUntil(t.Context(), func(*Machine) bool { return len(replica.damage.runs) > 0 || replica.damage.rebuildCause != nil })
				if _, hasTopic := replica.Get(TopicPrefix + "payments"); err != nil || hasTopic != test.isTrimmed || len(replica.ListDamageWarnings()) != 1 {
					t.Fatalf("the state has the topic: %t, with the warnings %q and %v", hasTopic, replica.ListDamageWarnings(), err)
				}
				if replica.RequestCheckpoint(); startCount == 0 {
					stop()
				}
			}
			flipBit()
			err := log.submitRecord(event.ControlRecord{})
			if err = errors.Join(err, replica.WaitUntil(t.Context(), func(machine *Machine) bool { return machine.LogPosition() == log.LogPosition() })); err != nil {
				t.Fatal(err)
			}
			expectStoredVersions(t, client)
		})
	}
}

// The caller removes segments that only this checkpoint replaces.
func TestCheckpointIsNotReadBeforeItIsDurable(t *testing.T) {
	disk := vfs.NewMemory()
	if err := disk.MkdirAll("/data"); err != nil {
		t.Fatal(err)
	}
	replica := OpenReplica(Config{FS: disk, DataDirectory: "/data", GetClusterID: func() event.ClusterID { return testClusterID }})
	disk.SetFaultHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSyncDirectory {
			return syscall.EIO
		}
		return nil
	})
	writeError := replica.storeSnapshot(testClusterID, replica.machine.Encode())
	if _, err := replica.ReadCheckpoint(); writeError == nil || err == nil {
		t.Errorf("the write returned %v and the read %v, expected two errors", writeError, err)
	}
}
