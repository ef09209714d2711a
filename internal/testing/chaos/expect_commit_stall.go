package chaos

import (
	"slices"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
)

var isCatchingUp = statusCondition{"catching up", func(s service.Status) bool { return s.Leader != nil && s.State == service.StateRecovering }}

// expectBlockers waits until the leader's status names each of voters with cause.
func expectBlockers(cause raft.BlockerCause, voters selector) step {
	return repeatForEach(voters, func(voter selector) step {
		return func(r *run) error {
			expected := service.CommitBlocker{Name: voter(r)[0], Cause: string(cause)}
			return expectStatus(statusCondition{"blocked by " + expected.Name + ", " + expected.Cause, func(s service.Status) bool {
				return slices.Contains(s.CommitBlockers, expected) && slices.Contains(s.WaitingFor, expected.Name)
			}}, firstLeader)(r)
		}
	})
}

// expectCommitStall expects an outage of appends, which members report, and in which the leader serves reads.
func expectCommitStall(r *run) error {
	reportsStall := statusCondition{"not ready, with stalled commits", func(s service.Status) bool { return s.IsCommitStalled && !s.HasQuorum && !s.IsReady }}
	return composeSteps(
		expectStatus(reportsStall, selectVoters("AB")), expectStatus(reportsStall, selectFirst(service.RoleGateway, 1)),
		expectStatus(needsOperator, firstLeader), expectStatus(isRecovered, firstFollower),
		expectRefusal(client.ErrNoQuorum), replayLog(firstLeader), expectOutage,
	)(r)
}
