package client

import (
	"context"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

type (
	// VoterAssignment has the Generation, Name, DirectoryID, Address and Zone of one voter slot. Status.Assignments is indexed by slot.
	VoterAssignment = service.VoterAssignment
	// AssignRequest gives Slot to the process at Address, if the slot's generation is IfGeneration. An empty Address, Name or Zone keeps the slot's.
	AssignRequest = service.AssignRequest
	// AssignProgress has the State of an assignment, which is "waiting", "copying", "recovering" or [AssignDone], and a Detail for operators.
	AssignProgress = service.AssignProgress
)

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
