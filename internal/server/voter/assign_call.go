package voter

import (
	"cmp"
	"context"
	"encoding/json"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// AssignVoter implements service.VoterAssigner. The uplink takes the request to the leader, also through a transfer of leadership.
func (a *assigner) AssignVoter(ctx context.Context, request service.AssignRequest) (progress service.AssignProgress, err error) {
	encoded, err := json.Marshal(request)
	if err = cmp.Or(err, a.validateRequest(request), auth.GetGrant(ctx).RequireLease()); err != nil {
		return progress, err
	}
	reply, err := a.consensus.mesh.host.Uplink.CallState(ctx, append([]byte{logstate.OperationAssignVoter}, encoded...))
	if err != nil {
		return progress, err
	}
	return progress, json.Unmarshal(reply, &progress)
}

// serveCall answers the service.AssignRequest that follows logstate.OperationAssignVoter. It and the reply are JSON.
func (a *assigner) serveCall(encoded []byte) ([]byte, error) {
	var request service.AssignRequest
	if err := cmp.Or(json.Unmarshal(encoded, &request), a.validateRequest(request)); err != nil {
		return nil, problem.Convert(err, problem.InvalidRequest)
	}
	progress, err := a.advanceRequest(request)
	if err != nil {
		return nil, err
	}
	return json.Marshal(progress)
}

func (a *assigner) validateRequest(request service.AssignRequest) (err error) {
	if count := a.consensus.voterCount; request.Slot < 0 || request.Slot >= count {
		return problem.Errorf(problem.InvalidRequest, "the slot is %d; use 0 to %d", request.Slot, count-1)
	}
	if request.Address != "" {
		err = member.ValidateDestination("the address", request.Address)
	}
	if request.Name != "" {
		err = cmp.Or(err, auth.ValidateName("the name", request.Name))
	}
	if request.Zone != "" {
		err = cmp.Or(err, auth.ValidateName("the zone", request.Zone))
	}
	if err != nil {
		return problem.Convert(err, problem.InvalidRequest)
	}
	return nil
}
