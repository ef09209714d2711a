package voterstore

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/segment"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func copyStateFiles(t T, source, destination *vfs.Memory) {
	for _, name := range stateFileNames {
		RequireNoError(t, vfs.WriteFile(destination, "/data/"+name, ReadFile(t, source, "/data/"+name)))
	}
}

func TestWipedVoterIsNeverProvenBeforeItIsVerified(t *testing.T) {
	batches := ExtendLog(nil, 1, 10, 0)
	host, _ := startVoter(t, batches[:3])
	host = host.cloneWithDisk(vfs.NewMemory())
	host.openStore(t, raft.FreshnessLost)
	host = host.clone()
	store, _ := host.openStore(t, raft.FreshnessLost)
	host.disk.SetFaultHook(func(vfs.Operation, string) error {
		host.clone().openStore(t, raft.FreshnessUnknown)
		return nil
	})
	RequireNoError(t, store.Apply([]raft.DiskWrite{{State: newState(3), Batches: batches[:5]}}))
	RequireNoError(t, store.Apply([]raft.DiskWrite{{Batches: batches[5:]}, {IsVerified: true}}))
	host.clone().openStore(t, raft.FreshnessProven)
	RequireNoError(t, store.Apply([]raft.DiskWrite{{IsVerified: true}, {}}))
	host.clone().openStore(t, raft.FreshnessUnknown)
}

func TestRollbackAcrossATruncationIsLost(t *testing.T) {
	old := ExtendLog(nil, 2, 100, 10)
	host, store := startVoter(t, old)
	image := host.disk.Clone()
	applyVerified(t, store, nil, ExtendLog(old[:94], 3, 1, 10)[94:])
	host.cloneWithDisk(image).openStore(t, raft.FreshnessLost)

	onlyLogRolledBack := host.cloneWithDisk(image)
	copyStateFiles(t, host.disk, onlyLogRolledBack.disk)
	onlyLogRolledBack.openStore(t, raft.FreshnessLost)

	onlyStateRolledBack := host.clone()
	copyStateFiles(t, image, onlyStateRolledBack.disk)
	onlyStateRolledBack.openStore(t, raft.FreshnessLost)
}

func TestImageOfAnEarlierIncarnationIsLost(t *testing.T) {
	batches := ExtendLog(nil, 1, 10, 0)
	host, store := startVoter(t, batches)
	applyVerified(t, store, newState(4), nil)
	image := host.disk
	host = host.cloneWithDisk(vfs.NewMemory())
	store, _ = host.openStore(t, raft.FreshnessLost)
	state := newState(4)
	state.Vector[1].Number++
	RequireNoError(t, store.Apply([]raft.DiskWrite{{State: state}, {IsVerified: true, Batches: batches}}))
	host.cloneWithDisk(image).openStore(t, raft.FreshnessLost)
}

func TestMarkerCoversTheTailThatOpenReports(t *testing.T) {
	batches := ExtendLog(nil, 1, 4, 0)
	host, store := startVoter(t, batches[:3])
	before := host.clone()
	applyVerified(t, store, nil, batches[3:])
	killedBeforeMarkerUpdate := before.cloneWithDisk(host.disk)
	killedBeforeMarkerUpdate.openStore(t, raft.FreshnessProven)
	killedBeforeMarkerUpdate.cloneWithDisk(before.disk).openStore(t, raft.FreshnessLost)
}

func TestAnyMissingSegmentIsLost(t *testing.T) {
	original, _ := startVoter(t, ExtendLog(nil, 1, 40, 0))
	for _, path := range ListPaths(t, original.disk, testLogDirectory, ".seg") {
		host := original.clone()
		RequireNoError(t, host.disk.Remove(path))
		host.openStore(t, raft.FreshnessLost)
	}
}

func TestCommittedDamageIsListedAndRepaired(t *testing.T) {
	batches := ExtendLog(ExtendLog(nil, 1, 19, 0), 2, 1, 0)
	host, _ := startVoter(t, batches)
	DamageBatch(t, host.disk, testLogDirectory, batches[18])
	store, image := host.clone().openStore(t, raft.FreshnessProven)
	if image.Committed != batches[18].LogPosition() || !slices.Equal(store.ListDamage(), []segment.Range{{First: 19, Last: 19}}) {
		t.Fatalf("committed tip is %+v and damage is %v", image.Committed, store.ListDamage())
	}
	RequireNoError(t, store.Repair(batches[18:19]))
	RequireStored(t, store.Log(), batches)
}

