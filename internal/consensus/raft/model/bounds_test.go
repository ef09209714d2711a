package model

const (
	voterA voterSet = 1 << iota
	voterB
	voterC
	voterD
	voterE

	threeVoters = voterA | voterB | voterC
	fiveVoters  = threeVoters | voterD | voterE
)

var allKinds = []messageKind{kindKeepalive, kindFence, kindFenceReply, kindCopyReply, kindVote, kindVoteReply, kindAppend, kindAppendReply}

// The voters other than A start alike, so the searches with five voters name their targets instead of trying each.
var (
	threeWithRollback = bounds{
		name: "3 voters, rollback and restart", voterCount: 3, candidates: threeVoters, maxTerm: 2, maxIncarnationNumber: 1,
		faults: []fault{{faultSaveImage, threeVoters}, {faultLoseDisk, threeVoters}, {faultRestart, threeVoters}},
	}
	threeWithDelay = bounds{
		name: "3 voters, wipe and delay", voterCount: 3, candidates: voterB, maxTerm: 2, maxIncarnationNumber: 1,
		faults: []fault{{faultLoseDisk, threeVoters}}, maxDelayCount: 1, delayedKinds: allKinds,
	}
	threeWithAttestation = bounds{
		name: "3 voters, wipe, reboot and attestation", voterCount: 3, maxIncarnationNumber: 1,
		faults: []fault{{faultLoseDisk, threeVoters}, {faultReboot, threeVoters}, {faultAttest, threeVoters}},
	}
	threeWithOldReplies = bounds{
		name: "3 voters, replies to an earlier fence", voterCount: 3, maxProposalIndex: 2, maxIncarnationNumber: 1,
		faults: []fault{{faultLoseDisk, voterB}, {faultReboot, voterB}}, maxDelayCount: 2, delayedKinds: []messageKind{kindFenceReply},
	}
	threeWithDuplicate = bounds{
		name: "3 voters, second process", voterCount: 3, candidates: threeVoters, maxTerm: 2, maxIncarnationNumber: 1,
		faults: []fault{{faultDuplicate, threeVoters}},
	}
	threeWithNewAddress = bounds{
		name: "3 voters, second process and new address", voterCount: 3, maxIncarnationNumber: 2, maxAssignmentCount: 1,
		faults: []fault{{faultDuplicate, voterB}, {faultChangeAddress, voterB}},
	}
	threeWithReplacement = bounds{
		name: "3 voters, interrupted recovery, replacement and attestation", voterCount: 3, maxIncarnationNumber: 2, maxAssignmentCount: 1,
		faults: []fault{{faultReboot, voterB}, {faultReplace, voterB}, {faultAttest, voterB}}, laggingVoters: voterC,
	}
	threeWithAttestedClone = bounds{
		name: "3 voters, second process beside an attested one", voterCount: 3, maxIncarnationNumber: 2,
		faults: []fault{{faultDuplicate, voterB}, {faultRebootAttested, voterB}},
	}
	threeWithAssignedElection = bounds{
		name: "3 voters, replacement and elections", voterCount: 3, candidates: threeVoters, maxTerm: 2, maxIncarnationNumber: 1, maxAssignmentCount: 1,
		faults: []fault{{faultReplace, threeVoters}},
	}
	threeWithPowerCut = bounds{
		name: "3 voters, learner beside two reboots", voterCount: 3, maxIncarnationNumber: 1, maxAssignmentCount: 1,
		faults: []fault{{faultWipe, voterB}, {faultReboot, voterA}, {faultReboot, voterC}},
	}
	fiveWithReplacement = bounds{
		name: "5 voters, replacement beside the running owner", voterCount: 5, maxIncarnationNumber: 1, maxAssignmentCount: 1,
		faults: []fault{{faultReplace, voterA | voterB}},
	}
	fiveWithCommit = bounds{
		name: "5 voters, commit around a wipe", voterCount: 5, maxIncarnationNumber: 1,
		faults: []fault{{faultLoseDisk, voterB}, {faultRestart, voterB | voterC}}, maxDelayCount: 1, delayedKinds: []messageKind{kindAppendReply},
	}
	fiveWithElection = bounds{
		name: "5 voters, elections around a wipe", voterCount: 5, candidates: voterA | voterD, maxTerm: 2, maxIncarnationNumber: 1,
		faults: []fault{{faultLoseDisk, voterC}}, silentKinds: []messageKind{kindAppend},
	}
	fiveWithDuplicate = bounds{
		name: "5 voters, second process", voterCount: 5, maxIncarnationNumber: 1, faults: []fault{{faultDuplicate, voterA | voterB}},
	}
	fiveWithTwoWipes = bounds{
		name: "5 voters, two wipes", voterCount: 5, maxIncarnationNumber: 1,
		faults: []fault{{faultLoseDisk, voterB}, {faultLoseDisk, voterC}}, laggingVoters: voterD | voterE,
	}
	fiveWithOldReply = bounds{
		name: "5 voters, reply of an earlier incarnation", voterCount: 5, maxIncarnationNumber: 1,
		faults:        []fault{{faultLoseDisk, voterB}, {faultReboot, voterC}, {faultReboot, voterC}},
		maxDelayCount: 1, delayedKinds: []messageKind{kindFenceReply}, silentKinds: []messageKind{kindCopyReply},
		laggingVoters: voterD | voterE, silentVoters: fiveVoters &^ voterC, undelayedVoters: fiveVoters &^ voterC,
	}

	defaultBounds = []bounds{
		threeWithRollback, threeWithDelay, threeWithAttestation, threeWithOldReplies, threeWithDuplicate, threeWithNewAddress, threeWithReplacement,
		threeWithAttestedClone, threeWithAssignedElection, threeWithPowerCut,
		fiveWithReplacement, fiveWithCommit, fiveWithElection, fiveWithDuplicate, fiveWithTwoWipes, fiveWithOldReply,
	}
)

