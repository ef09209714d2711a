package sim

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// assignmentKey marks the control records that hold a raft.Assignment. The checker applies them, as the server's state does.
const assignmentKey = "assignment"

// assignmentTrace is the checker's record of assignments.
type assignmentTrace struct {
	tables []assignmentTable
	// pending are the proposals that would take a slot from its owner, and may yet commit.
	pending []assignmentProposal
	// generations has each slot's highest generation that took it from an owner.
	generations [raft.MaxVoters]raft.Generation
	// storedGenerations has the highest that a directory has stored, also one that it took by itself below wire.FeatureLevel4.
	storedGenerations [raft.MaxVoters]raft.Generation
	// replacementCount counts the assignments that took a slot from an owner.
	replacementCount int
}

// assignmentTable has each slot's record from the batch at index on.
type assignmentTable struct {
	index   event.Index
	records []raft.Assignment
}

type assignmentProposal struct {
	raft.Assignment
	proposer  *voter
	processID int
	term      event.Term
}

// listAssignments returns the records of the log through index.
func (k *checker) listAssignments(index event.Index) []raft.Assignment {
	for _, table := range slices.Backward(k.assignments.tables) {
		if table.index <= index {
			return table.records
		}
	}
	return nil
}

func (k *checker) isReplacement(assignment raft.Assignment) bool {
	return assignment.Generation > k.fenced[assignment.Slot].GetGeneration()
}

func (k *checker) observeProposal(proposer *voter, assignment raft.Assignment) {
	if k.isReplacement(assignment) {
		k.assignments.pending = append(k.assignments.pending, assignmentProposal{assignment, proposer, proposer.processID, proposer.summary.Term})
	}
}

func (k *checker) hasPendingProposal(slot raft.VoterID) bool {
	return slices.ContainsFunc(k.assignments.pending, func(proposal assignmentProposal) bool { return proposal.Slot == slot })
}

func (k *checker) recordAssignments(batch event.Batch) {
	trace := &k.assignments
	controlRecords, err := batch.DecodeControlRecords()
	k.requireSuccess(err)
	for _, record := range controlRecords {
		if record.Key != assignmentKey {
			continue
		}
		if assignment := raft.DecodeAssignment(wire.NewDecoder(record.Value)); assignment.Supersedes(k.listAssignments(batch.Index())) {
			k.applyAssignment(batch.Index(), assignment)
		}
	}
	trace.pending = slices.DeleteFunc(trace.pending, func(proposal assignmentProposal) bool {
		isAbandoned := batch.Term() > proposal.term && proposal.proposer.processID != proposal.processID
		return isAbandoned || !proposal.Supersedes(k.listAssignments(batch.Index()))
	})
}

func (k *checker) applyAssignment(index event.Index, assignment raft.Assignment) {
	trace, slot := &k.assignments, assignment.Slot
	records := slices.DeleteFunc(slices.Clone(k.listAssignments(index)), func(other raft.Assignment) bool {
		if other.Slot == slot && other.Generation >= assignment.Generation && other.DirectoryID != assignment.DirectoryID {
			k.failf("P4: generation %d of slot %d is assigned after generation %d of another directory", assignment.Generation, slot, other.Generation)
		}
		return other.Slot == slot
	})
	trace.tables = append(trace.tables, assignmentTable{index: index, records: append(records, assignment)})
	if !k.isReplacement(assignment) {
		return
	}
	k.cluster.tracef("generation %d of slot %d is committed", assignment.Generation, slot)
	trace.generations[slot], trace.replacementCount = assignment.Generation, trace.replacementCount+1
	for _, v := range k.cluster.machines {
		if d := &v.disk; v.id == slot {
			d.isLost, d.isOnlyReplaced = true, d.isOnlyReplaced || !d.isLost
		}
	}
	if c := k.cluster; c.countVoters(func(v *voter) bool { return v.hasLostDisk() && v.isUnassigned() }) >= c.getMajority() {
		k.failf("P1: assignments have taken a majority of the slots from their owners at once")
	}
}

// checkIncarnation precedes the write of state. A directory with an epoch takes a generation only from a committed assignment that names it.
func (k *checker) checkIncarnation(v *voter, state *raft.HardState) {
	own, stored := state.Vector[v.id], v.disk.state.Vector[v.id]
	if d := &v.disk; state.HasLostData && !d.isLost && stored.GetGeneration() < k.assignments.storedGenerations[v.id] {
		d.isLost, d.isOnlyReplaced = true, true
	}
	k.assignments.storedGenerations[v.id] = max(k.assignments.storedGenerations[v.id], own.GetGeneration())
	isKept := own.GetGeneration() == stored.GetGeneration() && own.Address == stored.Address && stored.Nonce != 0
	if state.Epochs.Current == 0 || own.Nonce == 0 || isKept {
		return
	}
	isAssigned := func(record raft.Assignment) bool {
		return record.Slot == v.id && record.Generation == own.GetGeneration() && record.DirectoryID == v.directoryID && record.Address == own.Address
	}
	if !slices.ContainsFunc(k.assignments.tables, func(table assignmentTable) bool { return slices.ContainsFunc(table.records, isAssigned) }) {
		k.failf("P4: %s at %s takes generation %d without a committed assignment", v.name, own.Address, own.GetGeneration())
	}
}
