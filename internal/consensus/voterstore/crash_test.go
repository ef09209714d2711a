package voterstore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	. "github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// model is what a disk should hold.
type model struct {
	state raft.HardState
	log   []event.Batch
}

// generateWrites returns one group of writes, and every model that the disk may pass through.
func generateWrites(random *rand.Rand, current model) (writes []raft.DiskWrite, steps []model) {
	steps = []model{current}
	for sequence := range raft.WriteSequence(1 + random.IntN(3)) {
		write := raft.DiskWrite{Sequence: sequence + 1, IsVerified: true}
		if random.IntN(3) == 0 {
			current.state.Term++
			current.state.Vector[random.IntN(3)].Number++
			write.State, steps = new(current.state), append(steps, current)
		}
		keptCount, addedCount := len(current.log), random.IntN(8)
		if addedCount > 0 && random.IntN(3) == 0 {
			keptCount -= random.IntN(min(keptCount, 10) + 1)
		}
		log := ExtendLog(current.log[:keptCount], event.Term(random.Uint32()), addedCount, event.Index(random.IntN(10)))
		write.Batches = log[max(0, keptCount-random.IntN(3)):]
		for length := keptCount; length <= len(log); length++ {
			current.log = log[:length]
			steps = append(steps, current)
		}
		writes = append(writes, write)
	}
	return writes, steps
}

// matchModel returns the step that the opened store equals.
func matchModel(t T, store *Store, image raft.DiskImage, steps []model) model {
	t.Helper()
	logPosition := store.Log().LogPosition()
	i := slices.IndexFunc(steps, func(step model) bool { return step.state == image.State && GetLogPosition(step.log) == logPosition })
	if i < 0 {
		t.Fatalf("term %d with tip %+v is no prefix of the writes", image.State.Term, logPosition)
	}
	log := steps[i].log
	RequireStored(t, store.Log(), log)
	var commitIndex event.Index
	for _, batch := range log {
		commitIndex = max(commitIndex, batch.CommitIndex())
	}
	if image.Committed != GetLogPosition(log[:commitIndex]) || !AreEqual(image.Tail, log[commitIndex:]) || len(store.ListDamage()) > 0 {
		t.Fatalf("committed tip is %+v with %d tail batches and damage %v, expected index %d", image.Committed, len(image.Tail), store.ListDamage(), commitIndex)
	}
	return steps[i]
}

func isReadOnly(operation vfs.Operation) bool {
	return operation == vfs.OperationOpen || operation == vfs.OperationStat || operation == vfs.OperationRead || operation == vfs.OperationEnableDirect || operation == vfs.OperationDropCache
}

func TestCrashAtEveryOperation(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		random := NewRandom(rapid.Uint64().Draw(t, "seed"))
		host := newMachine()
		host.segmentBytes = rapid.Int64Range(500, 8000).Draw(t, "segmentBytes")
		store, _ := host.openStore(t, raft.FreshnessUnknown)
		current := model{state: *newState(1)}
		applyVerified(t, store, &current.state, nil)
		for range rapid.IntRange(1, 6).Draw(t, "groupCount") {
			// After a power loss, a voter is verified again from its first verified write.
			applyVerified(t, store, nil, nil)
			writes, steps := generateWrites(random, current)
			var snapshots []machine
			host.setFaultHook(func(operation vfs.Operation, _ string) error {
				if !isReadOnly(operation) {
					snapshots = append(snapshots, host.clone())
				}
				return nil
			})
			RequireNoError(t, store.Apply(writes))
			completed := host.clone()
			restartCount := 0
			// The run continues from one of the restarts, chosen uniformly.
			restartVoter := func(restarted machine, expected raft.Freshness) {
				reopened, image := restarted.openStore(t, expected)
				matched := matchModel(t, reopened, image, steps)
				if restartCount++; random.IntN(restartCount) == 0 {
					host, store, current = restarted, reopened, matched
				}
			}
			for _, snapshot := range append(snapshots, completed) {
				restartVoter(snapshot.clone(), raft.FreshnessProven)
				torn := snapshot.cloneAfterPowerLoss(random.Uint64())
				// SIGKILL can interrupt a large write too, and the marker then stays valid.
				restartVoter(snapshot.cloneWithDisk(torn.disk), raft.FreshnessProven)
				restartVoter(torn, raft.FreshnessUnknown)

				rolledBack, image, err := Open(completed.cloneWithDisk(snapshot.disk).getConfig())
				if RequireNoError(t, err); image.Freshness != raft.FreshnessLost {
					matchModel(t, rolledBack, image, steps[len(steps)-1:])
				}
			}
		}
	})
}

func TestPowerLossDuringFirstStartIsNoLoss(t *testing.T) {
	host := newMachine()
	host.setFaultHook(func(vfs.Operation, string) error {
		for seed := range uint64(20) {
			host.cloneAfterPowerLoss(seed).openStore(t, raft.FreshnessUnknown)
		}
		return nil
	})
	store, _ := host.openStore(t, raft.FreshnessUnknown)
	state := newState(1)
	state.Vector[0].Address = string(bytes.Repeat([]byte{'a'}, 3*vfs.SectorBytes))
	applyVerified(t, store, state, ExtendLog(nil, 1, 10, 0))
}

