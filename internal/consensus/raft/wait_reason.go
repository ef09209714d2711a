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
	// WaitReasonTakeover can be removed by a verified majority or by AttestTakeover.
	WaitReasonTakeover
	// WaitReasonLostMajority means that committed batches may be gone for good.
	WaitReasonLostMajority
	// WaitReasonNoMajority means that too few verified voters are reachable to elect a leader.
	WaitReasonNoMajority
	// WaitReasonRetired can be removed by a restart or by AttestTakeover.
	WaitReasonRetired
	// WaitReasonInitialVoterLogs means that the voters of a new cluster were not all restored to the same batch.
	WaitReasonInitialVoterLogs
	// WaitReasonNameInUse can be removed by stopping the owner of this voter's name, or by AttestTakeover.
	WaitReasonNameInUse
	// WaitReasonForeignDirectory means that this voter's directory was restored, and the running cluster did not start from it.
	WaitReasonForeignDirectory
	// WaitReasonUnconfirmedLog means that this voter's log is ahead of a trusted majority's.
	WaitReasonUnconfirmedLog
	// WaitReasonUnprovenOrigin means that this directory may come from a copy of the cluster. AttestTakeover removes it.
	WaitReasonUnprovenOrigin
	// WaitReasonCopiedDirectory means that the peers show this directory to come from a copy of the cluster. No attestation removes it.
	WaitReasonCopiedDirectory
	// WaitReasonPossibleReplacement means that an earlier release may have replaced this directory. Only the missing voters remove it.
	WaitReasonPossibleReplacement
	// WaitReasonUnansweredFence is WaitReasonUnprovenDisk while a running peer does not store this voter's fence.
	WaitReasonUnansweredFence
	// WaitReasonUnansweredFenceAfterLoss is the same for a voter that AttestIntact does not help.
	WaitReasonUnansweredFenceAfterLoss
	// WaitReasonInterruptedRecovery means that this directory's last recovery is not known to be complete, and may hide a replacement of an earlier release.
	// The missing voters remove it, and AttestTakeover makes AttestIntact available.
	WaitReasonInterruptedRecovery
	// WaitReasonInitialVoterProposals means that all voters of a new cluster have started, but some have stored no proposal, as after a loss of data or during HoldBootstrap.
	WaitReasonInitialVoterProposals
)

// FindWaitReason returns the current wait reason and the voters whose absence causes it.
func (r *Replica) FindWaitReason() (waitReason WaitReason, missing []VoterID) {
	isMissing := func(id VoterID) bool {
		return !r.isInContact(id) || r.phase == PhaseAsking && r.recovery.asked[id].nonce == 0
	}
	isVoting := func(id VoterID) bool { return r.isInContact(id) && r.contacts[id].flags.Has(FlagTrusted) }
	switch {
	case r.phase == PhaseRetired:
		return WaitReasonRetired, nil
	case r.phase == PhaseBootstrapping:
		waitReason, isMissing = r.findBootstrapWaitReason()
	case r.isOriginRefuted():
		return WaitReasonCopiedDirectory, nil
	case r.isDisplaced() || r.countPeers(r.reportsNameInUse) > 0:
		return WaitReasonNameInUse, nil
	case r.phase == PhaseAsking && r.isAheadOfTrustedPeers(&r.recovery.asked) && r.getCatchUp() == CatchUpNone:
		return WaitReasonUnconfirmedLog, nil
	case r.isCopyingFirst() && r.countPeers(isVoting) >= r.majority:
		return WaitReasonNone, nil
	case r.isUnattestedTakeover():
		// The answer about the origin includes a takeover, so a disputed name raises the takeover question first.
		isNameUndisputed := r.announced == r.state.Vector[r.config.Self] && r.now >= r.takeover.disputedUntil
		if waitReason = WaitReasonTakeover; r.lacksProvenance() && (r.takeover.isAttested || isNameUndisputed) {
			waitReason = WaitReasonUnprovenOrigin
		}
	case r.phase == PhaseAsking && r.hasLostMajority(&r.recovery.asked):
		if waitReason = WaitReasonLostMajority; r.countsAsLost() && !r.state.HasLostData {
			waitReason = WaitReasonTakeover
		}
	case r.countPeers(func(id VoterID) bool { return r.recovery.hasMissedFence[id] && r.isInContact(id) }) > 0:
		isMissing = func(id VoterID) bool { return !r.isInContact(id) || r.recovery.hasMissedFence[id] }
		if waitReason = WaitReasonUnansweredFence; !r.mayBeIntact() || r.mayBeReplaced() && r.earlierReplacement.isReported {
			waitReason = WaitReasonUnansweredFenceAfterLoss
		} else if r.mayBeReplaced() {
			waitReason = WaitReasonInterruptedRecovery
		}
	case r.phase == PhaseAsking || r.lacksRestoreSource():
		if waitReason = WaitReasonUnprovenDisk; !r.mayBeIntact() {
			waitReason = WaitReasonLostDisk
		} else if r.mayBeReplaced() {
			waitReason = r.findReplacementWaitReason()
		}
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

// IsHeard reports whether a process with the name of voter id runs, even if this voter drops its messages.
func (r *Replica) IsHeard(id VoterID) bool { return r.now < r.heardUntil[id] }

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
	case b.isHeld && r.countPeers(isMissing) == 0 && r.countPeers(lacksProposal) == 0:
		return WaitReasonNone, isMissing // The driver reports why it holds the bootstrap.
	case r.countPeers(isMissing) == 0 && r.countPeers(lacksProposal) > 0:
		return WaitReasonInitialVoterProposals, lacksProposal
	case r.countPeers(isMissing) == 0 && r.countPeers(isUnsynced) > 0:
		return WaitReasonInitialVoterProposals, isUnsynced
	}
	return WaitReasonInitialVoters, isMissing
}
