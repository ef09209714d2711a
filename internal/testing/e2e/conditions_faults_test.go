package e2e

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
)

// versionCall is a read of a key's last event, or an append of version, with its result.
type versionCall struct {
	isRead    bool
	version   uint64
	requestID string
	isStored  bool
}

// versionState is the last event of a key.
type versionState struct {
	version   uint64
	requestID string
}

var versionModel = porcupine.Model{
	Init: func() any { return versionState{} },
	Step: func(state, input, _ any) (bool, any) {
		current, call := state.(versionState), input.(versionCall)
		switch next := (versionState{call.version, call.requestID}); {
		case call.isRead:
			return current == next, current
		case call.isStored:
			return call.version == current.version+1, next
		}
		return call.version != current.version+1, current
	},
}

// versionTrace records the calls on each key.
type versionTrace struct {
	storedCount, conflictCount atomic.Int64
	mutex                      sync.Mutex
	byKey                      [3][]porcupine.Operation
	// unknownIDs has the request IDs of the appends without a result.
	unknownIDs map[string]bool
}

// runClient reads a key and appends its next version, and sometimes an earlier or a later one.
func (h *versionTrace) runClient(ctx context.Context, name string, connected *client.Client) {
	for number := 0; notify.Sleep(ctx, rand.N(5*time.Millisecond)); number++ {
		keyIndex, callCtx, start := rand.N(len(h.byKey)), context.WithoutCancel(ctx), clock.Now()
		key := fmt.Sprint("payment-", keyIndex)
		last, err := connected.ReadLast(callCtx, versionedTopic, []byte(key))
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			continue
		}
		h.addCall(keyIndex, versionCall{isRead: true, version: last.Version, requestID: last.RequestID}, start, nil)
		call := versionCall{version: max(1, last.Version+[]uint64{1, 1, 1, 1, 0, 2}[rand.N(6)]), requestID: fmt.Sprint(name, "-", number)}
		start = clock.Now()
		_, err = connected.Append(callCtx, call.requestID, newPayment(key, call.version))
		if call.isStored = err == nil; call.isStored {
			h.storedCount.Add(1)
		} else if errors.Is(err, client.ErrVersionConflict) {
			h.conflictCount.Add(1)
		} else if !errors.Is(err, client.ErrOutcomeUnknown) {
			continue
		}
		h.addCall(keyIndex, call, start, err)
	}
}

func (h *versionTrace) addCall(keyIndex int, call versionCall, start clock.Instant, err error) {
	operation := porcupine.Operation{Input: call, Call: int64(start), Return: int64(clock.Now())}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if errors.Is(err, client.ErrOutcomeUnknown) {
		operation.Return, h.unknownIDs[call.requestID] = math.MaxInt64, true
	}
	h.byKey[keyIndex] = append(h.byKey[keyIndex], operation)
}

// listOperations takes the results of the unknown appends from the log, which must have no other event than those of stored appends.
func (h *versionTrace) listOperations(t *testing.T, keyIndex int, storedIDs map[string]bool) (operations []porcupine.Operation) {
	for _, operation := range h.byKey[keyIndex] {
		call := operation.Input.(versionCall)
		if !call.isRead && h.unknownIDs[call.requestID] {
			if call.isStored = storedIDs[call.requestID]; !call.isStored {
				continue
			}
			operation.Input = call
		}
		if !call.isRead && call.isStored != storedIDs[call.requestID] {
			t.Errorf("P6: the append %+v has another result in the log", call)
		}
		operations = append(operations, operation)
	}
	return operations
}

func (h *versionTrace) waitForAppends(t *testing.T) {
	t.Helper()
	expected := h.storedCount.Load() + 30
	waitUntil(t, func() error {
		if count := h.storedCount.Load(); count < expected {
			return fmt.Errorf("%d conditional appends were stored, expected %d", count, expected)
		}
		return nil
	})
}

func TestVersionsAreLinearizableUnderFaults(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.runCommand("topics", "create", versionedTopic, "--versioned")
	cluster.runCommand("config", "set", "version-table-kib", "1")
	recorded := &versionTrace{unknownIDs: map[string]bool{}}
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stopClients := context.WithCancel(t.Context())
	defer stopClients()
	for _, member := range cluster.ListMembers() {
		// The short silence timeout leaves attempts behind in paused members.
		connected, err := client.New(client.Config{Servers: []string{member.Address}, SilenceTimeout: 300 * time.Millisecond})
		requireNoError(t, err)
		defer connected.Close()
		clients.Go(func() { recorded.runClient(ctx, member.Name, connected) })
	}
	pauseMembers := func(names ...string) error {
		err := cluster.Pause(names...)
		recorded.waitForAppends(t)
		return errors.Join(err, cluster.Resume(names...))
	}
	recorded.waitForAppends(t)
	requireNoError(t, pauseMembers("gateway-1", "follower-1"))
	for _, injectFault := range []func(...string) error{pauseMembers, cluster.Restart, cluster.Wipe, pauseMembers, cluster.Reboot} {
		leader, _ := cluster.findLeader()
		requireNoError(t, injectFault(leader))
		cluster.waitUntilReady()
		recorded.waitForAppends(t)
	}
	stopClients()
	clients.Wait()
	storedIDs := map[string]bool{}
	for _, record := range readLog(t, cluster.GetMember("voter-1")) {
		storedIDs[record.RequestID] = true
	}
	t.Logf("%d stored appends, %d conflicts and %d unknown outcomes", recorded.storedCount.Load(), recorded.conflictCount.Load(), len(recorded.unknownIDs))
	for keyIndex := range recorded.byKey {
		if result := porcupine.CheckOperationsTimeout(versionModel, recorded.listOperations(t, keyIndex, storedIDs), waitTimeout); result != porcupine.Ok {
			t.Errorf("P6: the linearizability check of key %d returned %s", keyIndex, result)
		}
	}
}
