package trimplan

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
)

// Cluster is what an archive states about one of the clusters that share it.
type Cluster struct {
	ID event.ClusterID
	// ParentID is zero if the cluster began with an empty log, or if no manifest names its parent.
	ParentID event.ClusterID
	// IsRetired means that the cluster is superseded or released, and so keeps no object alive.
	IsRetired bool
	// ExpiredIndex is the last batch of Ledger.Expired, as its manifest states it.
	ExpiredIndex event.Index
}

// Survey is all clusters of an archive.
type Survey []Cluster

// Deletion permits deleting the objects that OwnerID has written, and that end at or before Limit.
type Deletion struct {
	OwnerID event.ClusterID
	Limit   event.Index
	// BlockerID, unless zero, is the cluster that keeps Limit below the deleter's own ExpiredIndex.
	BlockerID event.ClusterID
}

// Covers reports whether the object of OwnerID that ends with batch endIndex may be deleted.
func (d Deletion) Covers(endIndex event.Index) bool { return endIndex <= d.Limit }

// FindCluster returns a cluster that needs everything if the archive lacks id.
func (s Survey) FindCluster(id event.ClusterID) Cluster {
	if index := slices.IndexFunc(s, func(cluster Cluster) bool { return cluster.ID == id }); index >= 0 {
		return s[index]
	}
	return Cluster{ID: id}
}

// CountLiveClusters counts those that are not retired.
func (s Survey) CountLiveClusters() (count int) {
	for _, cluster := range s {
		if !cluster.IsRetired {
			count++
		}
	}
	return count
}

// ListLineage returns id and its ancestors. If isComplete is false, any other cluster may be an ancestor too.
func (s Survey) ListLineage(id event.ClusterID) (lineage []event.ClusterID, isComplete bool) {
	for ; !id.IsZero() && !slices.Contains(lineage, id); id = s.FindCluster(id).ParentID {
		lineage = append(lineage, id)
	}
	_, isRestored := lineage[len(lineage)-1].GetRestoreOffset()
	return lineage, !isRestored
}

// ListUsers returns the clusters other than deleterID that are not retired, and whose logs may have objects of ownerID.
func (s Survey) ListUsers(ownerID, deleterID event.ClusterID) (users []Cluster) {
	for _, other := range s {
		lineage, isComplete := s.ListLineage(other.ID)
		if other.ID != deleterID && !other.IsRetired && (!isComplete || slices.Contains(lineage, ownerID)) {
			users = append(users, other)
		}
	}
	return users
}

// SelectDeletions returns what cluster deleterID may delete. writerIDs are known to have written objects of its log.
// The objects of an ancestor that is not retired are that ancestor's to delete.
func (s Survey) SelectDeletions(deleterID event.ClusterID, writerIDs []event.ClusterID) (deletions []Deletion) {
	deleter := s.FindCluster(deleterID)
	if deleter.IsRetired {
		return nil
	}
	ownerIDs, _ := s.ListLineage(deleterID)
	for _, writerID := range writerIDs {
		if !slices.Contains(ownerIDs, writerID) {
			ownerIDs = append(ownerIDs, writerID)
		}
	}
	for _, ownerID := range ownerIDs {
		deletion := Deletion{OwnerID: ownerID, Limit: deleter.ExpiredIndex}
		if ownerID != deleterID && !s.FindCluster(ownerID).IsRetired {
			deletion.Limit, deletion.BlockerID = 0, ownerID
		}
		for _, user := range s.ListUsers(ownerID, deleterID) {
			if user.ExpiredIndex < deletion.Limit {
				deletion.Limit, deletion.BlockerID = user.ExpiredIndex, user.ID
			}
		}
		deletions = append(deletions, deletion)
	}
	return deletions
}
