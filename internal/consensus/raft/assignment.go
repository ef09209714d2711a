package raft

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// Assignment gives one generation of a slot to one data directory at one address. It only permits a fence,
// and the fence provides safety, so a voter may learn of it late.
type Assignment struct {
	// ClusterID keeps a restored or forked cluster from using the records in its parent's log.
	ClusterID   event.ClusterID
	Slot        VoterID
	Generation  Generation
	DirectoryID service.DirectoryID
	Address     string
	// BaseGenerationSum is the sum of all slots' recorded generations when the leader planned this assignment.
	BaseGenerationSum uint64
}

// Supersedes is the condition on which the replicated state accepts a. recorded has the current record of each slot.
//
// A generation thus belongs to one directory, and a delayed proposal undoes no later one. Each plan also follows all earlier
// assignments: three that each count on the other slots' owners would together leave no majority.
func (a Assignment) Supersedes(recorded []Assignment) bool {
	for _, other := range recorded {
		if other.ClusterID == a.ClusterID && other.Slot == a.Slot && other.Generation >= a.Generation {
			return false
		}
	}
	return a.BaseGenerationSum == sumGenerations(recorded, a.ClusterID)
}

func sumGenerations(recorded []Assignment, clusterID event.ClusterID) (sum uint64) {
	for _, assignment := range recorded {
		if assignment.ClusterID == clusterID {
			sum += uint64(assignment.Generation)
		}
	}
	return sum
}

// getIncarnation returns the form in which an assignment travels in vectors: the generation's number 0, which no process chooses.
func (a Assignment) getIncarnation() Incarnation {
	return Incarnation{Number: uint64(a.Generation) << generationShift, Nonce: Nonce(a.DirectoryID), Address: a.Address}
}

// Encode writes the fields in declaration order.
func (a Assignment) Encode(encoder *wire.Encoder) {
	a.ClusterID.Encode(encoder)
	encoder.PutUint8(uint8(a.Slot))
	encoder.PutUint32(uint32(a.Generation))
	encoder.PutUint64(uint64(a.DirectoryID))
	encoder.PutString(a.Address)
	encoder.PutUvarint(a.BaseGenerationSum)
}

// DecodeAssignment reads what Assignment.Encode wrote.
func DecodeAssignment(decoder *wire.Decoder) Assignment {
	assignment := Assignment{
		ClusterID:         event.DecodeClusterID(decoder),
		Slot:              VoterID(decoder.ReadUint8()),
		Generation:        Generation(decoder.ReadUint32()),
		DirectoryID:       service.DirectoryID(decoder.ReadUint64()),
		Address:           decoder.ReadString(),
		BaseGenerationSum: decoder.ReadUvarint(),
	}
	if assignment.Slot < 0 || assignment.Slot >= MaxVoters {
		decoder.Failf("slot %d is outside 0 to %d", assignment.Slot, MaxVoters-1)
	}
	return assignment
}

// ObserveAssignment takes a slot's record from the committed state. An uncommitted one could be
// truncated, and another directory would then get the same generation.
func (r *Replica) ObserveAssignment(now clock.Instant, assignment Assignment) {
	r.advanceTime(now)
	if int(assignment.Slot) < r.config.VoterCount {
		r.assignments[assignment.Slot] = assignment
		r.mergeAssignments()
	}
}

// mergeAssignments waits for this voter's fence, because its log may be a clone's until then.
func (r *Replica) mergeAssignments() {
	for id, assignment := range r.assignments {
		stated := assignment.getIncarnation()
		switch id := VoterID(id); {
		case !r.isFenced() || assignment.ClusterID != r.state.ClusterID:
		case id == r.config.Self && r.announced.isBefore(stated) && r.followsCommittingLeader():
			r.handleSupersession(stated)
		case id != r.config.Self && r.state.Vector[id].isBefore(stated):
			r.raiseIncarnation(id, stated)
			r.persistState()
			r.presenceAt = r.now
		}
	}
}

// followsCommittingLeader reports whether this voter's leader has committed in its term, and so knows of every committed assignment.
// Until then a former owner keeps its slot. Inert, it would send no report or acknowledgement to peers that still list its address.
func (r *Replica) followsCommittingLeader() bool {
	leader := r.following.leader
	return leader != NoVoter && r.contacts[leader].commit.Term == r.state.Term
}

func (r *Replica) hasCommittedAssignment() bool {
	return r.state.IsEstablished && slices.ContainsFunc(r.assignments[:], func(a Assignment) bool { return a.ClusterID == r.state.ClusterID })
}

// SlotState is what a voter knows about a slot.
type SlotState struct {
	Generation Generation
	Address    string
	// IsConnected is true while a process runs at Address. The other fields describe it.
	IsConnected, IsLearner, IsVerified bool
}

// GetSlotState describes a slot. A peer with wire.Version3 is never listed as verified.
func (r *Replica) GetSlotState(slot VoterID) SlotState {
	incarnation, flags := r.state.Vector[slot], r.contacts[slot].flags
	state := SlotState{IsConnected: r.isInContact(slot)}
	if slot == r.config.Self {
		incarnation, flags, state.IsConnected = r.announced, r.getSenderFlags(), !r.isInert()
	}
	state.Generation, state.Address = incarnation.GetGeneration(), incarnation.Address
	state.IsLearner, state.IsVerified = state.IsConnected && flags.Has(FlagLearner), state.IsConnected && flags.Has(FlagVerified)
	return state
}

// AreAllVotersVerified is the condition for wire.FeatureLevel4.
func (r *Replica) AreAllVotersVerified() bool {
	return r.phase == PhaseVerified && r.countPeers(r.isPeerVerified) == len(r.peerIDs)
}

func (r *Replica) isPeerVerified(id VoterID) bool {
	return r.isInContact(id) && r.isConnected(id) && r.contacts[id].flags.Has(FlagVerified)
}