var largeBounds = []bounds{{
	name: "3 voters, three terms", voterCount: 3, candidates: threeVoters, maxTerm: 3, maxIncarnationNumber: 1,
	faults: []fault{{faultLoseDisk, threeVoters}},
}, {
	name: "3 voters, wipe, delay and any candidate", voterCount: 3, candidates: threeVoters, maxTerm: 2, maxIncarnationNumber: 1,
	faults: []fault{{faultLoseDisk, threeVoters}}, maxDelayCount: 1, delayedKinds: allKinds,
}, {
	name: "3 voters, second process and delay", voterCount: 3, candidates: threeVoters, maxTerm: 2, maxIncarnationNumber: 1,
	faults: []fault{{faultDuplicate, threeVoters}}, maxDelayCount: 1, delayedKinds: allKinds,
}, {
	name: "3 voters, copied directory and reboot", voterCount: 3, maxIncarnationNumber: 1,
	faults: []fault{{faultSaveImage, voterB}, {faultDuplicate, voterB}, {faultReboot, threeVoters}},
}, {
	name: "3 voters, all reboot", voterCount: 3, maxIncarnationNumber: 1,
	faults: []fault{{faultLoseDisk, threeVoters}, {faultReboot, threeVoters}, {faultReboot, threeVoters}, {faultAttest, threeVoters}},
}, {
	name: "5 voters, wipe and any delay", voterCount: 5, maxIncarnationNumber: 1,
	faults: []fault{{faultLoseDisk, voterB}, {faultRestart, voterB | voterC}}, maxDelayCount: 1, delayedKinds: allKinds,
}, {
	name: "5 voters, wipe, commit and election", voterCount: 5, candidates: voterD, maxTerm: 2, maxIncarnationNumber: 1,
	faults: []fault{{faultLoseDisk, voterC}},
}, {
	name: "5 voters, two wipes and no lagging voter", voterCount: 5, maxIncarnationNumber: 1,
	faults: []fault{{faultLoseDisk, voterB}, {faultLoseDisk, voterC}},
}, {
	name: "5 voters, second process and reboot", voterCount: 5, maxIncarnationNumber: 1,
	faults: []fault{{faultDuplicate, voterB}, {faultReboot, voterC}}, laggingVoters: voterD | voterE,
}, {
	name: "3 voters, consecutive wipes", voterCount: 3, maxProposalIndex: 2, maxIncarnationNumber: 1,
	faults: []fault{{faultLoseDisk, threeVoters}, {faultLoseDisk, threeVoters}, {faultReboot, threeVoters}},
}, {
	name: "3 voters, two assignments and an attestation", voterCount: 3, maxIncarnationNumber: 2, maxAssignmentCount: 2,
	faults: []fault{{faultReboot, voterB}, {faultReplace, voterB}, {faultAttest, voterB}}, laggingVoters: voterC,
}, {
	name: "3 voters, replacement and delay", voterCount: 3, candidates: voterB, maxTerm: 2, maxIncarnationNumber: 1, maxAssignmentCount: 1,
	faults: []fault{{faultReplace, voterA | voterB}}, maxDelayCount: 1, delayedKinds: allKinds,
}, {
	name: "3 voters, image from before an assignment", voterCount: 3, maxProposalIndex: 2, maxIncarnationNumber: 2, maxAssignmentCount: 2,
	faults: []fault{{faultSaveImage, voterB}, {faultWipe, voterB}, {faultLoseDisk, voterB}}, laggingVoters: voterC,
}, {
	name: "3 voters, assignment, reboot and attestation", voterCount: 3, maxIncarnationNumber: 1, maxAssignmentCount: 1,
	faults: []fault{{faultWipe, threeVoters}, {faultReboot, threeVoters}, {faultAttest, threeVoters}},
}, {
	name: "5 voters, two assignments", voterCount: 5, maxIncarnationNumber: 1, maxAssignmentCount: 2,
	faults: []fault{{faultWipe, voterB}, {faultWipe, voterC}}, laggingVoters: voterD | voterE,
}, {
	name: "5 voters, replacement while a peer rolls back", voterCount: 5, maxIncarnationNumber: 1, maxAssignmentCount: 1,
	faults: []fault{{faultReplace, voterB}, {faultLoseDisk, voterC}}, laggingVoters: voterD | voterE, silentVoters: voterD | voterE,
}}
