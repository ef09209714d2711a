package service

import (
	"context"
	"runtime/debug"
	"sync"
)

// Roles and LivenessStates list all values, in the order of tables.
var (
	Roles          = []Role{RoleVoter, RoleFollower, RoleGateway}
	LivenessStates = []Liveness{Alive, Suspect, Dead, Left}
)

// CountMembers counts members by role and state.
func CountMembers(members []Member) map[Role]map[Liveness]int {
	counts := map[Role]map[Liveness]int{}
	for _, member := range members {
		if counts[member.Role] == nil {
			counts[member.Role] = map[Liveness]int{}
		}
		counts[member.Role][member.State]++
	}
	return counts
}

// GetVersion returns the version of this binary, which the Go toolchain derives from the commit.
var GetVersion = sync.OnceValue(func() string {
	build, _ := debug.ReadBuildInfo() // Every module build has it.
	return build.Main.Version
})

// LatencySummary describes recent durations.
type LatencySummary struct {
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
}

// Replica is one element of GET /v1/replicas.
type Replica struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Status is nil if the member did not answer in time.
	Status *Status `json:"status"`
}

// ReplicaReporter collects other members' status. It needs no quorum.
type ReplicaReporter interface {
	// ListReplicas asks every voter and live follower, and returns within a fixed timeout.
	ListReplicas() []Replica
}

// LeadershipTransferrer moves leadership on an operator's request.
type LeadershipTransferrer interface {
	// TransferLeadership returns the new leader's name. An empty successor selects the best one.
	// Members other than the leader return problem.InvalidRequest.
	TransferLeadership(ctx context.Context, successor string) (string, error)
}