func TestTruncationDirectlyAfterDamage(t *testing.T) {
	for keptCount := 1; keptCount < 15; keptCount++ {
		old := ExtendLog(nil, 1, keptCount+1, 0)
		batches := ExtendLog(old[:keptCount], 2, 3, 0)
		host, _ := startVoter(t, old)
		host = host.clone()
		DamageBatch(t, host.disk, testLogDirectory, old[keptCount-1])
		store, _ := host.openStore(t, raft.FreshnessProven)
		applyVerified(t, store, nil, batches[keptCount:])
		RequireNoError(t, store.Repair(batches))
		store, image := host.clone().openStore(t, raft.FreshnessProven)
		matchModel(t, store, image, []model{{state: *newState(3), log: batches}})
	}
}

func TestUncommittedDamageEndsTheLogAndStaysOnDiskUntilVerified(t *testing.T) {
	old := ExtendLog(nil, 1, 30, 15)
	original, _ := startVoter(t, old)
	for keptCount := 14; keptCount < 29; keptCount++ {
		host := original.cloneAfterPowerLoss(1)
		path := DamageBatch(t, host.disk, testLogDirectory, old[keptCount])
		contents := ReadFile(t, host.disk, path)
		store, image := host.openStore(t, raft.FreshnessLost)
		if !AreEqual(image.Tail, old[14:keptCount]) || len(store.ListDamage()) > 0 {
			t.Fatalf("damage after batch %d: the tail has %d batches and damage is %v", keptCount, len(image.Tail), store.ListDamage())
		}
		RequireNoError(t, store.Apply([]raft.DiskWrite{{State: newState(4)}}))
		host.clone().openStore(t, raft.FreshnessLost)
		if !slices.Equal(ReadFile(t, host.disk, path), contents) {
			t.Fatalf("%s changed before the voter was verified", path)
		}
		applyVerified(t, store, nil, nil)
		host.cloneAfterPowerLoss(2).openStore(t, raft.FreshnessUnknown)
		host.setFaultHook(func(vfs.Operation, string) error {
			host.clone().openStore(t, raft.FreshnessProven)
			return nil
		})
		batches := ExtendLog(old[:keptCount], 4, 1, 0)
		applyVerified(t, store, nil, batches[keptCount:])
		store, image = host.cloneAfterPowerLoss(2).openStore(t, raft.FreshnessUnknown)
		matchModel(t, store, image, []model{{state: *newState(4), log: batches}})
	}
}

func TestDamageToTheLastAcknowledgedBatchIsLost(t *testing.T) {
	batches := ExtendLog(nil, 1, 3, 0)
	host, _ := startVoter(t, batches)
	DamageBatch(t, host.disk, testLogDirectory, batches[2])
	host.clone().openStore(t, raft.FreshnessLost)
}

func TestOneDamagedStateCopyIsRestoredFromTheOther(t *testing.T) {
	host, _ := startVoter(t, ExtendLog(nil, 1, 3, 0))
	for bitIndex := int64(0); bitIndex < 130*8; bitIndex += 7 {
		for _, name := range stateFileNames {
			host = host.clone()
			RequireNoError(t, host.disk.FlipBit("/data/"+name, bitIndex))
			if _, image := host.openStore(t, raft.FreshnessProven); image.State != *newState(3) {
				t.Fatalf("bit %d of %s: state is %+v", bitIndex, name, image.State)
			}
		}
	}
}

func TestScrubRestoresStateCopies(t *testing.T) {
	host, store := startVoter(t, nil)
	for _, name := range stateFileNames {
		RequireNoError(t, host.disk.FlipBit("/data/"+name, 50))
	}
	_, err := store.ScrubNext(1000)
	RequireNoError(t, err)
	host.clone().openStore(t, raft.FreshnessProven)
}

