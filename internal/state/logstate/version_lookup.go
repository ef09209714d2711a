package logstate

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/keyversion"
)

const (
	// lookupWorkerCount is the number of concurrent reads. Each worker may have every run open.
	lookupWorkerCount = 4
	// A lookup beyond these limits fails, and is repeated.
	maxQueuedLookups    = 16 << 10
	maxQueuedLookupKeys = 128 << 10
	lookupCloseInterval = 10 * time.Second
)

var errLookupQueueFull = errors.New("too many lookups are waiting for the disk")

// VersionLookup reads the runs for some keys, so that the sequencer never waits for the disk.
type VersionLookup struct {
	machine *Machine
	keys    []string
	done    chan struct{}
	isDone  atomic.Bool
	// These are valid once isDone. versions is nil after err.
	flushCount int
	versions   map[string]service.KeyVersion
	err        error
}

func (v *ConditionView) newLookup(keys []string) *VersionLookup {
	return &VersionLookup{machine: v.machine, keys: keys, done: make(chan struct{})}
}

// NewLookup returns nil if request has no versions, or if there were no runs at AppliedIndex.
func (v *ConditionView) NewLookup(request *event.Append) *VersionLookup {
	if !v.hasRuns || !request.HasVersions() {
		return nil
	}
	var keys []string
	for _, current := range request.IterateEvents {
		if current.Version != 0 {
			keys = append(keys, keyversion.JoinKey(current.Topic, string(current.Key)))
		}
	}
	return v.newLookup(keys)
}

// IsDone is true for nil, and after a failure.
func (l *VersionLookup) IsDone() bool { return l == nil || l.isDone.Load() }

// Execute must be called once. It skips the keys that are in memory, because those leave it only by a flush.
func (l *VersionLookup) Execute(ctx context.Context, prober *keyversion.Prober) error {
	l.machine.viewMutex.RLock()
	store, versions := &l.machine.versions, map[string]service.KeyVersion{}
	runs, absentKeys := store.ListRuns(), make([]string, 0, len(l.keys))
	for _, key := range l.keys {
		if store.FindInMemory(key).Version == 0 {
			absentKeys = append(absentKeys, key)
		}
	}
	l.flushCount = store.CountFlushes()
	l.machine.viewMutex.RUnlock()
	for _, key := range absentKeys {
		var err error
		if versions[key], err = prober.Find(ctx, runs, key); err != nil {
			l.finish(nil, err)
			return err
		}
	}
	l.finish(versions, nil)
	return nil
}

func (l *VersionLookup) finish(versions map[string]service.KeyVersion, err error) {
	l.versions, l.err = versions, err
	l.isDone.Store(true)
	close(l.done)
}

// FindKeyVersion does no I/O. Unless isKnown, it needs a new lookup. That may be nil, or of any age. A key without events has the zero value.
// A lookup from before the last flush is ignored, because a newer version may have passed through memory since.
func (v *ConditionView) FindKeyVersion(topic, key string, lookup *VersionLookup) (newest service.KeyVersion, isKnown bool) {
	v.machine.viewMutex.RLock()
	defer v.machine.viewMutex.RUnlock()
	store, joined := &v.machine.versions, keyversion.JoinKey(topic, key)
	if newest = store.FindInMemory(joined); newest.Version != 0 || len(store.ListRuns()) == 0 {
		return newest, true
	}
	if lookup != nil && lookup.IsDone() && lookup.machine == v.machine && lookup.flushCount == store.CountFlushes() {
		newest, isKnown = lookup.versions[joined]
	}
	return newest, isKnown
}

// StartVersionLookup executes lookup in the background. It does not block.
func (r *Replica) StartVersionLookup(lookup *VersionLookup) {
	if queuedCount := r.queuedLookupKeys.Add(int64(len(lookup.keys))); queuedCount <= maxQueuedLookupKeys {
		select {
		case r.lookups <- lookup:
			return
		default:
		}
	}
	r.queuedLookupKeys.Add(-int64(len(lookup.keys)))
	lookup.finish(nil, errLookupQueueFull)
}

func (r *Replica) waitForLookup(ctx context.Context, lookup *VersionLookup) error {
	r.StartVersionLookup(lookup)
	var err error
	select {
	case <-lookup.done:
		err = lookup.err
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return problem.Errorf(problem.Lagging, "the leader cannot read the key's version: %v; retry later", err)
	}
	return nil
}

// runLookups closes its files periodically, so that a replaced run keeps no disk space.
func (r *Replica) runLookups(ctx context.Context) {
	var prober keyversion.Prober
	defer prober.Close()
	ticker := time.NewTicker(lookupCloseInterval)
	defer ticker.Stop()
	for {
		select {
		case lookup := <-r.lookups:
			if err := lookup.Execute(ctx, &prober); err != nil {
				r.recordDamage(lookup.machine, err)
			}
			r.queuedLookupKeys.Add(-int64(len(lookup.keys)))
		case <-ticker.C:
			prober.Close()
		case <-ctx.Done():
			return
		}
	}
}
