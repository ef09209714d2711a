package kafkaapi

import (
	"context"
	"errors"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/kafkagroup"
)

func (c *connection) serveFindCoordinator(ctx context.Context, _ *request, body *kmsg.FindCoordinatorRequest) kmsg.Response {
	found, err := c.findCoordinator(ctx, body)
	if err != nil {
		return &kmsg.FindCoordinatorResponse{ErrorCode: groupErrors.getCode(err), ErrorMessage: getErrorMessage(err), NodeID: -1, Port: -1}
	}
	return &kmsg.FindCoordinatorResponse{NodeID: found.NodeID, Host: found.Host, Port: found.Port}
}

func (s *server) findCoordinator(ctx context.Context, body *kmsg.FindCoordinatorRequest) (broker, error) {
	const groupCoordinatorType = 0
	if body.CoordinatorType != groupCoordinatorType {
		return broker{}, errTransaction
	}
	name, _, err := s.coordinator.FindCoordinator(ctx, body.CoordinatorKey)
	if err != nil {
		return broker{}, err
	}
	candidates := s.topology.getTopology().coordinators
	index := slices.IndexFunc(candidates, func(candidate broker) bool { return candidate.name == name })
	if index < 0 {
		return broker{}, kerr.CoordinatorNotAvailable
	}
	return candidates[index], nil
}

func (c *connection) serveJoinGroup(ctx context.Context, received *request, body *kmsg.JoinGroupRequest) kmsg.Response {
	var response *kmsg.JoinGroupResponse
	err := received.authorizationError
	if err == nil {
		response, err = c.coordinator.JoinGroup(ctx, kafkagroup.Client{ID: received.clientID, Host: c.clientHost}, body)
	}
	if err != nil {
		return &kmsg.JoinGroupResponse{ErrorCode: groupErrors.getCode(err), Generation: -1}
	}
	return response
}

func (c *connection) serveSyncGroup(ctx context.Context, received *request, body *kmsg.SyncGroupRequest) kmsg.Response {
	var assignment []byte
	err := received.authorizationError
	if err == nil {
		sender := kafkagroup.Sender{GroupName: body.Group, Generation: body.Generation, MemberID: body.MemberID, InstanceID: body.InstanceID}
		assignment, err = c.coordinator.SyncGroup(ctx, sender, body.GroupAssignment)
	}
	return &kmsg.SyncGroupResponse{ErrorCode: groupErrors.getCode(err), MemberAssignment: assignment}
}

func (c *connection) serveHeartbeat(ctx context.Context, received *request, body *kmsg.HeartbeatRequest) kmsg.Response {
	err := received.authorizationError
	if err == nil {
		err = c.coordinator.RecordHeartbeat(ctx, kafkagroup.Sender{GroupName: body.Group, Generation: body.Generation, MemberID: body.MemberID, InstanceID: body.InstanceID})
	}
	return &kmsg.HeartbeatResponse{ErrorCode: groupErrors.getCode(err)}
}

func (c *connection) serveLeaveGroup(ctx context.Context, received *request, body *kmsg.LeaveGroupRequest) kmsg.Response {
	const minMemberListVersion = 3
	response := &kmsg.LeaveGroupResponse{ErrorCode: groupErrors.getCode(received.authorizationError)}
	if received.authorizationError != nil {
		return response
	}
	if body.Version < minMemberListVersion {
		response.ErrorCode = groupErrors.getCode(c.coordinator.LeaveGroup(ctx, kafkagroup.Sender{GroupName: body.Group, MemberID: body.MemberID}))
	}
	for _, member := range body.Members {
		err := c.coordinator.LeaveGroup(ctx, kafkagroup.Sender{GroupName: body.Group, MemberID: member.MemberID, InstanceID: member.InstanceID})
		if err != nil && !errors.Is(err, kerr.UnknownMemberID) {
			return &kmsg.LeaveGroupResponse{ErrorCode: groupErrors.getCode(err)}
		}
		response.Members = append(response.Members, kmsg.LeaveGroupResponseMember{MemberID: member.MemberID, InstanceID: member.InstanceID, ErrorCode: groupErrors.getCode(err)})
	}
	return response
}
