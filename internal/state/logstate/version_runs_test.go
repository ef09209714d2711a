package logstate

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/keyversion"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// storedKeyCount fills several chunks of a transfer.
const storedKeyCount = 50_000

// writeStoredVersions returns a log that cannot be replayed, and a directory whose checkpoint has key N at version N in one run.
func writeStoredVersions(t *testing.T) (*testLog, keyversion.Directory, keyversion.Run) {
	topic := event.StateWrite{Key: TopicPrefix + "payments", Value: EncodeTopic(service.Topic{Name: "payments", PartitionCount: 1, IsVersioned: true})}
	batch := event.BuildControlBatch(event.LogPosition{}, 1, 0, 0, []event.ControlRecord{{Ticket: event.IdempotencyToken{Nonce: 1}, StateWrite: topic}})
	machine, directory := NewMachine(event.LogPosition{}), keyversion.Directory{FS: vfs.OS, Path: t.TempDir()}
	machine.featureLevel = wire.FeatureLevel4
	err := machine.Apply(batch)
	for number := range uint64(storedKeyCount) {
		machine.versions.Set(keyversion.JoinKey("payments", fmt.Sprint(number+1)), service.KeyVersion{Version: number + 1}, MaxVersionTableKiB<<10)
	}
	machine.versions.EndTable()
	if err = errors.Join(err, machine.versions.MoveTo(t.Context(), directory), WriteCheckpoint(vfs.OS, directory.Path, testClusterID, machine)); err != nil {
		t.Fatal(err)
	}
	return &testLog{batches: []event.Batch{batch}, logPosition: batch.LogPosition(), base: batch.LogPosition(), firstIndex: 2}, directory, machine.versions.ListRuns()[0]
}

func expectStoredVersions(t *testing.T, client *Client) {
	t.Helper()
	for key, expected := range map[string]uint64{"1": 1, "777": 777, fmt.Sprint(storedKeyCount): storedKeyCount, "absent": 0} {
		if newest, err := client.GetKeyVersion(t.Context(), "payments", []byte(key)); err != nil || newest.Version != expected {
			t.Fatalf("key %s has version %d and %v, expected %d", key, newest.Version, err, expected)
		}
	}
}

func TestSnapshotIsInstalledWithItsRuns(t *testing.T) {
	log, directory, _ := writeStoredVersions(t)
	leader, _ := startReplica(t, log, directory.Path, nil)
	copyPath := t.TempDir()
	client, stop := startReplica(t, log, copyPath, leader)
	expectStoredVersions(t, client)
	stop()
	restarted, _ := startReplica(t, log, copyPath, nil)
	expectStoredVersions(t, restarted)
}

func TestScrubReplacesADamagedRunFromTheLeader(t *testing.T) {
	log, directory, _ := writeStoredVersions(t)
	leader, _ := startReplica(t, log, directory.Path, nil)
	_, damaged, run := writeStoredVersions(t)
	contents, err := os.ReadFile(damaged.GetRunPath(run.ID))
	contents[100]++
	if err = errors.Join(err, os.WriteFile(damaged.GetRunPath(run.ID), contents, 0o600)); err != nil || countDamage(damaged.Path, testClusterID) != 1 {
		t.Fatalf("Verify accepted a damaged run (write error: %v)", err)
	}
	client, _ := startReplica(t, log, damaged.Path, leader)
	replica := client.uplink.(testUplink).Replica
	opened, _ := replica.listRuns()
	if err := replica.WaitUntil(t.Context(), func(machine *Machine) bool { return machine != opened && machine.LogPosition() == log.LogPosition() }); err != nil {
		t.Fatal(err)
	}
	expectStoredVersions(t, client)
	if count := countDamage(damaged.Path, testClusterID); count != 0 {
		t.Fatalf("%d files are still damaged", count)
	}
}
