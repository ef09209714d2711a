package sim

// plantedIdentityBugs remove the rules of assignments and epochs.
var plantedIdentityBugs = []plantedBug{
	{"new-owner-does-not-fence", "consensus/raft/learner.go",
		"false, learner{}\n\t\tr.startAsking()", "false, learner{}\nr.phase, r.state.HasLostData = PhaseVerified, false\nr.persistState()"},
	{"new-owner-has-no-known-loss", "consensus/raft/learner.go",
		"r.state.HasLostData = r.announced, true", "r.state.HasLostData, r.state.IsSuperseded = r.announced, false, false"},
	{"learner-takes-the-next-number", "consensus/raft/learner.go",
		"r.hasEpoch() && !isAssigned", "false && !isAssigned"},
	{"replaced-directory-uses-the-new-generation", "consensus/raft/learner.go",
		" && stored.GetGeneration() >= r.announced.GetGeneration()", ""},
	{"file-copy-keeps-its-slot", "consensus/raft/learner.go",
		"stored.Nonce != 0 && ", ""},
	{"learner-adopts-the-assignment-of-another-directory", "consensus/raft/learner.go",
		"r.announced == expected.getIncarnation()", "r.announced.Number == expected.getIncarnation().Number && r.announced.Address == expected.Address"},
	{"process-at-another-address-reports", "consensus/raft/send.go",
		" && !r.isInert()", ""},
	{"uncommitted-assignment-takes-effect", "consensus/raft/assignment_plan.go",
		"plan.LearnerIndex = reply.commitIndex", "if state == AssignmentReady { r.raiseIncarnation(slot, plan.Assignment.getIncarnation()) }"},
	{"delayed-assignment-undoes-a-later-one", "consensus/raft/assignment.go",
		"other.Generation >= a.Generation {\n\t\t\treturn false", "other.Generation >= a.Generation {\nreturn other.DirectoryID != a.DirectoryID"},
	{"concurrent-assignments-all-take-effect", "consensus/raft/assignment.go",
		"a.BaseGenerationSum == sumGenerations(recorded, a.ClusterID)", "true"},
	{"lost-directory-takes-the-next-number-below-level-4", "consensus/raft/recovery.go",
		"return 1 << generationShift", "return 1"},
	{"fencing-voter-forgets-its-replacement", "consensus/raft/incarnation_merge.go",
		"higher.GetGeneration() > stored.GetGeneration()", "false"},
	{"directory-of-an-old-release-is-attested", "consensus/raft/recovery.go",
		" && r.isEpochConfirmed() && !r.isFromOldRelease()", " && r.isEpochConfirmed()"},

	{"epoch-needs-no-witness", "consensus/raft/epoch_proof.go",
		"r.state.Epochs.Current <= firstEpoch", "true"},
	{"cold-start-starts-no-epoch", "consensus/raft/epoch.go",
		"r.setEpoch(Epoch(r.nonce))", ""},
	{"epoch-is-not-inherited", "consensus/raft/epoch.go",
		"r.setEpoch(message.Epoch)", ""},
	{"one-witness-suffices", "consensus/raft/epoch_proof.go",
		"reply.Flags.Has(FlagGranted) && reply.Flags.Has(FlagTrusted)", "reply.Flags.Has(FlagGranted)"},
	{"witnesses-need-not-overlap", "consensus/raft/epoch_proof.go",
		" && answers[id].firstRound < round && round <= answers[id].lastRound", " && round > 0"},
	{"witness-answers-another-process", "consensus/raft/epoch_proof.go",
		" || reply.RequesterNonce != r.nonce", ""},
	{"attestation-confirms-the-epoch", "consensus/raft/recovery.go",
		"r.recovery.isIntact, r.recovery.isAttested = true, true", "r.recovery.isIntact, r.recovery.isAttested, r.epochProof.isConfirmed = true, true, true"},
	{"denied-log-that-is-ahead-leaves-its-epoch", "consensus/raft/epoch_proof.go",
		" && yieldsTo(r.log.getLast(), reply.Commit)", ""},
}

// plantedAvailabilityBugs break no promise, so each names the script that must fail.
var plantedAvailabilityBugs = []struct {
	plantedBug
	testName string
}{
	{plantedBug{"assignment-needs-no-other-majority", "consensus/raft/assignment_plan.go",
		"return AssignmentAwaitsVoters", "return AssignmentReady"}, "TestAssignmentWaitsForAMajorityOfOtherVoters"},
	{plantedBug{"owner-is-displaced-during-another-recovery", "consensus/raft/assignment_plan.go",
		"return AssignmentAwaitsRecovery", "return AssignmentReady"}, "TestRunningOwnerIsNotDisplacedWhileAnotherSlotRecovers"},
	{plantedBug{"learner-is-assigned-before-it-copies", "consensus/raft/assignment_plan.go",
		"return AssignmentCopying", "return AssignmentReady"}, "TestLearnerCopiesTheLogBeforeItIsAssigned"},
	{plantedBug{"connected-owner-is-displaced-automatically", "consensus/raft/assignment_plan.go",
		"state = AssignmentOwnerConnected", "state = AssignmentReady"}, "TestSecondProcessDoesNotDisplaceARunningOwner"},
	{plantedBug{"stated-address-is-not-dialed", "consensus/raft/peer_process.go",
		"return processes.statedAddress", "_ = processes"}, "TestVoterThatMissedEveryMoveFindsItsPeers"},
	{plantedBug{"missed-epoch-is-not-learned", "consensus/raft/replica.go",
		"r.observeEpoch(message)", ""}, "TestOwnerLearnsTheEpochToWhichASecondProcessReported"},
	{plantedBug{"recovered-voter-knows-no-earlier-epoch", "consensus/raft/epoch.go",
		"append(lists, reply.knownEpochs)", "append(lists, reply.knownEpochs[:0])"}, "TestRecoveredVotersAreWitnesses"},
}
