package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// confirmedManifest is the manifest that this voter read or wrote last.
type confirmedManifest struct {
	clusterID  event.ClusterID
	lastObject ManifestObject
	time       time.Time
}

// getConfirmedManifest returns the zero value for the manifest of another cluster ID, as from before a fork.
func (a *Archiver) getConfirmedManifest() confirmedManifest {
	if confirmed := a.manifest.Load(); confirmed != nil && confirmed.clusterID == a.voter.GetClusterID() {
		return *confirmed
	}
	return confirmedManifest{}
}

// hasManifest is false while a voter may run a release that uploads without updating the manifest.
func (a *Archiver) hasManifest() bool { return a.voter.GetFeatureLevel() >= wire.FeatureLevel4 }

// confirmManifest precedes every upload and removal. It fails unless this voter has read or written the manifest within maxAge.
// It writes a missing or damaged one, if checkCatalogIdentity proves that the store is the archive that holds catalog.
func (a *Archiver) confirmManifest(ctx context.Context, catalog Catalog, maxAge time.Duration) error {
	if !a.hasManifest() || time.Since(a.getConfirmedManifest().time) < maxAge {
		return nil
	}
	clusterID := a.voter.GetClusterID()
	manifest, err := a.reader.ReadManifest(ctx, clusterID)
	if err == nil {
		a.manifest.Store(&confirmedManifest{clusterID: clusterID, lastObject: manifest.LastObject, time: time.Now()})
		return nil
	}
	a.manifest.Store(&confirmedManifest{clusterID: clusterID, lastObject: a.getConfirmedManifest().lastObject})
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	if proofError := a.repairer.checkCatalogIdentity(ctx, catalog); proofError != nil && catalog.GetLast().Number > 0 {
		return fmt.Errorf("%w, and %w", err, proofError)
	} else if proofError != nil {
		return proofError
	}
	return a.writeManifest(ctx, catalog.GetLast())
}

// writeManifest states that the archive reaches through last. It keeps a later end that this voter knows of.
func (a *Archiver) writeManifest(ctx context.Context, last Reference) error {
	if !a.hasManifest() {
		return nil
	}
	// The state may be installed or discarded while describeCluster reads it.
	earlierError := a.config.checkState()
	clusterID, manifest := a.voter.GetClusterID(), a.describeCluster()
	if err := cmp.Or(earlierError, a.config.checkState()); err != nil {
		return err
	}
	manifest.LastObject, manifest.UpdateTime = NewManifestObject(last), time.Now().UTC()
	commit := a.voter.GetLeadership().Commit
	manifest.CommitEndOffset, manifest.Commit = commit.EndOffset, ManifestCommit{Index: commit.Index, Checksum: commit.Checksum}
	if known := a.getConfirmedManifest().lastObject; known.EndIndex > last.End.Index {
		manifest.LastObject = known
	}
	if err := a.newWriter(clusterID).WriteManifest(ctx, manifest); err != nil {
		return err
	}
	a.manifest.Store(&confirmedManifest{clusterID: clusterID, lastObject: manifest.LastObject, time: time.Now()})
	return nil
}

// describeCluster returns the fields of the manifest that no upload changes.
func (a *Archiver) describeCluster() Manifest {
	manifest := Manifest{Voters: a.voter.ListVoters(), UpdateIntervalSeconds: a.config.getManifestInterval().Seconds()}
	manifest.Checkpoint = a.getCheckpointRecord().CheckpointReference
	if lineage, exists := a.getLineage(a.voter.GetClusterID()); exists {
		manifest.ParentID, manifest.ForkOffset, manifest.Purpose = lineage.ParentID.String(), lineage.ForkOffset, lineage.Purpose
		manifest.AwaitsSuccession = lineage.AwaitsSuccession(a.voter.GetLeadership().Commit.EndOffset)
	}
	expired := a.getLedger().Expired.Last
	manifest.Expired = ManifestPosition{EndIndex: expired.Index, EndOffset: expired.EndOffset}
	_, manifest.OverriddenSuccessors = a.successors.listRecordedSuccessors()
	return manifest
}

// runManifestUpdates makes a leader write the manifest at once when describeCluster changes, and otherwise at each interval.
// An idle cluster uploads nothing, so only these writes show CheckClusterStopped that it is running.
func (a *Archiver) runManifestUpdates(ctx context.Context) {
	var written string
	var dueTime time.Time
	for notify.Sleep(ctx, statePollInterval) {
		if !a.isLeader() {
			written = ""
			a.manifestFailure.recordResult(a.config.Logger, nil)
			continue
		}
		current := fmt.Sprint(a.hasManifest(), a.describeCluster())
		if current == written && time.Now().Before(dueTime) {
			continue
		}
		written, dueTime = current, time.Now().Add(a.config.getManifestInterval())
		err := a.updateManifest(ctx)
		if err == nil {
			err = a.writeLeaderRecord(ctx)
		}
		if err != nil {
			dueTime = time.Now().Add(uploadRetryDelay)
		}
		if ctx.Err() == nil {
			a.manifestFailure.recordResult(a.config.Logger, err)
		}
	}
}

func (a *Archiver) updateManifest(ctx context.Context) error {
	record, err := a.readRecord()
	if err == nil {
		err = a.confirmManifest(ctx, record.Catalog, 0)
	}
	if err == nil {
		err = a.writeManifest(ctx, record.GetLast())
	}
	if err != nil {
		return err
	}
	return a.announceLineage(ctx)
}

func (a *Archiver) isLeader() bool {
	leadership := a.voter.GetLeadership()
	return leadership.HasQuorum && leadership.Leader == a.config.Name && !a.voter.GetClusterID().IsZero()
}
