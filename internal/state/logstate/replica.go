package logstate

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/keyversion"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const (
	readBytes           = 1 << 20
	retryDelay          = 250 * time.Millisecond
	maintenanceInterval = time.Second
	// checkpointReplayBytes is the amount of log after which a checkpoint is due, and so about
	// what a restart replays. Each batch counts batchOverheadBytes more than its length.
	checkpointReplayBytes = 256 << 20
	batchOverheadBytes    = 4 << 10
	// A large state lengthens that to replayBytesPerStateByte times its size, up to maxCheckpointInterval.
	replayBytesPerStateByte = 16
	maxCheckpointInterval   = 16 * checkpointReplayBytes
	// maxReplayBatches is the lag from which the leader's snapshot is cheaper than the log.
	maxReplayBatches = 4096
	// maxFetchingVersionMemoryBytes pauses a replay that the snapshot in transfer is likely to replace.
	maxFetchingVersionMemoryBytes = 32 << 20
)

// Log is the committed log.
type Log interface {
	LogPosition() event.LogPosition
	// ReadBatches waits until from is committed, and returns at least that batch.
	ReadBatches(ctx context.Context, from event.Index, maxBytes int) ([]event.Batch, error)
}

// Config holds the arguments of OpenReplica. All are required.
type Config struct {
	FS            vfs.FS
	DataDirectory string
	// GetClusterID returns zero until the voter knows its cluster.
	GetClusterID func() event.ClusterID
	Log          Log
	// GetLogBase returns the log position before the first batch on this voter's disk. Earlier batches need the archive.
	GetLogBase func() event.LogPosition
	// FetchSnapshot returns the leader's state.
	FetchSnapshot func(context.Context) (*Machine, error)
	// FetchArchivedState returns the archive's state if a trim has removed the batch after appliedIndex, and otherwise nil.
	FetchArchivedState func(ctx context.Context, appliedIndex event.Index) (*Machine, error)
	// ReservedBytes stay free during a copy of a snapshot that only shortens a replay.
	ReservedBytes int64
	Logger        *slog.Logger
}

// Replica is a voter's copy of the state. It follows the committed log, so its reads need no
// quorum and may be stale. It is safe for concurrent use.
type Replica struct {
	reservations reservationTable

	config  Config
	changed notify.Broadcast
	// recentCommit and snapshotSource belong to Server.
	recentCommit   recentCommit
	snapshotSource snapshotSource
	// partitionCounts caches FindPartitionCount for machine.
	partitionCounts sync.Map
	// trim is that of machine.
	trim atomic.Pointer[Trim]
	// conditionView is that of machine, or nil.
	conditionView    atomic.Pointer[ConditionView]
	lookups          chan *VersionLookup
	queuedLookupKeys atomic.Int64

	// checkpointMutex hides a new checkpoint until its rename is durable. A failed write, or a killed process, may leave one that is not.
	checkpointMutex      sync.Mutex
	isCheckpointUnsynced bool

	// maintenanceMutex is held by whoever copies, flushes or removes runs. It guards hasUnusedRuns, which is true if a copy may have left files.
	maintenanceMutex sync.Mutex
	hasUnusedRuns    bool
	// isSuspended stops those copies and flushes between DiscardObsoleteRuns and ResumeRuns.
	isSuspended atomic.Bool
	// isFetching is true while fetchSnapshotIfBehind keeps the flushes waiting.
	isFetching atomic.Bool

	mutex   sync.Mutex
	machine *Machine
	// cancelRead ends the read on behalf of machine, once that is replaced.
	cancelRead context.CancelFunc
	// replayBytes counts what was applied since the last checkpoint.
	replayBytes int
	// mergedRunIDs has the results of the latest merges, and fetchedRuns the runs of a snapshot that is not installed. Their files stay.
	mergedRunIDs [keyversion.SizeClassCount]uint64
	fetchedRuns  []keyversion.Run
	damage       storedDamage
	// confirmedCheckpoint is the end of the last checkpoint that this process wrote after it had compared the machine with the log.
	confirmedCheckpoint event.LogPosition
}