func TestFailureAtEveryOperationIsPermanent(t *testing.T) {
	t.Parallel()
	initial := model{state: *newState(3), log: ExtendLog(nil, 1, 8, 5)}
	original, _ := startVoter(t, initial.log)
	for seed := range uint64(12) {
		writes, steps := generateWrites(NewRandom(seed), initial)
		for failingCount, remainingCount := 1, 0; remainingCount <= 0; failingCount++ {
			host := original.clone()
			store, _ := host.openStore(t, raft.FreshnessProven)
			remainingCount = failingCount
			host.setFaultHook(func(operation vfs.Operation, _ string) error {
				if remainingCount--; remainingCount != 0 {
					return nil
				} else if operation == vfs.OperationSync && seed%2 == 0 {
					return syscall.ENOSPC
				}
				return syscall.EIO
			})
			allowed := steps[len(steps)-1:]
			if err := store.Apply(writes); err != nil {
				allowed = steps
				countBefore := remainingCount
				for _, err := range []error{err, store.Apply(writes), store.Repair(initial.log)} {
					if !errors.Is(err, vfs.ErrWriteFailed) || errors.Is(err, syscall.ENOSPC) || remainingCount != countBefore {
						t.Fatalf("seed %d, operation %d: the store returned %v, or used the disk again", seed, failingCount, err)
					}
				}
			}
			// What the next process reports must be on the disk, and not only in the page cache.
			host = host.clone()
			store, image := host.openStore(t, raft.FreshnessProven)
			reported := matchModel(t, store, image, allowed)
			store, image = host.cloneAfterPowerLoss(uint64(failingCount)).openStore(t, raft.FreshnessUnknown)
			matchModel(t, store, image, []model{reported})
		}
	}
}

func TestOpenDoesNotTrustThePageCache(t *testing.T) {
	batches := ExtendLog(nil, 1, 2, 0)
	// A failed fsync leaves clean pages that the disk lacks, and SIGKILL leaves dirty ones.
	for syncErr, expectedCount := range map[error]int{syscall.EIO: 1, errors.New("killed before fsync"): 2} {
		host := newMachine()
		host.segmentBytes = 64 << 10
		store, _ := host.openStore(t, raft.FreshnessUnknown)
		applyVerified(t, store, newState(1), batches[:1])
		host.setFaultHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				return syncErr
			}
			return nil
		})
		requireErrorText(t, store.Apply([]raft.DiskWrite{{IsVerified: true, Batches: batches[1:]}}), syncErr.Error())
		expected := []model{{state: *newState(1), log: batches[:expectedCount]}}
		host = host.clone()
		store, image := host.openStore(t, raft.FreshnessProven)
		matchModel(t, store, image, expected)
		for seed := range uint64(20) {
			store, image = host.cloneAfterPowerLoss(seed).openStore(t, raft.FreshnessUnknown)
			matchModel(t, store, image, expected)
		}
	}
}

func TestFullDiskIsRetriable(t *testing.T) {
	t.Parallel()
	current := model{state: *newState(3)}
	host, store := startVoter(t, nil)
	random, capacityBytes, refusalCount := NewRandom(1), int64(0), 0
	for range 25 {
		writes, steps := generateWrites(random, current)
		host.setFaultHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				reopened, image := host.clone().openStore(t, raft.FreshnessProven)
				matchModel(t, reopened, image, steps)
			}
			return nil
		})
		for ; ; capacityBytes += 500 {
			host.disk.SetCapacity(capacityBytes)
			if err := store.Apply(writes); !errors.Is(err, syscall.ENOSPC) {
				RequireNoError(t, err)
				break
			}
			refusalCount++
		}
		reopened, image := host.clone().openStore(t, raft.FreshnessProven)
		current = matchModel(t, reopened, image, steps[len(steps)-1:])
	}
	if refusalCount == 0 {
		t.Fatal("the disk was never full")
	}
}

func TestStateIsWritableOnAFullDisk(t *testing.T) {
	host := newMachine()
	store, _ := host.openStore(t, raft.FreshnessUnknown)
	if hasFreeSpace, err := store.HasFreeSpace(); err != nil || !hasFreeSpace {
		t.Fatalf("HasFreeSpace on an empty disk = %t, %v", hasFreeSpace, err)
	}
	host.disk.SetCapacity(2*stateFileBytes + reservedSegmentCount*host.segmentBytes)
	if hasFreeSpace, err := store.HasFreeSpace(); err != nil || hasFreeSpace {
		t.Fatalf("HasFreeSpace with only the reserve = %t, %v", hasFreeSpace, err)
	}
	host.disk.SetCapacity(0)
	host.runtime.SetCapacity(0)
	applyVerified(t, store, newState(9), nil)
	if _, image := host.clone().openStore(t, raft.FreshnessUnknown); image.State != *newState(9) {
		t.Fatalf("state is %+v", image.State)
	}
}
