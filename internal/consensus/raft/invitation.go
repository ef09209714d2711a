package raft

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// invitation is the leader's exchange with the process that a slot's next record would name.
type invitation struct {
	// address is "" unless an operator has named it. The leader otherwise asks whichever process is at the slot's address.
	address  string
	previous Generation
	resendAt clock.Instant
	reply    invitationReply

	// The learner copies in rounds, each to the commit index at its start, until one is short.
	copyIndex      event.Index
	copyStartedAt  clock.Instant
	copyRoundCount int
	isCopied       bool
}

// invitationReply is zero until a process has answered.
type invitationReply struct {
	directoryID service.DirectoryID
	address     string
	incarnation Incarnation
	flags       Flags
	commitIndex event.Index
	// invitedAt is when the answered invitation was sent, so that a delayed reply does not look current.
	invitedAt clock.Instant
}

// InviteLearner starts to assign slot to the process at address, if the slot still has the generation previous.
// It does nothing unless this voter leads, and ends with that leadership.
func (r *Replica) InviteLearner(now clock.Instant, slot VoterID, address string, previous Generation) {
	r.advanceTime(now)
	if r.leading != nil {
		r.leading.invitations[slot] = invitation{address: address, previous: previous}
		r.sendInvitations()
	}
}

// CancelInvitation undoes InviteLearner. An assignment that was already proposed may still commit.
func (r *Replica) CancelInvitation(slot VoterID) {
	if r.leading != nil {
		r.leading.invitations[slot] = invitation{}
	}
}

func (r *Replica) sendInvitations() {
	for _, id := range r.peerIDs {
		current, incarnation := &r.leading.invitations[id], r.state.Vector[id]
		isRequested := current.address != "" && current.previous == incarnation.GetGeneration()
		isNeeded := current.address == "" && r.isInContact(id) && (r.contacts[id].flags.Has(FlagLearner) || !r.isRecorded(id))
		if !r.hasEpoch() || r.now < current.resendAt || !isRequested && !isNeeded {
			continue
		}
		current.resendAt = r.now.Add(invitationInterval)
		message := Message{Kind: KindInvitation, Round: uint64(r.now), Address: incarnation.Address, KnownEpochs: r.state.Epochs.listKnown()}
		if isRequested {
			message.Address, message.Flags = current.address, FlagLagging
			r.effects.Invitations = append(r.effects.Invitations, r.setSenderFields(id, message))
		} else {
			r.sendMessage(id, message)
		}
	}
}

// handleInvitationReply merges and counts nothing, because the sender is not the slot's owner yet.
func (r *Replica) handleInvitationReply(message *Message) {
	if r.leading == nil || message.RequesterNonce != r.nonce {
		return
	}
	current := &r.leading.invitations[message.From]
	if clock.Instant(message.Round) < current.reply.invitedAt {
		return
	}
	if message.DirectoryID != current.reply.directoryID {
		current.copyIndex, current.copyStartedAt, current.copyRoundCount, current.isCopied = r.log.commitIndex, r.now, 1, false
	}
	current.reply = invitationReply{
		directoryID: message.DirectoryID, address: message.Address, incarnation: message.Vector[message.From],
		flags: message.Flags, commitIndex: message.Commit.Index, invitedAt: clock.Instant(message.Round),
	}
	if current.isCopied || message.Commit.Index < current.copyIndex {
		return
	}
	current.isCopied = r.now.Sub(current.copyStartedAt) <= maxLastCopyDuration || current.copyRoundCount == maxCopyRoundCount
	current.copyIndex, current.copyStartedAt, current.copyRoundCount = r.log.commitIndex, r.now, current.copyRoundCount+1
}
