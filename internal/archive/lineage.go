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
	// LineageKey holds the Lineage in the replicated state.
	LineageKey     = "archive/lineage"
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
	// ClusterID is zero after a restore, which does not know it, and while AwaitsSuccession. The leader sets it.
	ClusterID event.ClusterID
	ParentID  event.ClusterID
	// ForkOffset is the end of the events that came from the parent.
	ForkOffset event.Offset
	Purpose    Purpose
	// PlannedEndOffset ends the parent's committed events that a fork has, or that the plan of a restore has shown.
	PlannedEndOffset event.Offset
	// SearchedIndex is the parent's last committed batch that a restore has searched for token revocations, or has reported as lost.
	// It is 0 for a fork.
	SearchedIndex event.Index
	// EarlierSuccessorIDs had replaced the parent, directly or not, or the parent has failed to replace them. With PurposeSupersede, this cluster supersedes them too.
	EarlierSuccessorIDs []event.ClusterID
}

// AwaitsSuccession reports whether a cluster whose log ends at endOffset has yet to run Archiver.CompleteSuccession.
// One with events of its own has served without an archive, or with v0.4.0.
func (l Lineage) AwaitsSuccession(endOffset event.Offset) bool {
	return l.Purpose == PurposeSupersede && l.ClusterID.IsZero() && endOffset <= l.ForkOffset
}

// isRestored is false for a fork, which has searched no batch of the parent's archive.
func (l Lineage) isRestored() bool { return l.SearchedIndex > 0 }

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
	return service.StateWrite{Key: LineageKey, Value: encoder.Buffer}
}

// DecodeLineage reads the value of BuildWrite.
func DecodeLineage(value []byte) (Lineage, error) {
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
	entries := a.voter.ListState(LineageKey)
	if len(entries) == 0 {
		return Lineage{}, false
	}
	lineage, err := DecodeLineage(entries[0].Value)
	return lineage, err == nil && (lineage.ClusterID.IsZero() || lineage.ClusterID == clusterID)
}

// announceLineage runs on the leader. It sets Lineage.ClusterID, and repeats the records of a succession, which a copy of the archive may lack.
func (a *Archiver) announceLineage(ctx context.Context) error {
	clusterID := a.voter.GetClusterID()
	lineage, exists := a.getLineage(clusterID)
	if !exists || lineage.AwaitsSuccession(a.voter.GetLeadership().Commit.EndOffset) {
		return nil
	}
	if !a.isSuccessionAnnounced.Load() {
		if err := a.announceSuccession(ctx, clusterID, lineage); err != nil {
			return err
		}
		a.isSuccessionAnnounced.Store(true)
	}
	if lineage.ClusterID == clusterID {
		return nil
	}
	lineage.ClusterID = clusterID
	_, err := a.voter.WriteState(ctx, lineage.BuildWrite())
	return err
}

// RestoredStart is what the last batch of a restore's output states. The replicated state may lack that batch, which has not committed yet.
type RestoredStart struct {
	// lineage is zero in the output of v0.3.0 and earlier.
	lineage Lineage
	// hasRecord is true if the log refers to its parent's archive, which then ends with lastObject.
	hasRecord  bool
	lastObject Reference
}

// ReadRestoredStart takes a tail that is empty, or ends with the last batch that a restore wrote.
func ReadRestoredStart(restoredTail []event.Batch) (start RestoredStart) {
	for _, batch := range restoredTail[max(len(restoredTail), 1)-1:] {
		records, _ := batch.DecodeControlRecords() // A malformed record states nothing.
		for _, record := range records {
			if lineage, err := DecodeLineage(record.Value); record.Key == LineageKey && err == nil {
				start.lineage = lineage
			} else if record.Key == StateKey && record.Value != nil {
				archived, _ := DecodeRecord([]service.StateEntry{{Value: record.Value}})
				start.hasRecord, start.lastObject = true, archived.GetLast()
			}
		}
	}
	return start
}

// CheckWithoutArchive replaces Archiver.CheckNewCluster on a voter without --archive, which can neither check nor stop its parent.
func (s RestoredStart) CheckWithoutArchive(command service.ClusterCommand) error {
	switch {
	case s.lineage.Purpose != PurposeSupersede:
		return nil
	case s.hasRecord:
		return NewArchiveRequiredError(s.lineage.ParentID)
	case !command.AcceptsLoss:
		return fmt.Errorf("%w. If that cluster has no archive, pass --accept-loss", NewArchiveRequiredError(s.lineage.ParentID))
	}
	return nil
}

// NewArchiveRequiredError refuses PurposeSupersede on a voter without --archive.
func NewArchiveRequiredError(parentID event.ClusterID) error {
	return fmt.Errorf("this voter has no --archive, so it can neither check that cluster %s has no later events nor supersede it; "+
		"restart it with the --archive of that cluster", parentID)
}

// CheckNewCluster returns nil if voters that have no cluster may create one with this archive. Without SharesArchive, an archive with another
// cluster's log refuses that: these voters' disks may only be lost, and an empty log would give that cluster's offsets to other events.
//
// restoredTail is as in ReadRestoredStart.
func (a *Archiver) CheckNewCluster(ctx context.Context, restoredTail []event.Batch, command service.ClusterCommand) error {
	start := ReadRestoredStart(restoredTail)
	if start.lineage.Purpose != "" {
		return a.checkParentFrom(ctx, start.lineage, start.lastObject, command.AcceptsLoss)
	}
	// The output of an earlier release's restore has no lineage, and refers to its parent's objects.
	sharesArchive := command.SharesArchive || start.hasRecord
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
		if err := a.reader.checkParentSuccession(ctx, lineage); err != nil {
			return err
		}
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
