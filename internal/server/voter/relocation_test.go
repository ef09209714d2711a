package voter

import (
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/consensus/raft"
)

func TestFormerAddressesAreRemovedOnceMostVotersReturn(t *testing.T) {
	state := relocation{formerAddresses: strings.Fields("a1 a2 a3 a4 a5 b1 b2 b3 b4 b5")}
	for _, step := range []struct{ current, expected string }{
		{"a1 a2 c3", "a1 a2 a3 a4 a5 b1 b2 b3 b4 b5"},
		{"a1 a2 a3", "a4 a5 b1 b2 b3 b4 b5"},
		{"a1 a2 a3 a4", "a5 b1 b2 b3 b4 b5"},
	} {
		state.removeReusedAddresses(strings.Fields(step.current), 5)
		if result := strings.Join(state.formerAddresses, " "); result != step.expected {
			t.Errorf("with voters at %s, formerAddresses is %s, expected %s", step.current, result, step.expected)
		}
	}
}

func TestPeerThatStayedVerifiedRemovesOnlyAddedAddressesInUse(t *testing.T) {
	stored := raft.Vector{1: {Number: 1, Nonce: 7, Address: "a4"}}
	for name, test := range map[string]struct {
		message  raft.Message
		expected string
	}{
		"stayed verified":  {raft.Message{From: 1, Flags: raft.FlagTrusted | raft.FlagCanLead, Vector: stored}, "a5 a1 a2 a3"},
		"attested copy":    {raft.Message{From: 1, Flags: raft.FlagTrusted, Vector: stored}, "a5 a1 a2 a3 a4"},
		"recovered copy":   {raft.Message{From: 1, Flags: raft.FlagTrusted | raft.FlagCanLead, Vector: raft.Vector{1: {Number: 2, Nonce: 8, Address: "a4"}}}, "a5 a1 a2 a3 a4"},
		"sender not known": {raft.Message{From: raft.NoVoter, Flags: raft.FlagCanLead, Vector: stored}, "a5 a1 a2 a3 a4"},
	} {
		state := relocation{storedVector: stored, loadedAddresses: []string{"a5"}, formerAddresses: strings.Fields("a5 a1 a2 a3 a4")}
		state.hasVerifiedPeer = state.hasStayedVerified(&test.message)
		state.removeReusedAddresses(strings.Fields("b1 b2 b3 a4 a5"), 5)
		if result := strings.Join(state.formerAddresses, " "); result != test.expected {
			t.Errorf("%s: formerAddresses is %s, expected %s", name, result, test.expected)
		}
	}
}

func TestRestartResumesTheBaselineWhileAPeerHasItsIncarnation(t *testing.T) {
	own := raft.Incarnation{Number: 1, Nonce: 5, Address: "a5"}
	baseline := relocationBaseline{Vector: raft.Vector{own, {Number: 1, Nonce: 7, Address: "a4"}}}
	for name, test := range map[string]struct {
		vector   raft.Vector
		expected string
	}{
		"stayed verified": {baseline.Vector, "a1 a2 a3"},
		"recovered copy":  {raft.Vector{own, {Number: 2, Nonce: 8, Address: "a4"}}, "a1 a2 a3 a4 a5"},
	} {
		addresses := strings.Fields("a1 a2 a3 a4 a5")
		state := relocation{storedVector: test.vector, loadedAddresses: addresses, formerAddresses: addresses}
		state.resumeBaseline(baseline, 0)
		state.hasVerifiedPeer = state.isResumed && state.hasStayedVerified(&raft.Message{From: 1, Flags: raft.FlagCanLead, Vector: test.vector})
		state.removeReusedAddresses(strings.Fields("b1 b2 b3 a4 a5"), 5)
		if result := strings.Join(state.formerAddresses, " "); result != test.expected {
			t.Errorf("%s: formerAddresses is %s, expected %s", name, result, test.expected)
		}
	}
}