// OpenReplica loads the checkpoint. If that is unusable, Run repairs or replaces it.
func OpenReplica(config Config) *Replica {
	r := &Replica{config: config, cancelRead: func() {}, isCheckpointUnsynced: true, hasUnusedRuns: true, lookups: make(chan *VersionLookup, maxQueuedLookups)}
	r.damage.runs = map[uint64]*keyversion.ReadError{}
	r.loadCheckpoint()
	r.publishTrimLocked()
	return r
}

// List is Machine.List, with the log position that the entries reflect.
func (r *Replica) List(prefix string) ([]service.StateEntry, event.LogPosition) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.machine.List(prefix), r.machine.LogPosition()
}

// Get is Machine.Get.
func (r *Replica) Get(key string) (service.StateEntry, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.machine.Get(key)
}

// GetWithPosition returns the entry of key or the zero value, with the log position that it reflects.
func (r *Replica) GetWithPosition(key string) (service.StateEntry, event.LogPosition) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entry, _ := r.machine.Get(key)
	return entry, r.machine.LogPosition()
}

// GetFeatureLevel is Machine.FeatureLevel, with the log position that it reflects.
func (r *Replica) GetFeatureLevel() (wire.FeatureLevel, event.LogPosition) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.machine.FeatureLevel(), r.machine.LogPosition()
}

// EncodeSnapshot is Machine.Encode, with the snapshot's log position.
func (r *Replica) EncodeSnapshot() ([]byte, event.LogPosition) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.machine.Encode(), r.machine.LogPosition()
}

// WaitUntil calls isSatisfied after each change, until it returns true or ctx ends.
// isSatisfied must not block, and neither modify nor retain the Machine.
func (r *Replica) WaitUntil(ctx context.Context, isSatisfied func(*Machine) bool) error {
	for {
		changed := r.changed.Subscribe()
		r.mutex.Lock()
		isDone := isSatisfied(r.machine)
		r.mutex.Unlock()
		if isDone {
			return nil
		}
		if !notify.Wait(ctx, changed) {
			return ctx.Err()
		}
	}
}

// Run follows the log until ctx ends. Failures are logged and retried, so it returns nil.
// Checkpoints have their own goroutine, so that a stalled disk delays no state write.
func (r *Replica) Run(ctx context.Context) error {
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil {
			r.followLog(ctx)
		}
	})
	for range lookupWorkerCount {
		group.Go(func() { r.runLookups(ctx) })
	}
	for class := range keyversion.SizeClassCount {
		group.Go(func() { r.runMerges(ctx, class) })
	}
	group.Go(func() { r.runScrub(ctx) })
	var schedule repairSchedule
	for isRunning := true; isRunning; isRunning = notify.Sleep(ctx, maintenanceInterval) {
		r.maintainFiles(func() {
			r.repairIfDue(ctx, &schedule)
			r.fetchSnapshotIfBehind(ctx)
			r.removeAbandonedRuns()
			r.flushVersions(ctx)
			r.writeCheckpointIfDue(r.getCheckpointInterval())
		})
	}
	group.Wait()
	r.maintainFiles(func() { r.writeCheckpointIfDue(1) })
	return nil
}

func (r *Replica) maintainFiles(maintain func()) {
	r.maintenanceMutex.Lock()
	defer r.maintenanceMutex.Unlock()
	if !r.isSuspended.Load() {
		maintain()
	}
}

// followLog applies batches to the current machine until it is replaced.
func (r *Replica) followLog(ctx context.Context) {
	readCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.mutex.Lock()
	machine := r.machine
	r.cancelRead = cancel
	r.mutex.Unlock()
	for readCtx.Err() == nil {
		// Nothing is flushed while the disk fails, and a leader refuses keys long before this limit. Neither is it while a snapshot is fetched.
		limitBytes := 2 * maxVersionMemoryBytes
		if r.isFetching.Load() {
			limitBytes = maxFetchingVersionMemoryBytes
		}
		if view := r.GetConditionView(); view != nil && view.VersionMemoryBytes >= limitBytes {
			notify.Sleep(readCtx, retryDelay)
			continue
		}
		from := machine.LogPosition().Index + 1
		batches, err := r.config.Log.ReadBatches(readCtx, from, readBytes)
		if err != nil && readCtx.Err() == nil {
			r.config.Logger.Warn("cannot read the log for the replicated state; retrying", "batch_index", from, "error", err)
			notify.Sleep(readCtx, retryDelay)
		}
		if !r.applyBatches(machine, batches) {
			notify.Sleep(ctx, retryDelay)
		}
	}
}

