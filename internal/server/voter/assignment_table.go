package voter

import (
	"context"
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// assignmentsKey holds all slots, so that one condition on its version orders the assignments of different slots.
const assignmentsKey = logstate.VoterPrefix + "assignments"

// assignmentTable is the value of assignmentsKey:
//
//	cluster ID 16 bytes | service.VoterAssignments
//
// A restored or forked cluster ignores its parent's table. A slot without a record has the Version and DirectoryID 0.
type assignmentTable struct {
	clusterID event.ClusterID
	slots     service.VoterAssignments
}

func (t assignmentTable) encode(encoder *wire.Encoder) {
	t.clusterID.Encode(encoder)
	t.slots.Encode(encoder)
}

func decodeAssignmentTable(decoder *wire.Decoder) assignmentTable {
	return assignmentTable{clusterID: event.DecodeClusterID(decoder), slots: service.DecodeVoterAssignments(decoder)}
}

// parseAssignmentTable returns a table of slotCount slots, which have no record unless entry is clusterID's.
func parseAssignmentTable(entry service.StateEntry, clusterID event.ClusterID, slotCount int) assignmentTable {
	decoder := wire.NewDecoder(entry.Value)
	table := decodeAssignmentTable(decoder)
	if decoder.Finish() != nil || table.clusterID != clusterID || len(table.slots) != slotCount {
		return assignmentTable{clusterID: clusterID, slots: make(service.VoterAssignments, slotCount)}
	}
	for slot := range table.slots {
		if table.slots[slot].DirectoryID != 0 {
			table.slots[slot].Version = entry.Version
		}
	}
	return table
}

// listRecords returns the slots that have a record, in the replica's form.
func (t assignmentTable) listRecords() (records []raft.Assignment) {
	for slot, assignment := range t.slots {
		if assignment.Version != 0 {
			records = append(records, raft.Assignment{
				ClusterID: t.clusterID, Slot: raft.VoterID(slot), Generation: raft.Generation(assignment.Generation),
				DirectoryID: assignment.DirectoryID, Address: assignment.Address,
			})
		}
	}
	return records
}

// merge takes the later record of each slot. The records of another cluster keep only their names.
func (t *assignmentTable) merge(other assignmentTable) {
	merged := slices.Clone(t.slots)
	for slot, assignment := range other.slots {
		if other.clusterID != t.clusterID {
			merged[slot] = service.VoterAssignment{Name: merged[slot].Name}
		}
		if assignment.Name != "" {
			merged[slot] = merged[slot : slot+1].Merge(other.slots[slot : slot+1])[0]
		}
	}
	t.clusterID, t.slots = other.clusterID, merged
}

// followAssignments gives the committed assignments to the replica and the mesh until ctx ends.
func (c *consensus) followAssignments(ctx context.Context) {
	var entry service.StateEntry
	var clusterID event.ClusterID
	for {
		err := c.state.WaitUntil(ctx, func(machine *logstate.Machine) bool {
			previousVersion, previousID := entry.Version, clusterID
			entry, _ = machine.Get(assignmentsKey)
			clusterID = c.identity.ClusterID()
			return !clusterID.IsZero() && (entry.Version != previousVersion || clusterID != previousID)
		})
		if err != nil {
			return
		}
		c.observeTable(parseAssignmentTable(entry, clusterID, c.voterCount))
		// The next start reads the names from the checkpoint.
		if entry.Version > c.features.startIndex {
			c.state.RequestCheckpoint()
		}
	}
}

func (c *consensus) observeTable(committed assignmentTable) {
	c.applyInput(func(now clock.Instant) {
		for _, record := range committed.listRecords() {
			c.replica.ObserveAssignment(now, record)
		}
		c.mesh.table.merge(committed)
		c.mesh.refreshRoutesLocked()
	})
}

// describeSlotLocked combines the slot's record with the replica's incarnation of it, which can be newer.
func (m *mesh) describeSlotLocked(slot raft.VoterID) service.VoterAssignment {
	assignment := m.table.slots[slot]
	state := m.consensus.replica.GetSlotState(slot)
	if m.getSlotAddressLocked(slot) != "" && (assignment.Version == 0 || uint32(state.Generation) > assignment.Generation) {
		assignment = service.VoterAssignment{Generation: uint32(state.Generation), Name: assignment.Name, Address: state.Address, Zone: assignment.Zone}
	}
	if assignment.Version != 0 && !m.isFormingLocked() {
		return assignment
	}
	if reached := &m.reached[slot]; reached.Name != "" && m.isSlotProcessLocked(slot, reached) {
		assignment.Name, assignment.Address = reached.Name, reached.Address
	} else if slot == m.consensus.self && !m.consensus.node.Summary.IsInert {
		assignment.Name, assignment.Address = m.host.Config.Name, m.host.Config.AdvertiseAddress
	} else if addresses := m.listAddressesLocked(slot); len(addresses) > 0 {
		assignment.Address = addresses[0]
	}
	return assignment
}

// listAssignments returns the slots as this voter knows them. It takes no lock, and the result is immutable.
func (c *consensus) listAssignments() service.VoterAssignments { return *c.assignments.Load() }

// ListAssignments implements uplink.Leader.
func (l leaderService) ListAssignments() service.VoterAssignments {
	return l.consensus.listAssignments()
}

func (c *consensus) getName(slot raft.VoterID) string {
	if slot == raft.NoVoter {
		return ""
	}
	return c.listAssignments()[slot].Name
}

// publishAssignmentsLocked updates listAssignments.
func (m *mesh) publishAssignmentsLocked() {
	c := m.consensus
	var slots [raft.MaxVoters]service.VoterAssignment
	for slot := range raft.VoterID(c.voterCount) {
		slots[slot] = m.describeSlotLocked(slot)
	}
	if previous := c.assignments.Load(); previous != nil && slices.Equal(*previous, slots[:c.voterCount]) {
		return
	}
	current := service.VoterAssignments(slices.Clone(slots[:c.voterCount]))
	c.assignments.Store(&current)
	for slot, assignment := range current {
		c.node.SetName(raft.VoterID(slot), assignment.Name)
	}
	if c.uplinkServer != nil {
		c.uplinkServer.Announce()
	}
}
