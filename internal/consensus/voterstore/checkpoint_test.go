package voterstore

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/dedup"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// startIndexedVoter is startVoter with an index and a state checkpoint of the first indexedCount batches.
func startIndexedVoter(t *testing.T, batches []event.Batch, indexedCount int) (machine, *Store) {
	host, store := startVoter(t, batches)
	index := openIndex(t, store)
	defer index.Close()
	for _, batch := range batches[:indexedCount] {
		RequireNoError(t, index.Insert(batch))
	}
	index.SealTable()
	finishMaintenance(t, index)
	RequireNoError(t, logstate.WriteCheckpoint(host.disk, "/data", newState(3).ClusterID, logstate.NewMachine(index.LogPosition())))
	return host, store
}

func openIndex(t *testing.T, store *Store) *dedup.Index {
	index, err := dedup.Open(dedup.Config{FS: store.config.FS, Directory: store.getPath(dedup.DirectoryName), Hash: dedup.SipHash, MemoryBytes: 64 << 10})
	RequireNoError(t, err)
	return index
}

// finishMaintenance also empties an index that is damaged or discarded.
func finishMaintenance(t *testing.T, index *dedup.Index) {
	for backlog := 1; backlog > 0; {
		var err error
		if backlog, err = index.Maintain(); !errors.Is(err, dedup.ErrDamaged) {
			RequireNoError(t, err)
		}
	}
}

func openCheckpoint(t *testing.T, store *Store) *CheckpointSource {
	source, err := store.OpenCheckpoint(newState(3).ClusterID)
	RequireNoError(t, err)
	t.Cleanup(source.Close)
	return source
}

func copyCheckpoint(t *testing.T, source *CheckpointSource, store *Store) (copiedBytes int64, err error) {
	staged, err := store.BeginCheckpointCopy(source.Checkpoint, 0)
	RequireNoError(t, err)
	position, copiedBytes := staged.GetNextPosition()
	for remainingBytes := copiedBytes; remainingBytes > 0; position, remainingBytes = staged.GetNextPosition() {
		chunk, err := source.ReadChunk(position, 256<<10)
		RequireNoError(t, errors.Join(err, staged.WriteChunk(chunk)))
	}
	return copiedBytes, staged.Finish()
}

// checkEveryInterruption opens the disk as a kill or a power loss before each file operation of run would leave it.
func checkEveryInterruption(t *testing.T, host machine, run func(), check func(machine, *Store)) {
	var interrupted []machine
	host.setFaultHook(func(vfs.Operation, string) error {
		interrupted = append(interrupted, host.clone())
		return nil
	})
	run()
	host.setFaultHook(nil)
	for i, killed := range append(interrupted, host.clone()) {
		// Several seeds keep different subsets of the unsynced changes.
		for seed := range uint64(4) {
			rebooted := killed.cloneAfterPowerLoss(uint64(i) + 1000*seed)
			store, _ := rebooted.openStore(t, raft.FreshnessUnknown)
			check(rebooted, store)
		}
		store, _ := killed.openStore(t, raft.FreshnessProven)
		check(killed, store)
	}
}

func TestRemovePrefixStopsAtTheIndexAndSurvivesCrashes(t *testing.T) {
	batches := ExtendLog(nil, 3, 60, 1)
	host, store := startIndexedVoter(t, batches, 40)
	checkEveryInterruption(t, host, func() { RequireNoError(t, store.RemovePrefix(55)) }, func(current machine, reopened *Store) {
		RequireStored(t, reopened.Log(), batches[reopened.Log().Base().Index:])
		RequireNoError(t, reopened.Close())
		if report, err := Verify(current.disk, "/data"); err != nil || len(report.Damage) > 0 {
			t.Fatalf("Verify returned %+v and %v", report, err)
		}
	})
	if base := store.Log().Base().Index; base < 30 || base >= 40 {
		t.Errorf("the base is %d, expected the last segment boundary below 40", base)
	}
}

