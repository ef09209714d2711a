package service

import "context"

// ClusterAction is a subcommand of `quorlog cluster` that each voter must receive.
type ClusterAction string

// ActionCreate lets voters without a cluster form one, and lets a new cluster's leader supersede its parent.
const ActionCreate ClusterAction = "create"

// ActionResume makes a superseded cluster accept appends again. One voter suffices, which commits it.
const ActionResume ClusterAction = "resume"

// ClusterCommand is an operator's order to one voter process. No voter stores ActionCreate, so no restart repeats it.
type ClusterCommand = struct {
	Action ClusterAction `json:"action"`
	// SharesArchive permits an archive that already holds another cluster.
	SharesArchive bool `json:"shares_archive,omitempty"`
	// AcceptsLoss permits a restored log that supersedes a cluster with events that the restore did not know of.
	AcceptsLoss bool `json:"accepts_loss,omitempty"`
	// IsRepeated states that the sender repeats the action "create" until a cluster has formed, so the order ends with its request. That of a restored voter always does.
	// A fork that supersedes its parent needs it, because only that action lets the new cluster confirm writes.
	IsRepeated bool `json:"repeated,omitempty"`
	// Fork is set for ActionCheckFork and ActionFork.
	Fork *Fork `json:"fork,omitempty"`
	// SupersededBy is the cluster ID that ActionResume overrides.
	SupersededBy string `json:"superseded_by,omitempty"`
}

// ClusterCommander takes a ClusterCommand. A refusal that a retry cannot remove is problem.InvalidRequest.
type ClusterCommander interface {
	RunClusterCommand(ctx context.Context, command ClusterCommand) error
}
