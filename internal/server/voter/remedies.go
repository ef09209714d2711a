package voter

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

// remedy tells an operator what a wait reason means and how to remove it.
type remedy struct {
	// text has MISSING in place of the names of the missing voters.
	text string
	// noneMissingText, unless empty, replaces text while no voter is missing.
	noneMissingText string
	attestation     service.Attestation
}

const unansweredFenceText = "these voters are down, or run but do not store this voter's recovery: MISSING; " +
	"start them, free space on a full disk and repair a stalled one"

const allAnswerText = "all other voters answer, but their disks do not yet let this voter recover. If that lasts, follow their warnings, " +
	"and check whether a data directory comes from an image or a copy of the cluster"

const contradictionText = "this voter's log conflicts with events that these voters have committed: PEERS. Its data directory or theirs comes from " +
	"a copy of the cluster or an image, so an attestation would be false and can lose acknowledged events. Restart the voter that has such a directory " +
	"with its own or an empty one. Empty a directory only if you know that it is such a copy"

const incompleteRestoreText = "If a voter has an incomplete copy of the result of `quorlog restore`, stop it, " +
	"empty its data and runtime directories, and copy the result again"

var remedies = map[raft.WaitReason]remedy{
	raft.WaitReasonInitialVoters: {text: "this voter is in no cluster yet, and a new cluster forms only when all its voters are running; start MISSING"},
	raft.WaitReasonInitialVoterProposals: {text: "a new cluster forms only when all its voters propose it, and these have started but do not: MISSING; " +
		"check that they run and reach all voters, and follow their warnings. " + incompleteRestoreText},
	raft.WaitReasonInitialVoterLogs: {text: "the logs of MISSING end differently from this voter's, so no cluster can form; " +
		"stop all voters, and give each an empty data directory and the result of the same `quorlog restore`"},
	raft.WaitReasonNoEstablishedPeer: {text: "this voter lost its data directory and no reachable voter knows the cluster; start a voter that has its data. " +
		incompleteRestoreText + ". To abandon the log and start an empty one, stop all members and empty their data and runtime directories"},
	raft.WaitReasonUnprovenDisk: {
		text: "after a reboot this voter cannot prove that its disk is current; start MISSING, " +
			"or attest with `quorlog recover` that no voter's disk was restored from an image",
		noneMissingText: "after a reboot this voter cannot prove that its disk is current; " + allAnswerText,
		attestation:     service.AttestNotRestored,
	},
	raft.WaitReasonLostDisk: {
		text:            "this voter's disk lost data, and too few intact voters are reachable to restore it; start MISSING",
		noneMissingText: "this voter's disk lost data; " + allAnswerText,
	},
	raft.WaitReasonUnansweredFence: {
		text:        unansweredFenceText + ", or attest with `quorlog recover` that no voter's disk was restored from an image",
		attestation: service.AttestNotRestored,
	},
	raft.WaitReasonUnansweredFenceAfterLoss: {text: unansweredFenceText},
	raft.WaitReasonLostMajority: {text: "a majority of the voters lost their disks, so acknowledged events may be missing and the cluster has stopped; " +
		"put the original data directory of one of them back and restart it, or else run `quorlog restore` on the directories that survive"},
	raft.WaitReasonSupersededDisk: {
		text: "a majority of the voters have disks that look lost or rolled back, this one included, and the cluster has stopped; put the original " +
			"data directories back, or attest with `quorlog recover` that no voter's disk was restored from an image, or else run `quorlog restore`",
		attestation: service.AttestNotRestored,
	},
	raft.WaitReasonOldRelease: {
		text: "after a reboot this voter cannot prove that its disk is current, and a log of v0.1.0 or v0.2.0 allows no attestation, " +
			"nor does one without a committed batch; start MISSING",
		noneMissingText: "after a reboot this voter cannot prove that its disk is current; " + allAnswerText,
	},
	raft.WaitReasonAssignment: {text: "this voter has a new data directory, and waits for the leader to assign it its slot; " +
		"if that lasts, stop any other process at this address, and follow the other voters' warnings"},
	raft.WaitReasonClonedDirectory: {text: "this voter's data directory has run in a clone of the cluster, which most voters never knew, or comes from an image; " +
		"restart this voter with its own directory or an empty one. If you know that this is its own and no image, keep it, because it may have the last copy " +
		"of acknowledged events: another voter's disk then comes from an image, so empty that one, or else run `quorlog restore`"},
	raft.WaitReasonUnknownAttestation: {text: "these voters resumed on an attestation that this voter has no record of: MISSING. If that was in this " +
		"cluster, they may have the last copies of acknowledged events, and a voter that resumed with them has since returned from an image; " +
		"restart that voter with an empty data directory. If it was in a clone, or if their own disks come from images, " +
		"restart them with their own directories or empty ones"},
	raft.WaitReasonUnprovenOrigin: {
		text: "this voter's log ends in batches that most voters lack, and it cannot prove that it wrote them in this cluster. If its data directory " +
			"has run in a clone of the cluster, restart it with its own directory or an empty one. If another voter's disk comes from an image, " +
			"empty that one. Otherwise attest with `quorlog recover` that no voter's disk was restored from an image",
		attestation: service.AttestNotRestored,
	},
	raft.WaitReasonNoMajority: {text: "too few verified voters are reachable to elect a leader; these are down, partitioned or recovering: MISSING"},
	raft.WaitReasonUnconfirmedLog: {text: "this voter's log ends in batches that the other voters do not have; if that lasts beyond an election, its data " +
		"directory comes from a copy of the cluster, so restart it with its own directory or an empty one"},
	raft.WaitReasonForeignDirectory: {text: "this data directory is the result of a `quorlog restore` from which the running cluster did not start; " +
		"restart this voter with its own data directory, or with an empty one"},
}