func (r *Replica) applyBatches(machine *Machine, batches []event.Batch) (isIntact bool) {
	defer r.changed.Notify()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer r.publishTrimLocked()
	for i := 0; i < len(batches) && machine == r.machine; i++ {
		if batches[i].FeatureLevel() > machine.FeatureLevel() {
			r.replayBytes += maxCheckpointInterval // An older binary checks the checkpoint, and not the whole log.
		}
		if err := machine.Apply(batches[i]); err != nil {
			r.discardStateLocked(err)
			return false
		}
		r.replayBytes += len(batches[i]) + batchOverheadBytes
	}
	if len(batches) > 0 && machine == r.machine {
		r.publishConditionViewLocked()
	}
	return true
}

func (r *Replica) discardStateLocked(cause error) {
	r.config.Logger.Warn("rebuilding the replicated state", "error", cause)
	r.damage.rebuildCause, r.damage.isCheckpointSuspect = cause, false
	r.replaceMachineLocked(NewMachine(event.LogPosition{}))
}

func (r *Replica) replaceMachineLocked(machine *Machine) {
	r.machine, r.replayBytes = machine, r.replayBytes+maxCheckpointInterval
	r.partitionCounts.Clear()
	r.conditionView.Store(nil)
	r.publishTrimLocked()
	r.cancelRead()
}

// IsBehind reports whether the state would become current only after a long replay, or one that depends on the archive.
func (r *Replica) IsBehind() bool {
	logLogPosition, logBase := r.config.Log.LogPosition(), r.config.GetLogBase()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	appliedIndex := r.machine.LogPosition().Index
	return logLogPosition.Index > appliedIndex+maxReplayBatches || appliedIndex < logBase.Index
}

func (r *Replica) getCheckpointInterval() (replayBytes int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return min(max(checkpointReplayBytes, replayBytesPerStateByte*r.machine.versions.CountMemoryBytes()), maxCheckpointInterval)
}

func (r *Replica) writeCheckpointIfDue(minReplayBytes int) {
	r.mutex.Lock()
	replayBytes := r.replayBytes
	r.mutex.Unlock()
	clusterID := r.config.GetClusterID()
	if replayBytes < minReplayBytes || clusterID.IsZero() {
		return
	}
	logBase := r.config.GetLogBase()
	r.mutex.Lock()
	if r.getRebuildCauseLocked(logBase) != nil {
		r.mutex.Unlock()
		return
	}
	machine, isConfirmed := r.machine, r.GetConditionView() != nil
	snapshot, runs, end := machine.Encode(), machine.versions.ListRuns(), machine.logPosition
	r.mutex.Unlock()
	if err := r.storeSnapshot(clusterID, snapshot); err != nil {
		r.config.Logger.Warn("cannot write the checkpoint of the replicated state", "error", err)
		return
	}
	if err := r.removeUnusedRuns(runs); err != nil {
		r.config.Logger.Warn("cannot remove replaced files of key versions", "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.replayBytes -= replayBytes; isConfirmed {
		r.confirmedCheckpoint = end
	}
	if machine == r.machine {
		r.damage.rebuildCause, r.damage.isCheckpointSuspect = nil, false
	}
}

// ReadCheckpoint returns the state from which a restart would replay the log, even after a power loss.
func (r *Replica) ReadCheckpoint() (*Machine, error) {
	r.checkpointMutex.Lock()
	defer r.checkpointMutex.Unlock()
	if r.isCheckpointUnsynced {
		if err := r.config.FS.SyncDirectory(r.config.DataDirectory); err != nil {
			return nil, err
		}
		r.isCheckpointUnsynced = false
	}
	return ReadCheckpoint(r.config.FS, r.config.DataDirectory, r.config.GetClusterID())
}

func (r *Replica) storeSnapshot(clusterID event.ClusterID, snapshot []byte) error {
	r.checkpointMutex.Lock()
	defer r.checkpointMutex.Unlock()
	err := writeSnapshot(r.config.FS, r.config.DataDirectory, clusterID, snapshot)
	r.isCheckpointUnsynced = err != nil
	return err
}

// RequestCheckpoint makes a checkpoint due, and does not wait for it.
func (r *Replica) RequestCheckpoint() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.replayBytes = max(r.replayBytes, maxCheckpointInterval)
}
