package voter

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/consensus/voterstore"
	"github.com/quorlog/quorlog/internal/read/keyindex"
	feedplan "github.com/quorlog/quorlog/internal/read/plan"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/segment"
	"github.com/quorlog/quorlog/internal/storage/vfs"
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
	archiver *archive.Archiver
	// isPullSuspended is true while a checkpoint is to replace the batches that this voter lacks.
	isPullSuspended atomic.Bool
	// releaseFailure, unless nil, is why retained segments stay on the disk.
	releaseFailure atomic.Pointer[error]
	// checkpointProgress is nil unless this voter is copying a checkpoint.
	checkpointProgress atomic.Pointer[service.CatchUpProgress]
}

func newTieredLog(host *member.Host, store *voterstore.Store, c *consensus, image raft.DiskImage) (*tieredLog, error) {
	t, options := &tieredLog{Log: store.Log(), host: host, store: store, consensus: c}, host.Config.Archive
	addresses := map[string]string{}
	for _, voter := range host.Config.Voters {
		addresses[voter.Name] = voter.Address
	}
	// A copy of the cluster may get the original's --archive only at a later start.
	startTerm, err := updateStartTerm(vfs.OS, host.Config.DataDirectory, addresses, image.State.Term)
	if err != nil {
		c.logger.Warn("cannot record the voters' addresses; if they have all changed, `quorlog restore` may report too late an offset for that move", "error", err)
	}
	if !options.IsEnabled() {
		return t, nil
	}
	// Voters that advertise other addresses than --voters has may be a copy's with the original's --advertise, unless a marker covers the change of --voters.
	var getPeerAddress func(name string) string
	if addresses[host.Config.Name] == host.Config.AdvertiseAddress || image.Freshness == raft.FreshnessProven && startTerm == image.State.Term {
		getPeerAddress = func(name string) string { return c.listAssignments()[slices.Index(c.mesh.initialNames, name)].Address }
	}
	objects, err := objectstore.Open(options.Config)
	t.archiver = archive.NewArchiver(archive.Config{
		Options: options, Store: objects, Voter: t, Name: host.Config.Name, VoterNames: c.mesh.initialNames, VoterAddresses: addresses, Scheduler: host.Scheduler, Logger: c.logger,
		IsAccepted: c.isVerified, StartTerm: startTerm, GetPeerAddress: getPeerAddress,
	})
	return t, err
}

// runArchiver calls fail if a write to the disk fails. A hung archive mount can keep it from returning.
func (t *tieredLog) runArchiver(ctx context.Context, fail func(error)) {
	if t.archiver != nil {
		go t.releaseSegments(ctx)
		if err := t.archiver.Run(ctx); err != nil {
			fail(err)
		}
	}
}

func (t *tieredLog) addArchiveStatus(status *service.Status) {
	var warnings []string
	if t.archiver != nil {
		status.Archive, warnings = t.archiver.GetStatus()
	} else if len(t.ListState(archive.StateKey)) > 0 {
		warnings = append(warnings, errNoArchive.Error())
	}
	if failure := t.releaseFailure.Load(); failure != nil {
		warnings = append(warnings, (*failure).Error())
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

func (t *tieredLog) ReadBatches(ctx context.Context, from event.Index, maxBytes int) ([]event.Batch, error) {
	return t.consensus.log.ReadBatches(ctx, from, maxBytes)
}

func (t *tieredLog) ReadBatchAt(ctx context.Context, offset event.Offset) (event.Batch, error) {
	return t.consensus.log.ReadBatchAt(ctx, offset)
}

func (t *tieredLog) ListState(prefix string) []service.StateEntry {
	entries, _ := t.consensus.state.List(prefix)
	return entries
}

func (t *tieredLog) WriteState(ctx context.Context, write service.StateWrite) (event.Index, error) {
	return t.host.State.WriteState(ctx, write)
}
