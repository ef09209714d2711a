package raft

import (
	"math/rand/v2"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
)

func TestIncarnationsOfASupersededDirectoryDoNotRefuteIt(t *testing.T) {
	config := Config{VoterCount: 3, Address: "a:1", Limits: DefaultLimits, Random: rand.New(rand.NewPCG(1, 1))}
	stored := Vector{{Number: 2, Nonce: 1, Address: "a:1"}, {Number: 2, Nonce: 2, Address: "b:2"}, {Number: 2, Nonce: 3, Address: "c:2"}}
	stated := Vector{{Number: 1, Nonce: 4, Address: "a:1"}, {Number: 1, Nonce: 5, Address: "b:1"}, {Number: 1, Nonce: 6, Address: "c:1"}}
	for _, isSuperseded := range []bool{false, true} {
		state := HardState{ClusterID: event.ClusterID{1}, Term: 3, Vector: stored, IsEstablished: true, IsSuperseded: isSuperseded}
		replica := NewReplica(config, 0, DiskImage{State: state, Committed: event.Tip{Index: 1, Term: 3}})
		for from := VoterID(1); from < 3; from++ {
			replica.Step(0, &Message{Kind: KindPresence, From: from, Nonce: 1, ClusterID: state.ClusterID, Flags: FlagEstablished, Vector: stated, Term: 2, Last: event.Tip{Index: 1, Term: event.Term(from)}})
		}
		if waitReason, _ := replica.FindWaitReason(); (waitReason == WaitReasonCopiedDirectory) == isSuperseded {
			t.Errorf("with IsSuperseded = %t, the wait reason is %d", isSuperseded, waitReason)
		}
	}
}
