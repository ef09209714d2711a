package raft

// WaitReason is what keeps a voter from taking part in a working cluster.
type WaitReason uint8

// The wait reasons.
const (
	WaitReasonNone WaitReason = iota
	// WaitReasonInitialVoters means that a new cluster waits for all of its voters.
	WaitReasonInitialVoters
	// WaitReasonNoEstablishedPeer means that this voter lost its state and no peer knows the cluster.
	WaitReasonNoEstablishedPeer
	// WaitReasonUnprovenDisk can be removed by the missing voters or by AttestIntact.
	WaitReasonUnprovenDisk
	// WaitReasonLostDisk can be removed only by the missing voters.
	WaitReasonLostDisk
	// WaitReasonLostMajority means that committed batches may be gone for good.
	WaitReasonLostMajority
	// WaitReasonNoMajority means that too few verified voters are reachable to elect a leader.
	WaitReasonNoMajority
	// WaitReasonInitialVoterLogs means that the voters of a new cluster were not all restored to the same batch.
	WaitReasonInitialVoterLogs
	// WaitReasonForeignDirectory means that this voter's directory was restored, and the running cluster did not start from it.
	WaitReasonForeignDirectory
	// WaitReasonUnconfirmedLog means that this voter's log is ahead of a trusted majority's.
	WaitReasonUnconfirmedLog
	// WaitReasonUnansweredFence is WaitReasonUnprovenDisk while a running peer does not store this voter's fence.
	WaitReasonUnansweredFence
	// WaitReasonUnansweredFenceAfterLoss is the same for a voter that AttestIntact does not help.
	WaitReasonUnansweredFenceAfterLoss
	// WaitReasonInitialVoterProposals means that all voters of a new cluster have started, but some have stored no proposal, as after a loss of data or during HoldBootstrap.
	WaitReasonInitialVoterProposals
	// WaitReasonUnassignedAddress means that this process is not at its slot's address, and that no leader invites it.
	WaitReasonUnassignedAddress
	// WaitReasonAssignment means that this learner is at its slot's address, beside a trusted majority whose leader has not assigned it yet.
	WaitReasonAssignment
	// WaitReasonClonedDirectory means that a majority has never known this directory's epoch.
	WaitReasonClonedDirectory
	// WaitReasonOldRelease is WaitReasonUnprovenDisk for a log of v0.1.0 or v0.2.0, or without a committed batch, which AttestIntact does not help.
	WaitReasonOldRelease
	// WaitReasonSupersededDisk is WaitReasonLostMajority for a disk that only looks like an old image. AttestIntact removes it from the count.
	WaitReasonSupersededDisk
	// WaitReasonUnknownAttestation means that running peers have an attested epoch that this voter lacks. They may have the last
	// copies of committed batches, so no majority may be attested without them.
	WaitReasonUnknownAttestation
	// WaitReasonUnprovenOrigin means that this log would replace the others, and may come from a clone that ran below wire.FeatureLevel4.
	// AttestIntact removes it.
	WaitReasonUnprovenOrigin
)

// FindWaitReason returns the current wait reason and the voters whose absence causes it.
func (r *Replica) FindWaitReason() (waitReason WaitReason, missing []VoterID) {
	isMissing := func(id VoterID) bool {
		return !r.isInContact(id) || r.phase == PhaseAsking && r.recovery.asked[id].nonce == 0
	}
	isVoting := func(id VoterID) bool { return r.isInContact(id) && r.contacts[id].flags.Has(FlagTrusted) }
	switch {
	case r.phase == PhaseBootstrapping:
		waitReason, isMissing = r.findBootstrapWaitReason()
	case r.isLearner() && r.now < r.learner.copyUntil:
		return WaitReasonNone, nil
	case r.isInert():
		return WaitReasonUnassignedAddress, nil
	case !r.isEpochConfirmed():
		waitReason, isMissing = r.findEpochWaitReason(), func(id VoterID) bool { return !r.IsHeard(id) }
	case r.isLearner() && r.hasTrustedPeers(&r.recovery.asked):
		return WaitReasonAssignment, nil
	case r.isCopyingFirst() && r.getCatchUp() == CatchUpNone:
		return WaitReasonUnconfirmedLog, nil
	case r.isCopyingFirst() && r.countPeers(isVoting) >= r.majority:
		return WaitReasonNone, nil
	case r.phase == PhaseAsking && r.hasLostMajority(&r.recovery.asked):
		if waitReason = WaitReasonLostMajority; r.countsAsLost() && !r.state.HasLostData {
			waitReason = WaitReasonSupersededDisk
		}
	case r.excludesAttestedPeer():
		waitReason, isMissing = WaitReasonUnknownAttestation, r.hasUnknownAttestedEpoch
	case r.countPeers(func(id VoterID) bool { return r.recovery.hasMissedFence[id] && r.isInContact(id) }) > 0:
		isMissing = func(id VoterID) bool { return !r.isInContact(id) || r.recovery.hasMissedFence[id] }
		if waitReason = WaitReasonUnansweredFence; !r.mayBeIntact() || r.lacksAttestableLevel() {
			waitReason = WaitReasonUnansweredFenceAfterLoss
		}
	case r.phase == PhaseAsking || r.lacksRestoreSource():
		waitReason = r.findDiskWaitReason()
	case r.leading == nil && r.following.leader == NoVoter && !r.isMajorityWithSelf(isVoting):
		waitReason, isMissing = WaitReasonNoMajority, func(id VoterID) bool { return !isVoting(id) }
	default:
		return WaitReasonNone, nil
	}
	for _, id := range r.peerIDs {
		if isMissing(id) {
			missing = append(missing, id)
		}
	}
	return waitReason, missing
}

