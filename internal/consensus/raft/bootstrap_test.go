package raft

import (
	"math/rand/v2"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
)

func TestProvisionalIDIsALossOnlyBesideAClusterWithBatches(t *testing.T) {
	config := Config{VoterCount: 5, Address: "a:1", Limits: DefaultLimits, Random: rand.New(rand.NewPCG(1, 1))}
	for lastIndex, expected := range []Phase{PhaseFencing, PhaseAsking} {
		replica := NewReplica(config, 0, DiskImage{State: HardState{ClusterID: event.ClusterID{1}, Vector: Vector{{Number: 1, Nonce: 1, Address: "a:1"}}}})
		for turn := range VoterID(2 * (MaxVoters - 1)) {
			from := 1 + turn%(MaxVoters-1)
			reply := Message{
				Kind: KindIncarnationQueryReply, From: from, Nonce: 1, Round: 1, RequesterNonce: replica.nonce, ClusterID: event.ClusterID{2},
				Flags: FlagEstablished | FlagProvisional, Vector: Vector{{Number: 1, Nonce: 3, Address: "a:1"}},
			}
			if from == 1 {
				reply.Flags, reply.Last.Index = FlagEstablished, event.Index(lastIndex)
			}
			replica.Step(0, &reply)
		}
		if replica.phase != expected {
			t.Errorf("beside %d batches the phase is %s, expected %s", lastIndex, replica.phase, expected)
		}
	}
}

func TestAdoptingAClusterIDIsALossOnlyForAnEmptyDisk(t *testing.T) {
	config := Config{VoterCount: 5, Address: "a:1", Limits: DefaultLimits, Random: rand.New(rand.NewPCG(1, 1))}
	for storedID, expected := range map[event.ClusterID]bool{{}: true, {1}: false} {
		replica := NewReplica(config, 0, DiskImage{State: HardState{ClusterID: storedID}})
		for from := VoterID(1); from <= 3; from++ {
			if replica.state.IsEstablished {
				t.Errorf("the voter adopted an ID that only %d of 5 voters stated", from-1)
			}
			replica.Step(0, &Message{Kind: KindKeepalive, From: from, Nonce: 1, RequesterNonce: replica.nonce, ClusterID: event.ClusterID{2}, Flags: FlagEstablished})
		}
		if replica.state.ClusterID != (event.ClusterID{2}) || replica.state.HasLostData != expected {
			t.Errorf("with the stored ID %s the state becomes %+v, expected the sender's ID and HasLostData = %t", storedID, replica.state, expected)
		}
	}
}

func TestHeldBootstrapStoresNoClusterID(t *testing.T) {
	config := Config{VoterCount: 3, Address: "a:1", Limits: DefaultLimits, Random: rand.New(rand.NewPCG(1, 1))}
	replica := NewReplica(config, 0, DiskImage{})
	replica.HoldBootstrap(0, true)
	initialVoters := Vector{1: {Number: 1, Nonce: 3, Address: "b:1"}, 2: {Number: 1, Nonce: 5, Address: "c:1"}}
	// The first round supplies the nonces, and the second agrees with the resulting proposal.
	for range 2 {
		for from := VoterID(1); from < 3; from++ {
			replica.Step(0, &Message{Kind: KindBootstrap, From: from, Vector: initialVoters, ClusterID: replica.bootstrap.proposals[0]})
		}
	}
	if !replica.state.ClusterID.IsZero() {
		t.Fatalf("the held replica stores cluster ID %s", replica.state.ClusterID)
	}
	if replica.HoldBootstrap(0, false); replica.state.ClusterID.IsZero() {
		t.Error("the released replica stores no cluster ID")
	}
}

func TestInitialVoterNamesThePeerThatHoldsTheBootstrap(t *testing.T) {
	config := Config{VoterCount: 3, Address: "a:1", Limits: DefaultLimits, Random: rand.New(rand.NewPCG(1, 1))}
	replica := NewReplica(config, 0, DiskImage{})
	initialVoters := Vector{1: {Number: 1, Nonce: 3, Address: "b:1"}, 2: {Number: 1, Nonce: 5, Address: "c:1"}}
	for range 2 {
		for from := VoterID(1); from < 3; from++ {
			replica.Step(0, &Message{Kind: KindBootstrap, From: from, Vector: initialVoters, ClusterID: replica.bootstrap.proposals[0], Flags: flagIf(from == 1, FlagSynced)})
		}
	}
	if waitReason, missing := replica.FindWaitReason(); waitReason != WaitReasonInitialVoterProposals || len(missing) != 1 || missing[0] != 2 {
		t.Errorf("the wait reason is %d for voters %v, expected WaitReasonFounderProposals for voter 2", waitReason, missing)
	}
}

func TestInitialVoterDialsNoAddressOfAnotherCluster(t *testing.T) {
	replica := NewReplica(Config{VoterCount: 3, Address: "a:1", Limits: DefaultLimits, Random: rand.New(rand.NewPCG(1, 1))}, 0, DiskImage{})
	foreign := Message{
		Kind: KindKeepalive, From: 1, Nonce: 7, ClusterID: event.ClusterID{2}, Flags: FlagEstablished,
		Vector: Vector{1: {Number: 2, Nonce: 7, Address: "other:1"}},
	}
	initialVoters := Vector{1: {Number: 1, Nonce: 3, Address: "b:1"}, 2: {Number: 1, Nonce: 5, Address: "c:1"}}
	replica.StepUndialed(0, &foreign)
	for range 2 {
		for from := VoterID(1); from < 3; from++ {
			replica.Step(0, &Message{Kind: KindBootstrap, From: from, Vector: initialVoters, ClusterID: replica.bootstrap.proposals[0]})
		}
	}
	replica.Step(0, &Message{Kind: KindKeepalive, From: 2, Nonce: 5, ClusterID: replica.bootstrap.proposals[0]})
	for _, moment := range []string{"before", "after"} {
		if address := replica.GetAddress(1); replica.IsBootstrapping() || address != "b:1" {
			t.Errorf("with another cluster's message %s the bootstrap, the phase is %s and the address %q, expected b:1", moment, replica.phase, address)
		}
		replica.StepUndialed(0, &foreign)
	}
}
