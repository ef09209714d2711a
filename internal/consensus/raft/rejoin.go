package raft

import (
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
)

// deferRejoin reports whether a lagging voter, which the leader could serve after index, should
// continue to pull from other members. The leader would send the remainder at once, and every commit
// would queue behind it on the leader's link.
func (r *Replica) deferRejoin(p *progress, index event.Index) bool {
	if p.isLagging && r.isMajorityWithSelf(r.isReplicating) &&
		r.log.countBytes(index, r.log.commitIndex) > r.config.Limits.ResendBytes/rejoinDivisor {
		if p.rejoinDeadline = min(p.rejoinDeadline, r.now.Add(maxRejoinDelay)); r.now < p.rejoinDeadline {
			return true
		}
	}
	p.rejoinDeadline = clock.Never
	return false
}