func (r *Replica) hasUnknownAttestedEpoch(id VoterID) bool {
	epoch := r.epochProof.statedEpochs[id]
	return r.IsHeard(id) && !r.isInContact(id) && epoch.isAttested() && !r.state.Epochs.contains(epoch)
}

// excludesAttestedPeer reports whether a peer's attested epoch lacks witnesses because this directory is an image, or while a majority could be attested without that peer.
func (r *Replica) excludesAttestedPeer() bool {
	isAttestable := func(id VoterID) bool { return r.isInContact(id) && !r.contacts[id].flags.Has(FlagLostData) }
	return r.phase == PhaseAsking && !r.isTrusted() && !r.wasProvisional() && r.countPeers(r.hasUnknownAttestedEpoch) > 0 &&
		(r.countsAsLost() || r.isMajorityWithSelf(isAttestable))
}

// lacksAttestableLevel is false once a running peer states an epoch. This voter adopts that epoch when an attestation
// confirms the peer, and only then its own attestation makes it trusted.
func (r *Replica) lacksAttestableLevel() bool {
	return r.isFromOldRelease() && r.countPeers(func(id VoterID) bool { return r.IsHeard(id) && r.epochProof.statedEpochs[id] != 0 }) == 0
}

func (r *Replica) findDiskWaitReason() WaitReason {
	switch {
	case !r.mayBeIntact():
		return WaitReasonLostDisk
	case r.lacksAttestableLevel():
		return WaitReasonOldRelease
	}
	return WaitReasonUnprovenDisk
}

// findEpochWaitReason does not blame this directory for the denials of voters with known losses. It may have the last copy of the log.
func (r *Replica) findEpochWaitReason() WaitReason {
	if !r.hasOwnEpoch() {
		return r.findOriginWaitReason()
	}
	lostCount := r.countDenials(func(flags Flags) bool { return flags.Has(FlagLostData) })
	deniedCount := r.countDenials(func(flags Flags) bool { return !flags.Has(FlagLostData) })
	switch {
	case lostCount >= r.majority:
		return WaitReasonLostMajority
	case deniedCount >= r.majority:
		return WaitReasonClonedDirectory
	}
	return r.findDiskWaitReason()
}

// ListContradictingPeers returns the peers whose commit positions show that their logs and this one have different histories.
func (r *Replica) ListContradictingPeers() (peers []VoterID) {
	for _, id := range r.peerIDs {
		if r.isContradicted(id) {
			peers = append(peers, id)
		}
	}
	return peers
}

func (r *Replica) findBootstrapWaitReason() (waitReason WaitReason, isMissing func(VoterID) bool) {
	b := &r.bootstrap
	isEstablished := func(id VoterID) bool { return !b.establishedIDs[id].IsZero() && !r.isForeignTo(b.establishedIDs[id]) }
	isMissing = func(id VoterID) bool { return b.initialVoters[id].Nonce == 0 && !isEstablished(id) }
	hasOtherLog := func(id VoterID) bool { return b.hasOtherLog[id] }
	lacksProposal := func(id VoterID) bool { return b.proposals[id].IsZero() }
	isUnsynced := func(id VoterID) bool { return !b.isSynced[id] }
	switch {
	case r.countPeers(func(id VoterID) bool { return r.isForeignTo(b.establishedIDs[id]) }) >= r.majority:
		return WaitReasonForeignDirectory, func(VoterID) bool { return false }
	case r.countPeers(isEstablished) > 0:
		return WaitReasonLostDisk, isMissing
	case r.state.HasLostData:
		return WaitReasonNoEstablishedPeer, isMissing
	case r.countPeers(hasOtherLog) > 0:
		return WaitReasonInitialVoterLogs, hasOtherLog
	case b.isHeld && r.countPeers(isMissing) == 0 && r.countPeers(lacksProposal) == 0 && (b.written == 0 || r.countPeers(isUnsynced) == 0):
		return WaitReasonNone, isMissing // The driver reports why it holds the bootstrap.
	case r.countPeers(isMissing) == 0 && r.countPeers(lacksProposal) > 0:
		return WaitReasonInitialVoterProposals, lacksProposal
	case r.countPeers(isMissing) == 0 && r.countPeers(isUnsynced) > 0:
		return WaitReasonInitialVoterProposals, isUnsynced
	}
	return WaitReasonInitialVoters, isMissing
}
