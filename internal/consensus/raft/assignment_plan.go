package raft

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// AssignmentState says whether the leader may propose a slot's next record, or what it waits for.
type AssignmentState string

// The states of an AssignmentPlan. Describe explains each.
const (
	AssignmentNone              AssignmentState = "none"
	AssignmentReady             AssignmentState = "ready"
	AssignmentNotLeader         AssignmentState = "not_leader"
	AssignmentBelowFeatureLevel AssignmentState = "below_feature_level"
	AssignmentOwnSlot           AssignmentState = "own_slot"
	AssignmentConflict          AssignmentState = "conflict"
	AssignmentAwaitsLearner     AssignmentState = "awaits_learner"
	AssignmentOtherAddress      AssignmentState = "other_address"
	AssignmentRefused           AssignmentState = "refused"
	AssignmentCopying           AssignmentState = "copying"
	AssignmentAwaitsVoters      AssignmentState = "awaits_voters"
	AssignmentAwaitsRecovery    AssignmentState = "awaits_recovery"
	AssignmentOwnerConnected    AssignmentState = "owner_connected"
)

var assignmentDescriptions = map[AssignmentState]string{
	AssignmentNone:              "the slot needs no assignment",
	AssignmentReady:             "the leader commits the assignment",
	AssignmentNotLeader:         "this voter is not the leader",
	AssignmentBelowFeatureLevel: "assignments need feature level 4; upgrade and start every member",
	AssignmentOwnSlot:           "the slot is the leader's own, so leadership must be transferred first",
	AssignmentConflict:          "the slot has been assigned again meanwhile",
	AssignmentAwaitsLearner:     "no voter for this slot answers at the address",
	AssignmentOtherAddress:      "the voter at the address advertises another address; use the same text as its --advertise",
	AssignmentRefused:           "the data directory at the address has run in a clone of the cluster; empty it",
	AssignmentCopying:           "the new voter copies the committed log",
	AssignmentAwaitsVoters:      "the other slots have no verified majority, without which the new voter cannot recover",
	AssignmentAwaitsRecovery:    "the slot's owner is running, and another slot is still recovering",
	AssignmentOwnerConnected:    "the slot's owner is still connected",
}

// Describe returns a clause for operators.
func (s AssignmentState) Describe() string { return assignmentDescriptions[s] }

// AssignmentPlan is the result of PlanAssignment.
type AssignmentPlan struct {
	State AssignmentState
	// Assignment is the record to propose if State is AssignmentReady.
	Assignment Assignment
	// LearnerIndex is the commit index of the invited process.
	LearnerIndex event.Index
}

// PlanAssignment decides the next record of slot. It assigns the next generation to an invited process, or to a learner
// at the slot's address. It also records an owner whose generation has no record, as in a new or upgraded cluster.
func (r *Replica) PlanAssignment(slot VoterID) AssignmentPlan {
	switch {
	case r.leading == nil || r.log.commitIndex < r.leading.firstIndex:
		return AssignmentPlan{State: AssignmentNotLeader}
	case !r.hasEpoch():
		return AssignmentPlan{State: AssignmentBelowFeatureLevel}
	}
	current, incarnation := &r.leading.invitations[slot], r.state.Vector[slot]
	reply, generation := &current.reply, incarnation.GetGeneration()
	hasReply := reply.directoryID != 0 && r.now.Sub(reply.invitedAt) < PauseTimeout
	state := AssignmentNone
	switch {
	case current.address != "":
		state = r.checkInvitedProcess(slot, hasReply)
	case slot == r.config.Self && !r.isRecorded(slot):
		return r.buildPlan(slot, generation, r.config.DirectoryID, r.config.Address)
	case !hasReply || !reply.flags.Has(FlagGranted) || reply.address != incarnation.Address || reply.incarnation.isBefore(incarnation):
	// The leader's own record commits first. The batch of the others then proves that commit on disk, as a witness needs for FlagAssignments.
	case reply.flags.Has(FlagVerified) && reply.incarnation == incarnation && !r.isRecorded(slot) && r.hasCommittedAssignment():
		return r.buildPlan(slot, generation, reply.directoryID, reply.address)
	case reply.flags.Has(FlagLearner) && r.isOwnerConnected(slot):
		state = AssignmentOwnerConnected // Two processes under one DNS name would otherwise displace each other.
	case reply.flags.Has(FlagLearner):
		state = r.checkOtherSlots(slot)
	}
	plan := AssignmentPlan{State: state}
	if state == AssignmentReady {
		plan = r.buildPlan(slot, generation+1, reply.directoryID, reply.address)
	}
	plan.LearnerIndex = reply.commitIndex
	return plan
}

func (r *Replica) checkInvitedProcess(slot VoterID, hasReply bool) AssignmentState {
	switch current := &r.leading.invitations[slot]; {
	case current.previous != r.state.Vector[slot].GetGeneration():
		return AssignmentConflict
	case slot == r.config.Self:
		return AssignmentOwnSlot
	case !hasReply:
		return AssignmentAwaitsLearner
	case current.reply.address != current.address:
		return AssignmentOtherAddress
	case !current.reply.flags.Has(FlagGranted):
		return AssignmentRefused
	case current.reply.flags.Has(FlagVerified) && current.reply.incarnation == r.state.Vector[slot]:
		// The owner itself, under a new name. It copies nothing while it is verified, and gets no batches until the record has that name.
	case !current.isCopied:
		return AssignmentCopying
	}
	return r.checkOtherSlots(slot)
}

// checkOtherSlots keeps an assignment from stopping appends. The slot has no vote from the commit until its new owner has fenced at a majority of the others.
func (r *Replica) checkOtherSlots(slot VoterID) AssignmentState {
	if 1+r.countPeers(func(id VoterID) bool { return id != slot && r.isPeerVerified(id) }) < r.majority {
		return AssignmentAwaitsVoters
	}
	isRecovering := func(id VoterID) bool {
		return id != slot && (r.isInContact(id) && !r.contacts[id].flags.Has(FlagVerified) || r.state.Vector[id].isAssignment())
	}
	if r.isOwnerConnected(slot) && r.countPeers(isRecovering) > 0 {
		return AssignmentAwaitsRecovery
	}
	return AssignmentReady
}

func (r *Replica) buildPlan(slot VoterID, generation Generation, directoryID service.DirectoryID, address string) AssignmentPlan {
	return AssignmentPlan{State: AssignmentReady, Assignment: Assignment{
		ClusterID: r.state.ClusterID, Slot: slot, Generation: generation, DirectoryID: directoryID, Address: address,
		BaseGenerationSum: sumGenerations(r.assignments[:], r.state.ClusterID),
	}}
}

// isRecorded reports whether the committed state has a record of the slot's highest generation.
func (r *Replica) isRecorded(slot VoterID) bool {
	recorded := &r.assignments[slot]
	return recorded.ClusterID == r.state.ClusterID && recorded.Generation >= r.state.Vector[slot].GetGeneration()
}