func TestCheckpointInstallationIsAtomic(t *testing.T) {
	batches := ExtendLog(nil, 3, 60, 50)
	_, peer := startIndexedVoter(t, batches, 40)
	RequireNoError(t, peer.RemovePrefix(40))
	source := openCheckpoint(t, peer)
	for name, test := range map[string]struct {
		stored               []event.Batch
		installedLogPosition event.LogPosition
	}{
		"empty": {nil, source.Base}, "behind": {batches[:9], source.Base},
		"conflicting": {ExtendLog(batches[:9], 2, 40, 50), source.Base}, "ahead": {batches[:50], batches[49].LogPosition()},
	} {
		t.Run(name, func(t *testing.T) {
			host, store := startVoter(t, test.stored)
			checkEveryInterruption(t, host, func() {
				_, err := copyCheckpoint(t, source, store)
				RequireNoError(t, errors.Join(err, store.Close()))
				if _, image := host.openStore(t, raft.FreshnessProven); image.Committed != source.Base {
					t.Errorf("the commit position is %+v, expected %+v", image.Committed, source.Base)
				}
			}, func(_ machine, reopened *Store) {
				logPosition := reopened.Log().LogPosition()
				if reopened.Log().Base().Index == 0 && logPosition == GetLogPosition(test.stored) {
					RequireStored(t, reopened.Log(), test.stored)
					return
				}
				if logPosition != test.installedLogPosition || reopened.FindIndexedPrefix() != 39 {
					t.Fatalf("the log ends at %d and the index covers %d", logPosition.Index, reopened.FindIndexedPrefix())
				}
				applyVerified(t, reopened, nil, []event.Batch{BuildBatch(logPosition, 4, 0)})
				applyVerified(t, reopened, nil, batches[logPosition.Index:])
				RequireStored(t, reopened.Log(), batches[source.Base.Index:])
			})
		})
	}
}

func TestCopyOntoAFullDiskFreesObsoleteFilesAndSurvivesCrashes(t *testing.T) {
	batches := ExtendLog(nil, 3, 90, 1)
	_, peer := startIndexedVoter(t, batches, 70)
	RequireNoError(t, peer.RemovePrefix(70))
	source := openCheckpoint(t, peer)
	for _, stored := range [][]event.Batch{batches[:60], batches} {
		host, store := startIndexedVoter(t, stored, 20)
		const capacityBytes = 1 << 30
		host.disk.SetCapacity(capacityBytes)
		freeBytes, err := host.disk.GetFreeBytes("/data")
		RequireNoError(t, err)
		host.disk.SetCapacity(capacityBytes - freeBytes)
		checkEveryInterruption(t, host, func() {
			index := openIndex(t, store)
			index.Discard()
			finishMaintenance(t, index)
			index.Close()
			_, err := store.BeginCheckpointCopy(source.Checkpoint, GetLogPosition(stored).Index)
			RequireNoError(t, err)
			_, err = copyCheckpoint(t, source, store)
			RequireNoError(t, errors.Join(err, store.Close()))
			if installed, _ := host.openStore(t, raft.FreshnessProven); !installed.HasInstalledCheckpoint() || installed.MeasureIndexBytes() != peer.MeasureIndexBytes() {
				t.Errorf("the index has %d bytes, expected the source's %d", installed.MeasureIndexBytes(), peer.MeasureIndexBytes())
			}
		}, func(_ machine, reopened *Store) {
			// The end of the log decides votes, and only the source's removed prefix is known to be archived.
			base, logPosition := reopened.Log().Base(), reopened.Log().LogPosition()
			if logPosition.Index < GetLogPosition(stored).Index || base.Index > source.Base.Index {
				t.Fatalf("the log has the batches after %d through %d", base.Index, logPosition.Index)
			}
			if base != logPosition {
				RequireStored(t, reopened.Log(), batches[base.Index:logPosition.Index])
			}
			requireExactIndex(t, reopened, batches)
		})
	}
}

// requireExactIndex checks that the index finds every request ID through its own log position.
func requireExactIndex(t *testing.T, store *Store, batches []event.Batch) {
	index := openIndex(t, store)
	defer index.Close()
	finishMaintenance(t, index)
	RequireNoError(t, index.Insert(batches[index.GetNextIndex()-1]))
	for _, batch := range batches[:index.LogPosition().Index] {
		for entry := range batch.Directory() {
			if absentBefore := index.Probe(string(entry.RequestID)); absentBefore > entry.Offset {
				t.Fatalf("the request ID at offset %d is reported absent before offset %d", entry.Offset, absentBefore)
			}
		}
	}
}

