package logstate

import (
	"fmt"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// ConditionView is what the conditions of appends read of a Machine. Its fields and IsVersioned describe the batch at AppliedIndex,
// and the other methods that one or a later one. It is safe for concurrent use, and never waits for the encoding of a snapshot.
type ConditionView struct {
	AppliedIndex       event.Index
	FeatureLevel       wire.FeatureLevel
	VersionMemoryBytes int
	// StartOffset is the first offset that no trim has removed.
	StartOffset event.Offset

	machine         *Machine
	versionedTopics map[string]bool
	hasRuns         bool
	// getClusterID is nil unless a Replica has published the view. A leader knows its cluster's ID.
	getClusterID func() event.ClusterID
	// reservations is set with getClusterID. Unlike the rest, it is current and not replicated.
	reservations *reservationTable
}

// GetConditionView returns the view at LogPosition.
func (m *Machine) GetConditionView() *ConditionView {
	return &ConditionView{
		AppliedIndex: m.logPosition.Index, FeatureLevel: m.featureLevel, StartOffset: m.trim.Last.EndOffset,
		VersionMemoryBytes: m.versions.CountMemoryBytes(), machine: m, versionedTopics: m.versionedTopics, hasRuns: len(m.versions.ListRuns()) > 0,
	}
}

// CountVersionedTopics identifies the set of versioned topics, which only grows.
func (v *ConditionView) CountVersionedTopics() int { return len(v.versionedTopics) }

// IsVersioned takes no lock.
func (v *ConditionView) IsVersioned(topic string) bool { return v.versionedTopics[topic] }

// IsVersionMemoryFull reports whether versioned events must wait for the disk.
func (v *ConditionView) IsVersionMemoryFull() bool {
	return v.VersionMemoryBytes >= maxVersionMemoryBytes
}

// GetEntry is Machine.Get.
func (v *ConditionView) GetEntry(key string) (service.StateEntry, bool) {
	v.machine.viewMutex.RLock()
	defer v.machine.viewMutex.RUnlock()
	return v.machine.Get(key)
}

// GetEpoch returns the latest epoch of the writer with key, or 0.
func (v *ConditionView) GetEpoch(key string) uint64 {
	entry, _ := v.GetEntry(key)
	var clusterID event.ClusterID
	if v.getClusterID != nil {
		clusterID = v.getClusterID()
	}
	return clusterID.GetWriterEpoch(entry.Version)
}

// GetCursor takes a key under CursorPrefix.
func (v *ConditionView) GetCursor(key string) (_ CursorValue, exists bool) {
	entry, exists := v.GetEntry(key)
	return decodeCursorValue(entry), exists
}

// GetConditionView returns nil until the state has followed a batch of this voter's log, because
// a checkpoint may be of another history. It does not block.
func (r *Replica) GetConditionView() *ConditionView { return r.conditionView.Load() }

func (r *Replica) publishConditionViewLocked() {
	view := r.machine.GetConditionView()
	view.getClusterID, view.reservations = r.config.GetClusterID, &r.reservations
	r.conditionView.Store(view)
}

// CheckLeaderLogPosition takes the first committed batch of a term that this voter leads. A checkpoint from before
// this process cannot have that batch. Appends would otherwise wait for the state, and the state for the log to reach it.
func (r *Replica) CheckLeaderLogPosition(first event.LogPosition) {
	if r.GetConditionView() != nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if appliedIndex := r.machine.logPosition.Index; r.GetConditionView() == nil && appliedIndex >= first.Index && r.machine.logPosition != first {
		r.discardStateLocked(fmt.Errorf("it covers batch %d, and the leader's log ends at %d", appliedIndex, first.Index))
	}
}
