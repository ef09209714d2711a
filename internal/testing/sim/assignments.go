package sim

import (
	"encoding/binary"
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

// directoryIDPath is in a voter's data file system, so a clone of that keeps the ID.
const directoryIDPath = "/directory-id"

func (c *cluster) loadDirectoryID(data *vfs.Memory) service.DirectoryID {
	if contents, err := vfs.ReadChecksummedFile(data, directoryIDPath); err == nil {
		return service.DirectoryID(binary.LittleEndian.Uint64(contents))
	}
	return c.drawDirectoryID(data)
}

func (c *cluster) drawDirectoryID(data *vfs.Memory) service.DirectoryID {
	id := c.random.Uint64() | 1
	c.checker.requireSuccess(vfs.WriteChecksummedFile(data, directoryIDPath, binary.LittleEndian.AppendUint64(nil, id)))
	return service.DirectoryID(id)
}

// getFeatureLevel returns the level of the log that this voter has applied.
func (v *voter) getFeatureLevel() wire.FeatureLevel {
	if c := v.cluster; c.upgradeIndex == 0 || v.state.machine.LogPosition().Index < c.upgradeIndex {
		return c.initialFeatureLevel
	}
	return wire.FeatureLevel4
}

// assigner is a voter process's part in assignments.
type assigner struct {
	// invitedTerms has the term in which an operator's command for each slot reached this leader, or 0.
	invitedTerms [raft.MaxVoters]event.Term
	proposedAt   [raft.MaxVoters]clock.Instant
}

// runAssignmentWork passes the committed records to the replica. A leader also raises the feature level and proposes records.
func (v *voter) runAssignmentWork() {
	c := v.cluster
	for _, recorded := range c.checker.listAssignments(v.state.machine.LogPosition().Index) {
		v.applyReplicaInput(func(now clock.Instant) { v.replica.ObserveAssignment(now, recorded) })
	}
	if !v.summary.IsServing {
		return
	}
	if c.upgradeIndex == 0 && c.now >= c.upgradeAt && v.replica.AreAllVotersVerified() {
		c.tracef("%s raises the feature level", v.name)
		c.upgradeIndex = event.Index(len(c.checker.log)) + 1
	}
	for slot := range raft.VoterID(c.voterCount) {
		switch plan := v.replica.PlanAssignment(slot); {
		case plan.State == raft.AssignmentConflict || plan.State == raft.AssignmentOwnSlot:
			v.cancelInvitation(slot)
		case plan.State == raft.AssignmentReady && c.now >= v.assigner.proposedAt[slot].Add(5*backgroundInterval):
			v.assigner.proposedAt[slot] = c.now
			v.proposeAssignment(plan.Assignment)
		}
	}
}

func (v *voter) proposeAssignment(assignment raft.Assignment) {
	c := v.cluster
	if c.interceptAssignment != nil && c.interceptAssignment(assignment) {
		return
	}
	c.tracef("%s proposes generation %d of slot %d at %s", v.name, assignment.Generation, assignment.Slot, assignment.Address)
	var encoder wire.Encoder
	assignment.Encode(&encoder)
	record := event.ControlRecord{Ticket: event.IdempotencyToken{Nonce: c.random.Uint64()}}
	record.Key, record.Value = assignmentKey, encoder.Buffer
	c.checker.requireSuccess(v.state.queue.Add(record))
	c.checker.observeProposal(v, assignment)
	v.intake.scheduleStep()
}

// inviteLearner is `quorlog voters assign` on this leader.
func (v *voter) inviteLearner(learner *voter) {
	v.cluster.tracef("%s invites %s at %s", v.name, learner.name, learner.address)
	v.assigner.invitedTerms[learner.id] = v.summary.Term
	v.applyReplicaInput(func(now clock.Instant) {
		v.replica.InviteLearner(now, learner.id, learner.address, v.replica.GetSlotState(learner.id).Generation)
	})
}

func (v *voter) cancelInvitation(slot raft.VoterID) {
	v.assigner.invitedTerms[slot] = 0
	v.replica.CancelInvitation(slot)
}

func (v *voter) isInviting(slot raft.VoterID) bool {
	return v.isRunning && v.summary.Leader == v.id && v.assigner.invitedTerms[slot] == v.summary.Term
}

// isBeingAssigned reports whether a higher generation may yet take the slot from this directory. That counts as a lost disk.
func (v *voter) isBeingAssigned() bool {
	c := v.cluster
	return c.checker.hasPendingProposal(v.id) || v.disk.state.Vector[v.id].GetGeneration() < c.checker.assignments.storedGenerations[v.id] ||
		slices.ContainsFunc(c.machines, func(leader *voter) bool { return leader.isInviting(v.id) })
}

// findSlotAddress returns the address of the highest generation that a running voter lists, or "".
func (c *cluster) findSlotAddress(slot raft.VoterID) string {
	var highest raft.SlotState
	for _, v := range c.voters {
		if !v.isRunning || v.disk.setAside != nil {
			continue
		}
		if state := v.replica.GetSlotState(slot); highest.Address == "" || state.Generation > highest.Generation {
			highest = state
		}
	}
	return highest.Address
}

// assignSlot is an operator who runs `quorlog voters assign` for target. It reports whether a leader has the command.
func (c *cluster) assignSlot(target *voter) bool {
	var leader *voter
	for _, v := range c.machines {
		if v.isRunning && v.summary.IsServing && (leader == nil || v.summary.Term > leader.summary.Term) {
			leader = v
		}
	}
	if leader == nil || leader.isPaused || leader.getFeatureLevel() < wire.FeatureLevel4 {
		return false
	}
	if leader.id == target.id {
		leader.applyReplicaInput(func(now clock.Instant) { leader.replica.StartTransfer(now, raft.NoVoter) })
	} else if !leader.isInviting(target.id) {
		leader.inviteLearner(target)
	}
	return leader.id != target.id
}

// assignSlots assigns each slot to its configured machine if that is elsewhere, and sometimes to its running owner.
func (f *faultInjector) assignSlots() {
	for _, target := range f.voters {
		if (target.address != f.findSlotAddress(target.id) || f.drawChance(0.05)) && f.mayLoseDisk(target) && target.disk.setAside == nil {
			f.assignSlot(target)
		}
	}
}

// completeAssignments is an operator who leaves one machine for each slot, and assigns it. If no leader can do that, the
// machine gets the slot's address.
func (c *cluster) completeAssignments() {
	for _, v := range c.voters {
		if v.isContested() {
			v.removeRival()
		}
		for _, leader := range c.voters {
			if leader.isInviting(v.id) && leader.replica.PlanAssignment(v.id).State == raft.AssignmentAwaitsLearner && c.drawChance(0.2) {
				leader.cancelInvitation(v.id)
			}
		}
		address := c.findSlotAddress(v.id)
		if v.isRunning && address != "" && v.address != address && (!c.mayLoseDisk(v) || !c.assignSlot(v)) {
			c.tracef("%s returns from %s to %s", v.name, v.address, address)
			v.kill()
			v.address, v.disk.hasMarker = address, false
			v.start()
		}
	}
}
