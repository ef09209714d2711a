package voter

import (
	"fmt"
	"strings"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

var blockerDescriptions = map[raft.BlockerCause]string{
	raft.BlockerUnreachable: "is down or partitioned",
	raft.BlockerDiskFull:    "has a full disk",
	raft.BlockerCatchingUp:  "is catching up",
	raft.BlockerDiskStalled: "is waiting for its disk",
	raft.BlockerPathBlocked: "receives heartbeats but no batches",
}

// addCommitBlockersLocked explains a stalled commit in the leader's status.
func (c *consensus) addCommitBlockersLocked(status *service.Status) {
	var descriptions []string
	for _, blocker := range c.replica.ListCommitBlockers() {
		name := c.getName(blocker.Voter)
		status.WaitingFor = append(status.WaitingFor, name)
		status.CommitBlockers = append(status.CommitBlockers, service.CommitBlocker{Name: name, Cause: string(blocker.Cause)})
		descriptions = append(descriptions, name+" "+blockerDescriptions[blocker.Cause])
	}
	if len(descriptions) > 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("no majority has been able to store appends for over %s, so they are refused: %s",
			raft.CommitStallTimeout, strings.Join(descriptions, ", ")))
	}
}