func TestCheckpointIsInstalledOnlyOnceALossIsRecorded(t *testing.T) {
	batches := ExtendLog(nil, 3, 60, 9)
	_, peer := startIndexedVoter(t, batches, 40)
	RequireNoError(t, peer.RemovePrefix(40))
	host, store := startVoter(t, batches[:9])
	DamageBatch(t, host.disk, testLogDirectory, batches[6])
	for _, expected := range []raft.Freshness{raft.FreshnessLost, raft.FreshnessUnknown} {
		_, err := copyCheckpoint(t, openCheckpoint(t, peer), store)
		RequireNoError(t, errors.Join(err, store.Close()))
		if store, _ = host.openStore(t, expected); (store.Log().Base().Index == 0) != (expected == raft.FreshnessLost) {
			t.Fatalf("with freshness %d the base is %d", expected, store.Log().Base().Index)
		}
		state := newState(3)
		state.HasLostData = true
		RequireNoError(t, store.Apply([]raft.DiskWrite{{State: state}}))
	}
}

func TestCheckpointCopyResumesAndRejectsDamage(t *testing.T) {
	peerHost, peer := startIndexedVoter(t, ExtendLog(nil, 3, 20, 1), 20)
	source := openCheckpoint(t, peer)
	source.addContents("index/large", make([]byte, 2*stagingSyncBytes+1))
	host, store := startVoter(t, nil)
	runPath := peer.getPath(source.Files[1].Path)
	RequireNoError(t, peerHost.disk.FlipBit(runPath, 7))
	// A source of release v0.2.0 does not verify what it sends.
	unverified, err := peerHost.disk.Open(runPath)
	RequireNoError(t, err)
	source.contents[1] = unverified
	if _, err := copyCheckpoint(t, source, store); err == nil {
		t.Fatal("a damaged index was accepted")
	}
	RequireNoError(t, peerHost.disk.FlipBit(runPath, 7))
	store, _ = host.cloneAfterPowerLoss(1).openStore(t, raft.FreshnessUnknown)
	if copiedBytes, err := copyCheckpoint(t, source, store); err != nil || copiedBytes >= stagingSyncBytes {
		t.Errorf("the second copy took %d bytes and returned %v", copiedBytes, err)
	}
}

func FuzzDecodeCheckpoint(f *testing.F) {
	f.Add((&Checkpoint{Base: event.LogPosition{Index: 4}, Files: []CheckpointFile{{Path: "index/manifest", ContentID: 1, Size: 2}}}).Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if decoded, err := DecodeCheckpoint(payload); err == nil && !bytes.Equal(decoded.Encode(), payload) {
			t.Fatalf("%x decodes as %+v", payload, decoded)
		}
	})
}

func FuzzDecodeOrigin(f *testing.F) {
	encoded := origin{source: event.ClusterID{1}, base: event.LogPosition{Index: 4}, logPosition: event.LogPosition{Index: 5}}.encode()
	siblingID := event.ClusterID{2}
	f.Add(encoded)
	f.Add(slices.Concat([]byte{siblingOriginVersion}, encoded[1:], siblingID[:]))
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeOrigin(payload)
		if err != nil {
			return
		}
		expected := payload
		if payload[0] == siblingOriginVersion {
			expected = slices.Concat([]byte{originVersion}, payload[1:len(payload)-len(siblingID)])
		}
		if !bytes.Equal(decoded.encode(), expected) {
			t.Fatalf("%x decodes as %+v", payload, decoded)
		}
	})
}

func TestVerifyAcceptsAKillDuringACheckpointCopy(t *testing.T) {
	batches := ExtendLog(nil, 3, 60, 50)
	_, peer := startIndexedVoter(t, batches, 40)
	RequireNoError(t, peer.RemovePrefix(40))
	for _, storedCount := range []int{9, 25} {
		host, store := startIndexedVoter(t, batches[:storedCount], 5)
		var interrupted []machine
		host.setFaultHook(func(vfs.Operation, string) error {
			interrupted = append(interrupted, host.clone())
			return nil
		})
		_, err := copyCheckpoint(t, openCheckpoint(t, peer), store)
		RequireNoError(t, errors.Join(err, store.Close()))
		store, _ = host.openStore(t, raft.FreshnessProven)
		applyVerified(t, store, nil, batches[peer.Log().Base().Index:38])
		host.setFaultHook(nil)
		for _, killed := range append(interrupted, host.clone()) {
			requireDamageCount(t, killed, 0)
		}
	}
}
