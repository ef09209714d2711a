package raft

import "github.com/quorlog/quorlog/internal/base/memory/capacity"

// TrimQueues releases the capacity of a past backlog. It changes no decision.
func (r *Replica) TrimQueues() {
	r.effects.Messages = capacity.Trim(r.effects.Messages)
	r.effects.Writes = capacity.Trim(r.effects.Writes)
	r.effects.Committed = capacity.Trim(r.effects.Committed)
	r.writes.pending = capacity.Trim(r.writes.pending)
}
