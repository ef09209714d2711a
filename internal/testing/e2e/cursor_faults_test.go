package e2e

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
)

// cursorCall is one operation and its result.
type cursorCall struct {
	kind string
	// known is the caller's last view of the cursor, which an "advance" requires.
	known      client.Cursor
	nextOffset client.Offset
	result     client.Cursor
	err        error
}

// unknownVersion is that of a write without a reply, until a call observes it.
const unknownVersion = math.MaxUint64

// stepCursorModel returns the states that can follow call. The zero Cursor is an absent one.
func stepCursorModel(state, input, _ any) []any {
	current, call := state.(client.Cursor), input.(cursorCall)
	next := client.Cursor{NextOffset: call.result.NextOffset, Version: call.result.Version}
	mayHaveVersion := func(other client.Cursor) bool {
		return current.Version == other.Version || current.Version == unknownVersion && other.Version != 0
	}
	mayApply := call.kind != "advance" || mayHaveVersion(call.known)
	switch {
	case call.kind == "get":
		mayApply = mayHaveVersion(next) && current.NextOffset == next.NextOffset
	case errors.Is(call.err, client.ErrVersionConflict):
		mayApply, next = current.Version != call.known.Version, current
	case call.err != nil && !mayApply:
		return []any{current}
	case call.err != nil && call.kind == "delete":
		return []any{current, client.Cursor{}}
	case call.err != nil:
		return []any{current, client.Cursor{NextOffset: call.nextOffset, Version: unknownVersion}}
	}
	if !mayApply {
		return nil
	}
	return []any{next}
}

// cursorTrace records the calls on each cursor.
type cursorTrace struct {
	writeCount atomic.Int64
	mutex      sync.Mutex
	byName     map[string][]porcupine.Operation
}

func (h *cursorTrace) runClient(ctx context.Context, connected *client.Client) {
	views := map[string]client.Cursor{}
	for notify.Sleep(ctx, rand.N(5*time.Millisecond)) {
		name := fmt.Sprint(rand.N(3))
		call := cursorCall{kind: []string{"get", "get", "save", "advance", "advance", "delete"}[rand.N(6)], known: views[name], nextOffset: rand.N[client.Offset](client.MaxAppendEvents)}
		call.known.Name = name
		start := clock.Now()
		switch callCtx := context.WithoutCancel(ctx); call.kind {
		case "get":
			call.result, call.err = connected.GetCursor(callCtx, name)
		case "save":
			call.result, call.err = connected.SaveCursor(callCtx, name, call.nextOffset)
		case "advance":
			call.result, call.err = connected.AdvanceCursor(callCtx, call.known, call.nextOffset)
		case "delete":
			call.err = connected.DeleteCursor(callCtx, name)
		}
		operation := porcupine.Operation{Input: call, Call: int64(start), Return: int64(clock.Now())}
		switch {
		case call.err == nil || errors.Is(call.err, client.ErrNotFound):
			if views[name] = call.result; call.kind != "get" {
				h.writeCount.Add(1)
			}
		case errors.Is(call.err, client.ErrOutcomeUnknown):
			operation.Return = math.MaxInt64
		case !errors.Is(call.err, client.ErrVersionConflict):
			continue
		}
		h.mutex.Lock()
		h.byName[name] = append(h.byName[name], operation)
		h.mutex.Unlock()
	}
}

func (h *cursorTrace) waitForWrites(t *testing.T) {
	t.Helper()
	expected := h.writeCount.Load() + 100
	waitUntil(t, func() error {
		if count := h.writeCount.Load(); count < expected {
			return fmt.Errorf("%d cursor writes succeeded, expected %d", count, expected)
		}
		return nil
	})
}

func TestCursorsAreLinearizableUnderFaults(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	_, err := connectToMember(t, cluster.GetMember("gateway-1")).Append(t.Context(), "events", make([]client.Event, client.MaxAppendEvents)...)
	requireNoError(t, err)
	load, recorded := cluster.startLoad(), &cursorTrace{byName: map[string][]porcupine.Operation{}}
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stopClients := context.WithCancel(t.Context())
	defer stopClients()
	for _, member := range cluster.ListMembers() {
		// The short silence timeout leaves attempts behind in paused members.
		connected, err := client.New(client.Config{Servers: []string{member.Address}, SilenceTimeout: 300 * time.Millisecond})
		requireNoError(t, err)
		defer connected.Close()
		clients.Go(func() { recorded.runClient(ctx, connected) })
	}
	pauseMembers := func(names ...string) error {
		err := cluster.Pause(names...)
		time.Sleep(1500 * time.Millisecond)
		recorded.waitForWrites(t)
		return errors.Join(err, cluster.Resume(names...))
	}
	recorded.waitForWrites(t)
	requireNoError(t, pauseMembers("gateway-1", "follower-1"))
	for _, injectFault := range []func(...string) error{pauseMembers, cluster.Restart, cluster.Wipe, pauseMembers, cluster.Restart} {
		leader, _ := cluster.findLeader()
		requireNoError(t, injectFault(leader))
		cluster.waitUntilReady()
		recorded.waitForWrites(t)
	}
	load.verifyTrace()
	stopClients()
	clients.Wait()
	model := porcupine.NondeterministicModel{Init: func() []any { return []any{client.Cursor{}} }, Step: stepCursorModel}
	for _, name := range slices.Sorted(maps.Keys(recorded.byName)) {
		result := porcupine.CheckOperationsTimeout(model.ToModel(), recorded.byName[name], waitTimeout)
		if t.Logf("cursor %s: %d operations", name, len(recorded.byName[name])); result != porcupine.Ok {
			t.Errorf("the linearizability check of cursor %s returned %s", name, result)
		}
	}
}