func TestLogWithoutStateIsLostAndKeepsItsCluster(t *testing.T) {
	batches := ExtendLog(nil, 1, 10, 0)
	original, _ := startVoter(t, batches)
	for _, destroyFile := range []func(*vfs.Memory, string) error{
		(*vfs.Memory).Remove,
		func(memory *vfs.Memory, path string) error { return memory.FlipBit(path, 50) },
	} {
		host := original.cloneAfterPowerLoss(1)
		for _, name := range stateFileNames {
			RequireNoError(t, destroyFile(host.disk, "/data/"+name))
		}
		store, image := host.openStore(t, raft.FreshnessLost)
		matchModel(t, store, image, []model{{log: batches}})
		foreign := &raft.HardState{ClusterID: event.ClusterID{2}}
		requireErrorText(t, store.Apply([]raft.DiskWrite{{State: foreign}}), "belongs to cluster 01")
		store, _ = host.clone().openStore(t, raft.FreshnessLost)
		RequireNoError(t, store.Apply([]raft.DiskWrite{{State: newState(5)}}))
	}
}

func TestTruncationBetweenDamagedBatches(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		for keptCount := 1; keptCount < 15; keptCount++ {
			for commitLag := event.Index(1); commitLag < 4; commitLag++ {
				old := ExtendLog(nil, 1, keptCount+2, commitLag)
				batches := ExtendLog(old[:keptCount], 2, 3, 0)
				host, store := startVoter(t, old)
				if isRestarted {
					host = host.clone()
					store, _ = host.openStore(t, raft.FreshnessProven)
				}
				DamageBatch(t, host.disk, testLogDirectory, old[keptCount-1])
				DamageBatch(t, host.disk, testLogDirectory, old[keptCount])
				applyVerified(t, store, nil, batches[keptCount:])
				unrepaired := host.clone()
				reopened, _ := unrepaired.openStore(t, raft.FreshnessProven)
				for host, store := range map[machine]*Store{host: store, unrepaired: reopened} {
					if _, err := store.Log().Read(event.Index(keptCount), event.Index(keptCount), 0); err == nil {
						t.Fatalf("damaged batch %d is readable", keptCount)
					}
					RequireNoError(t, store.Repair(batches))
					store, image := host.clone().openStore(t, raft.FreshnessProven)
					matchModel(t, store, image, []model{{state: *newState(3), log: batches}})
				}
			}
		}
	}
}

// cloneWithRemovedLastBatch returns host after SIGKILL, with a log that ends before batch as if its write had been torn.
func cloneWithRemovedLastBatch(t T, host machine, batch event.Batch) machine {
	host = host.clone()
	paths := ListPaths(t, host.disk, testLogDirectory, ".seg")
	contents := ReadFile(t, host.disk, paths[len(paths)-1])
	RequireNoError(t, vfs.WriteFile(host.disk, paths[len(paths)-1], contents[:bytes.Index(contents, batch)]))
	return host
}

func TestRemovalOfASegmentHidesNoLoss(t *testing.T) {
	batches := ExtendLog(nil, 3, 60, 1)
	host, store := startIndexedVoter(t, batches, 40)
	RequireNoError(t, store.RemovePrefix(55))
	cloneWithRemovedLastBatch(t, host, batches[59]).openStore(t, raft.FreshnessLost)
}

func TestTruncationOnAnotherHostIsNoLoss(t *testing.T) {
	old := ExtendLog(nil, 1, 6, 5)
	first, _ := startVoter(t, old)
	second := first.cloneAfterPowerLoss(1)
	store, _ := second.openStore(t, raft.FreshnessUnknown)
	RequireNoError(t, store.Apply([]raft.DiskWrite{{Batches: ExtendLog(old[:2], 2, 1, 5)[2:]}}))
	first.cloneWithDisk(second.disk).openStore(t, raft.FreshnessUnknown)
}

func TestMarkerOutlivesTheWriteOfTheLossThatItProves(t *testing.T) {
	batches := ExtendLog(nil, 1, 3, 0)
	original, _ := startVoter(t, batches)
	host := cloneWithRemovedLastBatch(t, original, batches[2])
	store, image := host.openStore(t, raft.FreshnessLost)
	requireKnownLoss := func(operation vfs.Operation, path string) error {
		_, reopened, err := Open(host.clone().getConfig())
		if RequireNoError(t, err); reopened.Freshness == raft.FreshnessProven || reopened.Freshness != raft.FreshnessLost && !reopened.State.HasLostData {
			t.Fatalf("a kill before %s of %s leaves freshness %d and HasLostData %t", operation, path, reopened.Freshness, reopened.State.HasLostData)
		}
		return nil
	}
	host.setFaultHook(requireKnownLoss)
	image.State.HasLostData = true
	RequireNoError(t, store.Apply([]raft.DiskWrite{{State: &image.State}}))
	RequireNoError(t, requireKnownLoss("the next write", "/data"))
}
