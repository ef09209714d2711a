package voter

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/read/keyindex"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/segment"
)

var errNoArchive = errors.New("the cluster has an archive and this voter has no --archive, so it can neither read nor remove archived events; " +
	"restart it with the other voters' --archive")

// tieredLog is a voter's segments with the archive before them. It implements feed.Store,
// feed.Archive and archive.Voter.
type tieredLog struct {
	*segment.Log
	host      *member.Host
	store     *voterstore.Store
	consensus *consensus
	// archiver is nil without --archive.
	archiver   *archive.Archiver
	successors *archive.SuccessorTracker
	// isSuccessionComplete is true once checkSuccession has returned nil.
	isSuccessionComplete atomic.Bool
	// trim is the latest one that this voter has compared with its committed log, or nil.
	trim atomic.Pointer[logstate.Trim]
	// trimCheckTerm is the last term in which waitForEarlierTrims has finished.
	trimCheckTerm atomic.Uint64
	// retentionWarning, unless nil, is why the latest trim of this leader's retention was incomplete.
	retentionWarning atomic.Pointer[string]
	// blockingCursors, unless nil, stopped that trim.
	blockingCursors atomic.Pointer[[]service.PassedCursor]
	// checkpointer is nil without --archive.
	checkpointer *archive.Checkpointer
	// isPullSuspended is true while a checkpoint is to replace the batches that this voter lacks.
	isPullSuspended atomic.Bool
	// releaseFailure, unless nil, is why retained segments stay on the disk.
	releaseFailure atomic.Pointer[error]
	// checkpointProgress is nil unless this voter is copying a checkpoint.
	checkpointProgress atomic.Pointer[service.CatchUpProgress]
}

func newTieredLog(host *member.Host, store *voterstore.Store, c *consensus) (*tieredLog, error) {
	t, options := &tieredLog{Log: store.Log(), host: host, store: store, consensus: c}, host.Config.Archive
	if !options.IsEnabled() {
		t.successors = archive.NewSuccessorTracker(nil, t, c.logger)
		return t, nil
	}
	objects, err := objectstore.Open(options.Config)
	t.archiver = archive.NewArchiver(archive.Config{
		Options: options, Store: objects, Voter: t, Name: host.Config.Name, Scheduler: host.Scheduler, Logger: c.logger,
		IsAccepted: c.isVerified, GetLogStart: t.getLogStart, ReadAheadBytes: host.Config.Memory.ColdBatchBytes,
		IsStateBehind: func() bool { return c.state.IsBehind() },
	})
	t.successors = t.archiver.GetSuccessors()
	return t, err
}

// runArchiver calls fail if a write to the disk fails. A hung archive mount can keep it from returning.
func (t *tieredLog) runArchiver(ctx context.Context, fail func(error)) {
	go t.releaseSegments(ctx)
	if t.archiver != nil {
		if err := t.archiver.Run(ctx); err != nil {
			fail(err)
		}
	} else if t.successors.GetAppendRefusal() != nil {
		t.successors.RunRecording(ctx)
	}
}

func (t *tieredLog) addArchiveStatus(status *service.Status) {
	t.addSuccessionStatus(status)
	var warnings []string
	if t.archiver != nil {
		status.Archive, warnings = t.archiver.GetStatus()
		warnings = append(warnings, t.listIndexWarnings()...)
	} else if len(t.ListState(archive.StateKey)) > 0 {
		warnings = append(warnings, errNoArchive.Error())
	}
	if failure := t.releaseFailure.Load(); failure != nil {
		warnings = append(warnings, (*failure).Error())
	}
	if warning := t.retentionWarning.Load(); warning != nil {
		warnings = append(warnings, *warning)
	}
	status.Warnings = append(status.Warnings, warnings...)
	if progress := t.checkpointProgress.Load(); progress != nil {
		status.CatchUp = progress
	}
}

// getKeyIndexArchive returns nil without --archive.
func (t *tieredLog) getKeyIndexArchive() keyindex.Archive {
	if t.archiver == nil {
		return nil
	}
	return t.archiver
}

func (t *tieredLog) IsArchived(position feedplan.Position) bool {
	base := t.Base()
	return base.Index > 0 && position.IsReachedBy(base)
}

func (t *tieredLog) ReadArchive(ctx context.Context, query feedplan.Query) ([]event.Batch, error) {
	if t.archiver == nil {
		return nil, errNoArchive
	}
	return t.archiver.ReadArchive(ctx, query)
}

func (t *tieredLog) GetClusterID() event.ClusterID {
	t.consensus.mutex.Lock()
	defer t.consensus.mutex.Unlock()
	return t.consensus.replica.GetClusterID()
}

func (t *tieredLog) GetLeadership() service.Leadership { return t.consensus.getLeadership() }

func (t *tieredLog) GetFeatureLevel() wire.FeatureLevel { return t.host.Identity.FeatureLevel() }

func (t *tieredLog) ListVoters() []service.Endpoint {
	return t.consensus.listAssignments().ListEndpoints()
}

func (t *tieredLog) ReadBatches(ctx context.Context, from event.Index, maxBytes int) ([]event.Batch, error) {
	return t.consensus.log.ReadBatches(ctx, from, maxBytes)
}

func (t *tieredLog) ReadBatchAt(ctx context.Context, offset event.Offset) (event.Batch, error) {
	return t.consensus.log.ReadBatchAt(ctx, offset)
}

func (t *tieredLog) FindStoredPosition(index event.Index) (_ event.LogPosition, isStored bool) {
	if base := t.Base(); index <= base.Index {
		return base, index == base.Index
	}
	batches, err := t.Read(index, index, 1)
	if err != nil {
		return event.LogPosition{}, false
	}
	return batches[0].LogPosition(), true
}

func (t *tieredLog) ListState(prefix string) []service.StateEntry {
	entries, _ := t.consensus.state.List(prefix)
	return entries
}

func (t *tieredLog) RequestStateCheckpoint() { t.consensus.state.RequestCheckpoint() }

func (t *tieredLog) WriteState(ctx context.Context, write service.StateWrite) (event.Index, error) {
	return t.host.State.WriteState(ctx, write)
}
