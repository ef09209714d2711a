package archive

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

const (
	// lineageKey holds the Lineage in the replicated state.
	lineageKey     = "archive/lineage"
	lineageVersion = 1
)

// Purpose is the operator's statement of why a cluster was restored or forked. It may be empty if the parent's archive is not shared.
type Purpose string

// The purposes.
const (
	// PurposeSupersede replaces the parent, which must then refuse appends.
	PurposeSupersede Purpose = "supersede"
	// PurposeRehearsal leaves the parent alone.
	PurposeRehearsal Purpose = "rehearsal"
)

// Lineage says from which cluster a restored or forked one descends. A fork inherits its parent's state, so ClusterID says whose lineage it is.
type Lineage struct {
	// ClusterID is zero after a restore, which does not know it. The first leader sets it.
	ClusterID event.ClusterID
	ParentID  event.ClusterID
	// ForkOffset is the end of the events that came from the parent.
	ForkOffset event.Offset
	Purpose    Purpose
	// PlannedEndOffset is the highest end of the parent's log that the plan of a restore has shown. It is 0 for a fork.
	PlannedEndOffset event.Offset
	// SearchedIndex is the parent's last committed batch that a restore has searched for token revocations, or has reported as lost.
	// It is 0 for a fork.
	SearchedIndex event.Index
	// EarlierSuccessorIDs had replaced the parent, directly or not. With PurposeSupersede, this cluster supersedes them too.
	EarlierSuccessorIDs []event.ClusterID
}

// ListSupersededIDs returns the clusters that must refuse appends once this one runs.
func (l Lineage) ListSupersededIDs() []event.ClusterID {
	if l.Purpose != PurposeSupersede {
		return nil
	}
	return append([]event.ClusterID{l.ParentID}, l.EarlierSuccessorIDs...)
}

// BuildWrite returns the write that stores l in the replicated state. Its value is:
//
//	version u8 | cluster ID | parent ID | fork offset uvarint | purpose bytes | planned end offset uvarint |
//	searched index uvarint | each earlier successor's ID
func (l Lineage) BuildWrite() service.StateWrite {
	encoder := wire.Encoder{Buffer: []byte{lineageVersion}}
	l.ClusterID.Encode(&encoder)
	l.ParentID.Encode(&encoder)
	encoder.PutUvarint(uint64(l.ForkOffset))
	encoder.PutString(string(l.Purpose))
	encoder.PutUvarint(uint64(l.PlannedEndOffset))
	encoder.PutUvarint(uint64(l.SearchedIndex))
	for _, successorID := range l.EarlierSuccessorIDs {
		successorID.Encode(&encoder)
	}
	return service.StateWrite{Key: lineageKey, Value: encoder.Buffer}
}

func decodeLineage(value []byte) (Lineage, error) {
	decoder := wire.NewDecoder(value)
	decoder.ReadVersion("lineage", lineageVersion)
	decoded := Lineage{
		ClusterID: event.DecodeClusterID(decoder), ParentID: event.DecodeClusterID(decoder),
		ForkOffset: event.Offset(decoder.ReadUvarint()), Purpose: Purpose(decoder.ReadString()), PlannedEndOffset: event.Offset(decoder.ReadUvarint()),
		SearchedIndex: event.Index(decoder.ReadUvarint()),
	}
	for range decoder.Len() / len(event.ClusterID{}) {
		decoded.EarlierSuccessorIDs = append(decoded.EarlierSuccessorIDs, event.DecodeClusterID(decoder))
	}
	return decoded, decoder.Finish()
}

// getLineage returns the lineage of clusterID, this voter's cluster.
func (a *Archiver) getLineage(clusterID event.ClusterID) (_ Lineage, exists bool) {
	entries := a.voter.ListState(lineageKey)
	if len(entries) == 0 {
		return Lineage{}, false
	}
	lineage, err := decodeLineage(entries[0].Value)
	return lineage, err == nil && (lineage.ClusterID.IsZero() || lineage.ClusterID == clusterID)
}

