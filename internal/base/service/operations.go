package service

import "context"

// ReplicaReport is the body of GET /v1/replicas.
type ReplicaReport struct {
	// Replicas has every voter and live follower.
	Replicas []StatusReply `json:"replicas"`
	// Gateways is a sample of the live gateways, which changes only with the membership.
	Gateways []StatusReply `json:"gateways"`
}

// StatusReply is the result of asking one member for its status.
type StatusReply struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Status is nil if the member did not answer in time.
	Status *Status `json:"status"`
	// ResponseMilliseconds is the time until the answer, the failure or the timeout.
	ResponseMilliseconds int64 `json:"response_ms"`
}

// ReplicaReporter collects other members' status. It needs no quorum.
type ReplicaReporter interface {
	// ListReplicas returns within a fixed timeout.
	ListReplicas() ReplicaReport
}

// LeadershipTransferrer moves leadership on an operator's request.
type LeadershipTransferrer interface {
	// TransferLeadership returns the new leader's name. An empty successor selects the best one.
	// Members other than the leader return problem.InvalidRequest.
	TransferLeadership(ctx context.Context, successor string) (string, error)
}
