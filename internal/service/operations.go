package service

import "context"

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