// announceLineage runs on the leader. It tells a superseded parent, and sets Lineage.ClusterID.
func (a *Archiver) announceLineage(ctx context.Context) error {
	clusterID := a.voter.GetClusterID()
	lineage, exists := a.getLineage(clusterID)
	if exists && len(lineage.ListSupersededIDs()) > 0 {
		if err := a.announceSuccession(ctx, clusterID, lineage); err != nil {
			return err
		}
	}
	if !exists || lineage.ClusterID == clusterID {
		return nil
	}
	lineage.ClusterID = clusterID
	_, err := a.voter.WriteState(ctx, lineage.BuildWrite())
	return err
}

// CheckNewCluster returns nil if voters that have no cluster may create one with this archive. Without SharesArchive, an archive with another
// cluster's log refuses that: these voters' disks may only be lost, and an empty log would give that cluster's offsets to other events.
//
// restoredTail is empty, or ends with the last batch that a restore wrote. The replicated state may lack that batch, which has not committed yet.
func (a *Archiver) CheckNewCluster(ctx context.Context, restoredTail []event.Batch, command service.ClusterCommand) error {
	sharesArchive := command.SharesArchive
	for _, batch := range restoredTail[max(len(restoredTail), 1)-1:] {
		records, _ := batch.DecodeControlRecords() // A malformed record states nothing.
		for _, record := range records {
			if lineage, err := decodeLineage(record.Value); record.Key == lineageKey && err == nil && lineage.Purpose != "" {
				if err := a.CheckSuccessor(ctx, lineage); err != nil || command.AcceptsLoss {
					return err
				}
				return a.checkPlannedEnd(ctx, lineage)
			}
			// The output of an earlier release's restore has no lineage, and refers to its parent's objects.
			sharesArchive = sharesArchive || record.Key == StateKey && record.Value != nil
		}
	}
	otherIDs, err := a.findClusters(ctx, "")
	if err != nil {
		return fmt.Errorf("this voter forms no cluster until it can check that the archive holds no other one: %w", err)
	}
	if otherIDs == nil || sharesArchive {
		return nil
	}
	return fmt.Errorf("the archive %s holds the log of cluster %s. If that is these voters' cluster, start them with their data, or run `quorlog restore` "+
		"with this --archive. To create another cluster beside it, pass --share-archive", a.config.Store, strings.Join(otherIDs, " and cluster "))
}

// CheckSuccessor returns nil if a cluster with lineage may start with this archive. It may wait as Reader.CheckClusterStopped does.
func (a *Archiver) CheckSuccessor(ctx context.Context, lineage Lineage) error {
	switch lineage.Purpose {
	case PurposeSupersede:
		return a.reader.checkSupersededClusters(ctx, lineage.ListSupersededIDs())
	case PurposeRehearsal:
		return nil
	}
	parentIDs, err := a.findClusters(ctx, lineage.ParentID.String())
	if err != nil || parentIDs == nil {
		return err
	}
	return fmt.Errorf("the archive %s is that of cluster %s; pass --supersede to replace that cluster, which then refuses appends, "+
		"or --rehearsal to leave it alone", a.config.Store, lineage.ParentID)
}

// findClusters returns the clusters with a key below directory. A whole listing can take minutes, so it ends clusterListingDuration after the first.
func (a *Archiver) findClusters(ctx context.Context, directory string) (clusterIDs []string, _ error) {
	listCtx, stopListing := context.WithCancel(ctx)
	defer stopListing()
	err := a.config.Store.ListKeys(listCtx, directory, func(key string) {
		name, _, _ := strings.Cut(key, "/")
		if _, err := event.ParseClusterID(name); err == nil && !slices.Contains(clusterIDs, name) {
			clusterIDs = append(clusterIDs, name)
			time.AfterFunc(clusterListingDuration, stopListing)
		}
	})
	if err != nil && clusterIDs == nil {
		return nil, newOutageError(a.config.Store, err)
	}
	return clusterIDs, nil
}
