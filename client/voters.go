package client

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// VoterAssignment names the owner of one voter slot. Status.Assignments is indexed by slot.
type VoterAssignment = struct {
	// Generation rises with every change of the owner's directory or address.
	Generation uint32 `json:"generation"`
	// Version is the index of the batch with the slot's latest record, or 0. It orders changes of Name and Zone within a generation.
	Version Index  `json:"version,omitempty"`
	Name    string `json:"name"`
	// DirectoryID is zero below feature level 4, and while the member does not know it.
	DirectoryID service.DirectoryID `json:"directory_id,omitempty"`
	// Address is the advertised text, so a new IP address of a host name is no change.
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
}

// AssignRequest gives a voter slot to the process at Address. An empty Address, Name or Zone keeps the slot's.
type AssignRequest = struct {
	Slot int `json:"slot"`
	// IfGeneration is the slot's generation when the operator decided, so that a delayed request cannot undo a later one.
	IfGeneration uint32 `json:"if_generation"`
	Address      string `json:"address,omitempty"`
	Name         string `json:"name,omitempty"`
	Zone         string `json:"zone,omitempty"`
}

// AssignProgress is the result of [Client.AssignVoter].
type AssignProgress = struct {
	State AssignState `json:"state"`
	// Detail describes State to an operator.
	Detail string `json:"detail"`
	// Assignment is the slot's committed one.
	Assignment VoterAssignment `json:"assignment"`
	// CopiedBatchCount and CommittedBatchCount are set in the state "copying".
	CopiedBatchCount    Index `json:"copied_batch_count,omitempty"`
	CommittedBatchCount Index `json:"committed_batch_count,omitempty"`
}

// AssignState is "waiting", "copying", "recovering" or [AssignDone].
type AssignState = service.AssignState

// AssignDone is the state in which the assigned process votes.
const AssignDone = service.AssignDone

// AssignVoter sends request to the voter at address, which passes it to the leader. It does not wait for the copy of the log.
// Repeat it until the state is [AssignDone]: the leader abandons an uncommitted assignment 10 s after the last call.
func (c *Client) AssignVoter(ctx context.Context, address string, request AssignRequest) (progress AssignProgress, err error) {
	if err := validateAddress(address); err != nil {
		return progress, err
	}
	err = c.inspectServer(ctx, address, func(ctx context.Context, current *session) error {
		return current.requestDocument(ctx, clientproto.Request{Kind: clientproto.KindAssignVoter, Assignment: &request}, &progress)
	})
	return progress, err
}
