package service

import "github.com/quorlog/quorlog/internal/base/event"

// The actions of `quorlog cluster fork`. Both need ClusterCommand.Fork.
const (
	// ActionCheckFork changes nothing, and fails if the voter or its archive would refuse the fork.
	ActionCheckFork ClusterAction = "check_fork"
	// ActionFork durably gives the voter's data directory the new cluster ID.
	ActionFork ClusterAction = "fork"
)

// Fork is the order that makes the voters of one cluster, or copies of them, another cluster. All voters get the same.
type Fork struct {
	ParentID  string `json:"parent_id"`
	ClusterID string `json:"cluster_id"`
	// EndOffset is the end of the events that come from the parent.
	EndOffset event.Offset `json:"end_offset"`
	// LastIndex is the last batch that does. Only ActionCheckFork needs it.
	LastIndex event.Index `json:"last_index"`
	// CommitEndOffset ends the events that a voter knows to be committed.
	CommitEndOffset event.Offset `json:"commit_end_offset,omitempty"`
	// Purpose is an archive.Purpose.
	Purpose string `json:"purpose,omitempty"`
	// Voters has the advertised addresses, sorted by name.
	Voters []Endpoint `json:"voters"`
}

// ForkStatus is what `quorlog cluster fork` needs to know of a voter that it can fork, or has forked.
type ForkStatus struct {
	// Address is the advertised one.
	Address string `json:"address"`
	// Voters is --voters, sorted by name. The addresses in a copied directory are the original's.
	Voters []Endpoint `json:"voters"`
	// LastTerm, LastIndex and EndOffset describe the last stored batch, which may be uncommitted.
	LastTerm  event.Term   `json:"last_term"`
	LastIndex event.Index  `json:"last_index"`
	EndOffset event.Offset `json:"end_offset"`
	// HasLostBatches is true if the log provably ends before batches that it had stored.
	HasLostBatches bool `json:"has_lost_batches,omitempty"`
	// Order is set from the acceptance of a fork until the first restart after its completion.
	Order *Fork `json:"order,omitempty"`
}