// divergenceRetention exceeds the time between two handshakes with a running voter.
const divergenceRetention = dialTimeout + 2*maxDialInterval

// findRemedyLocked offers no attestation while a peer's commits contradict this log, because one of the two directories is then not the voter's own.
func (c *consensus) findRemedyLocked(waitReason raft.WaitReason) (found remedy, exists bool) {
	var peerNames []string
	contradictingIDs := c.replica.ListContradictingPeers()
	for id, name := range c.listAssignments().ListNames() {
		// The replica receives no message from a peer whose handshake has shown the contradiction.
		route := &c.mesh.peers[id][laneControl]
		isDiverged := errors.Is(route.mismatch, errDiverged)
		if slices.Contains(contradictingIDs, raft.VoterID(id)) || isDiverged && time.Since(route.mismatchAt) < divergenceRetention {
			peerNames = append(peerNames, name)
		}
	}
	if found, exists = remedies[waitReason]; (found.noneMissingText != "" || found.attestation == service.AttestNotRestored) && len(peerNames) > 0 {
		found = remedy{text: strings.ReplaceAll(contradictionText, "PEERS", strings.Join(peerNames, ", "))}
	}
	return found, exists
}

// describeWaitLocked returns the warning for remedy. One that has a noneMissingText does not advise starting a voter that runs.
func (c *consensus) describeWaitLocked(remedy remedy, absentIDs []raft.VoterID) string {
	var names []string
	for _, id := range absentIDs {
		if remedy.noneMissingText == "" || !c.replica.IsHeard(id) {
			names = append(names, c.getName(id))
		}
	}
	if len(names) == 0 && remedy.noneMissingText != "" {
		return remedy.noneMissingText
	}
	return strings.ReplaceAll(remedy.text, "MISSING", strings.Join(names, ", "))
}

// addWaitReasonLocked explains why this voter is not part of a working cluster.
func (c *consensus) addWaitReasonLocked(status *service.Status) {
	waitReason, missing := c.replica.FindWaitReason()
	if warning := c.describeMissingSlotLocked(waitReason); warning != "" {
		status.Warnings = append(status.Warnings, warning)
		return
	}
	oneWayNames := c.mesh.listOneWayPeersLocked()
	if len(oneWayNames) > 0 && !c.node.Summary.IsInert {
		status.Warnings = append(status.Warnings, fmt.Sprintf("%s answer, but their dials of %s do not reach this process; "+
			"check that address in DNS and in the firewalls, and whether another process has it", strings.Join(oneWayNames, ", "), c.mesh.host.Config.AdvertiseAddress))
	}
	var absentIDs []raft.VoterID
	for _, id := range missing {
		status.WaitingFor = append(status.WaitingFor, c.getName(id))
		if c.mesh.peers[id][laneControl].mismatch == nil && !slices.Contains(oneWayNames, c.getName(id)) {
			absentIDs = append(absentIDs, id)
		}
	}
	// A voter with a mismatch is running already, and has its own warning.
	if remedy, exists := c.findRemedyLocked(waitReason); exists && (len(absentIDs) > 0 || len(missing) == 0) {
		status.AcceptedAttestation = remedy.attestation
		status.Warnings = append(status.Warnings, c.describeWaitLocked(remedy, absentIDs))
	}
	for id := range raft.VoterID(c.voterCount) {
		if mismatch := c.mesh.peers[id][laneControl].mismatch; mismatch != nil {
			status.Warnings = append(status.Warnings, fmt.Sprintf("%s is not part of this cluster (%v); check its flags and data directory", c.getName(id), mismatch))
		}
	}
}

// describeMissingSlotLocked returns "" unless this process needs `quorlog voters assign`.
func (c *consensus) describeMissingSlotLocked(waitReason raft.WaitReason) string {
	own, slot := c.mesh.getOwnEndpoint(), c.listAssignments()[c.self]
	command := "`quorlog voters assign " + slot.Name + " --address " + own.Address
	if slot.Name != own.Name {
		command += " --name " + own.Name
	}
	switch {
	case waitReason == raft.WaitReasonUnassignedAddress:
		return fmt.Sprintf("this process is a learner, because its cluster, %s, has the voter %s at %s. To move that voter here, run %s`. "+
			"If this is its former process, stop it. If that is the wrong cluster, correct --data-dir. If all voters are copies or have new addresses, run `quorlog cluster fork`",
			c.identity.ClusterID(), slot.Name, slot.Address, command)
	case c.mesh.isRenamedLocked() && !c.node.Summary.IsInert:
		return fmt.Sprintf("this process has the slot of the voter %s. Correct --name, or to rename that voter, run %s`", slot.Name, command)
	}
	if err := c.mesh.findUnlistedErrorLocked(); err != nil {
		return fmt.Sprintf("%v. Correct --name and --voters, or to replace the voter NAME, run `quorlog voters assign NAME --address %s --name %s`",
			err, own.Address, own.Name)
	}
	return ""
}

// Attest implements service.Recoverer.
func (r *statusReporter) Attest(attestation service.Attestation) (err error) {
	c := r.consensus
	c.applyInput(func(clock.Instant) {
		waitReason, _ := c.replica.FindWaitReason()
		if remedy, _ := c.findRemedyLocked(waitReason); attestation == "" || attestation != remedy.attestation {
			err = problem.Errorf(problem.InvalidRequest, "%s is not waiting for the attestation %q; see `quorlog status`", c.getName(c.self), attestation)
			return
		}
		c.replica.AttestIntact()
		c.logger.Warn("an operator attested", "attestation", attestation)
	})
	return err
}
