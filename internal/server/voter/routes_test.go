package voter

import (
	"math/rand/v2"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/server/member"
)

func TestOnlyTheDialedProcessThatDialsBackIsAccepted(t *testing.T) {
	state := raft.HardState{IsEstablished: true}
	for slot, address := range []string{"a:1", "b:1", "c:1"} {
		state.Vector[slot] = raft.Incarnation{Number: 1, Nonce: 1, Address: address}
	}
	owner := peerProcess{Endpoint: service.Endpoint{Name: "b", Address: "b:1"}, nonce: 5, slot: 1}
	for name, test := range map[string]struct {
		change     func(reached, sender *peerProcess, message *raft.Message)
		isAccepted bool
	}{
		"the owner":                       {func(_, _ *peerProcess, _ *raft.Message) {}, true},
		"a second process at its address": {func(_, sender *peerProcess, _ *raft.Message) { sender.nonce = 7 }, false},
		"a process with another address":  {func(reached, _ *peerProcess, _ *raft.Message) { reached.Address = "copy:1" }, false},
		"a process with another name":     {func(reached, _ *peerProcess, _ *raft.Message) { reached.Name = "x" }, false},
		"a clone, which never dials back": {func(reached, _ *peerProcess, _ *raft.Message) { reached.isMutual = false }, false},
		"a peer that reports a replacement": {func(reached, _ *peerProcess, message *raft.Message) {
			reached.isMutual, message.Vector[0].Address = false, "new:1"
		}, true},
	} {
		m := &mesh{host: &member.Host{Config: member.Config{AdvertiseAddress: "a:1"}}, consensus: &consensus{}}
		m.table.slots = service.VoterAssignments{{Name: "a"}, {Name: "b", Version: 1}, {Name: "c"}}
		config := raft.Config{VoterCount: 3, Address: "a:1", Random: rand.New(rand.NewPCG(1, 1))}
		m.consensus.replica = raft.NewReplica(config, 0, raft.DiskImage{State: state, Freshness: raft.FreshnessProven})
		sender, message := owner, raft.Message{Vector: state.Vector}
		m.reached[1] = owner
		m.reached[1].isMutual = true
		test.change(&m.reached[1], &sender, &message)
		if isAccepted := m.isAcceptedLocked(&sender, &message); isAccepted != test.isAccepted {
			t.Errorf("%s: isAccepted is %t, expected %t", name, isAccepted, test.isAccepted)
		}
	}
}
