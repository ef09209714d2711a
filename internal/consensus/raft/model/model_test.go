//go:build !race

// A search has one goroutine, so the race detector would only make it slower.

package model

import (
	"flag"
	"slices"
	"testing"
)

var hasLargeBounds = flag.Bool("large-bounds", false, "TestInvariantsHold also searches largeBounds, which takes several GB of memory")

func TestInvariantsHold(t *testing.T) {
	t.Parallel()
	searched := defaultBounds
	if *hasLargeBounds {
		searched = slices.Concat(defaultBounds, largeBounds)
	}
	for _, limits := range searched {
		t.Run(limits.name, func(t *testing.T) {
			t.Parallel()
			result := (&model{bounds: limits}).searchStates()
			t.Logf("%s: %d states, depth %d", limits.name, result.stateCount, result.depth)
			if result.counterexample != "" {
				t.Fatal(result.counterexample)
			}
			if result.stateCount >= maxStateCount {
				t.Fatalf("the search is incomplete after %d states; tighten its bounds", result.stateCount)
			}
			if !result.hasRecoveryAndProgress {
				t.Error("no state has both a completed fence and a commit or a second leader, so the bounds test nothing")
			}
		})
	}
}

func TestEachRuleIsNecessary(t *testing.T) {
	t.Parallel()
	// The array's length makes a rule without an entry fail.
	for removed, test := range [ruleCount]struct {
		name   string
		limits bounds
	}{
		ruleRecoverWithoutMarker:     {"recover without a marker", threeWithRollback},
		ruleMarkerOnlyWhenVerified:   {"marker only when verified", threeWithRollback},
		ruleMajorityExcludesOwnDisk:  {"majority excludes the own disk", fiveWithCommit},
		ruleCompleteSetHasEveryVoter: {"complete set has every voter", fiveWithTwoWipes},
		ruleFenceIsDurable:           {"fence is durable", fiveWithCommit},
		ruleReplyNamesIncarnation:    {"reply names the incarnation", threeWithOldReplies},
		ruleAdoptTerm:                {"adopt the term", fiveWithElection},
		ruleSpendVote:                {"spend the vote", fiveWithElection},
		ruleRestoreLog:               {"restore the log", threeWithRollback},
		ruleVoteOnlyWhenVerified:     {"vote only when verified", threeWithDelay},
		ruleMergeFromFencedSender:    {"merge from a fenced sender", fiveWithCommit},
		ruleDropSupersededSender:     {"drop a superseded sender", fiveWithCommit},
		ruleCancelAcknowledgements:   {"cancel acknowledgements", fiveWithCommit},
		ruleCancelVotes:              {"cancel votes", fiveWithElection},
		ruleCancelReports:            {"cancel reports", fiveWithTwoWipes},
		ruleCancelDisputedReports:    {"cancel disputed reports", fiveWithOldReply},
		ruleKeepVouchedIncarnations:  {"keep vouched incarnations", fiveWithTwoWipes},
		ruleIntactDiskLosesTies:      {"intact disk loses ties", threeWithAttestedClone},
		ruleIntactDiskTakesOneNumber: {"intact disk takes one number", threeWithAttestedClone},
		ruleGenerationRises:          {"generation rises", threeWithReplacement},
		ruleOnlyOwnGeneration:        {"only the own generation", threeWithReplacement},
		ruleNewOwnerFences:           {"new owner fences", threeWithAssignedElection},
		ruleNewOwnerHasKnownLoss:     {"new owner has a known loss", threeWithReplacement},
	} {
		if rule(removed) == ruleNone {
			continue
		}
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			result := (&model{bounds: test.limits, removedRule: rule(removed)}).searchStates()
			if result.counterexample == "" {
				t.Fatalf("without rule %d, none of the %d states of %q violates an invariant", removed, result.stateCount, test.limits.name)
			}
			t.Logf("without %q: %s", test.name, result.counterexample)
		})
	}
}
