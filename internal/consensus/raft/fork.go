package raft

import (
	"encoding/binary"

	"github.com/quorlog/quorlog/internal/base/event"
)

// Fork returns the state with which this directory starts cluster clusterID, whose slots have addresses.
// The voters keep their logs, which may differ. None is verified, so each recovers as after a power cut:
// it needs the answers of all voters, and copies the most up-to-date log before it votes.
func (s *HardState) Fork(clusterID event.ClusterID, addresses []string) HardState {
	forked := HardState{ClusterID: clusterID, IsEstablished: true, Term: s.Term, HasVoted: true, VotedFor: NoVoter}
	for slot, address := range addresses {
		forked.Vector[slot] = Incarnation{Number: initialNumber, Nonce: Nonce(binary.BigEndian.Uint64(clusterID[:]) | 1), Address: address}
	}
	return forked
}
