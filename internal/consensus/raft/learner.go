package raft

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
)

// learner is the state of a process whose directory or address is not its slot's. It asks like any unverified voter,
// but chooses no incarnation until an assignment names it.
//
// At the slot's address it reports as a lost disk, so that a set of all voters can form without a leader.
// At another address it is inert: the owner may only be partitioned, with the last copy of a committed batch.
type learner struct {
	// copyUntil is in the future while a leader invites this process to copy the committed log.
	copyUntil clock.Instant
}

// isInert is false for an empty directory that has not heard of its slot yet.
func (r *Replica) isInert() bool {
	return r.phase == PhaseAsking && r.announced.Address != "" && r.announced.Address != r.config.Address
}

// isLearner enforces that a directory uses only the generation that was assigned to it.
// Below wire.FeatureLevel4 nothing is assigned, and the process at the slot's address is the owner.
func (r *Replica) isLearner() bool {
	stored := r.state.Vector[r.config.Self]
	isAssigned := stored.Nonce != 0 && stored.Address == r.config.Address && stored.GetGeneration() >= r.announced.GetGeneration()
	return r.isInert() || r.phase == PhaseAsking && r.hasEpoch() && !isAssigned
}

// adoptAssignment stores the announced generation if it was assigned to this directory and address. The directory lacks
// what the previous owner acknowledged, whatever it has copied, so it has a known loss until it is verified.
func (r *Replica) adoptAssignment() {
	expected := Assignment{Generation: r.announced.GetGeneration(), DirectoryID: r.config.DirectoryID, Address: r.config.Address}
	if r.isLearner() && r.announced == expected.getIncarnation() {
		r.state.Vector[r.config.Self], r.state.HasLostData = r.announced, true
		r.isAnnouncedReported, r.learner = false, learner{}
		r.startAsking()
	}
}

// handleInvitation states this process's directory and address to a leader. With FlagLagging an operator has named the address, and a learner copies the log.
func (r *Replica) handleInvitation(invitation *Message) {
	isAddressed := invitation.Address == r.config.Address
	if isAddressed && !r.admitCluster(invitation) {
		return
	}
	if isAddressed {
		r.observeOriginStatement(invitation)
	}
	if isAddressed && !r.isEpochConfirmed() && slices.ContainsFunc(invitation.KnownEpochs, r.state.Epochs.Current.matches) {
		r.confirmEpoch()
	}
	// A former owner that reaches none of its peers is still verified, and learns of its successor only here.
	isUnassigned := !r.isFenced() || r.announced.GetGeneration() < invitation.Vector[r.config.Self].GetGeneration()
	if isAddressed && r.isEpochConfirmed() && isUnassigned && r.observeSender(invitation) && invitation.Flags.Has(FlagLagging) {
		r.learner.copyUntil = r.now.Add(PauseTimeout)
	}
	r.replyToProcess(invitation, Message{
		Kind: KindInvitationReply, Round: invitation.Round, RequesterNonce: invitation.Nonce, Flags: flagIf(r.isEpochConfirmed(), FlagGranted),
		DirectoryID: r.config.DirectoryID, Address: r.config.Address,
	})
}

// isCopyingFirst reports whether this voter pulls committed batches before its fence.
// That replaces only batches which conflict with a committed one, and so can never commit.
func (r *Replica) isCopyingFirst() bool {
	return r.phase == PhaseAsking && (r.now < r.learner.copyUntil || r.isAheadOfTrustedPeers(&r.recovery.asked))
}
