package raft

import (
	"math"

	"github.com/quorlog/quorlog/internal/base/event"
)

// ListUncommittedBatches returns the commit index that this voter knows, and all its batches after it.
func (r *Replica) ListUncommittedBatches() (event.Index, []event.Batch) {
	return r.log.commitIndex, r.log.listBatches(r.log.commitIndex, r.log.getLastIndex(), math.MaxInt64)
}
