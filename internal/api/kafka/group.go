package kafkaapi

import (
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkagroup "github.com/quorlog/quorlog/internal/api/kafka/group"
)

func (c *connection) serveFindCoordinator(ctx context.Context, received *request, body *kmsg.FindCoordinatorRequest) kmsg.Response {
	const minKeyListVersion = 4
	describe := func(ctx context.Context, groupName string) kmsg.FindCoordinatorResponseCoordinator {
		found, err := c.findCoordinator(ctx, received, body.CoordinatorType, groupName)
		if found.NodeID = c.getClientNodeID(received, found); err != nil {
			found.NodeID, found.Port = -1, -1
		}
		return kmsg.FindCoordinatorResponseCoordinator{
			Key: groupName, NodeID: found.NodeID, Host: found.Host, Port: found.Port, ErrorCode: received.reportError(groupErrors, err), ErrorMessage: getErrorMessage(err),
		}
	}
	if body.Version >= minKeyListVersion {
		return &kmsg.FindCoordinatorResponse{Coordinators: mapGroups(ctx, body.CoordinatorKeys, describe)}
	}
	found := describe(ctx, body.CoordinatorKey)
	return &kmsg.FindCoordinatorResponse{NodeID: found.NodeID, Host: found.Host, Port: found.Port, ErrorCode: found.ErrorCode, ErrorMessage: found.ErrorMessage}
}

func (s *server) findCoordinator(ctx context.Context, received *request, coordinatorType int8, groupName string) (broker, error) {
	const groupCoordinatorType = 0
	if coordinatorType != groupCoordinatorType {
		return broker{}, newTransactionError(received.quirks)
	}
	if err := received.authorizeGroup(groupName); err != nil {
		return broker{}, err
	}
	name, err := s.coordinator.NameCoordinator(ctx, groupName)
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
	err := c.authorizeGroupOwner(ctx, received, body.Group)
	if err == nil {
		response, err = c.coordinator.JoinGroup(ctx, kafkagroup.Client{ID: received.clientID, Host: c.clientHost}, body)
	}
	if err != nil {
		return &kmsg.JoinGroupResponse{ErrorCode: received.reportError(groupErrors, err), Generation: -1, MemberID: body.MemberID}
	}
	return response
}

func (c *connection) serveSyncGroup(ctx context.Context, received *request, body *kmsg.SyncGroupRequest) kmsg.Response {
	var response *kmsg.SyncGroupResponse
	err := received.authorizeGroup(body.Group)
	if err == nil {
		response, err = c.coordinator.SyncGroup(ctx, body)
	}
	if err != nil {
		return &kmsg.SyncGroupResponse{ErrorCode: received.reportError(groupErrors, err)}
	}
	return response
}

func (c *connection) serveHeartbeat(ctx context.Context, received *request, body *kmsg.HeartbeatRequest) kmsg.Response {
	err := received.authorizeGroup(body.Group)
	if err == nil {
		err = c.coordinator.RecordHeartbeat(ctx, kafkagroup.Sender{GroupName: body.Group, Generation: body.Generation, MemberID: body.MemberID, InstanceID: body.InstanceID})
	}
	return &kmsg.HeartbeatResponse{ErrorCode: received.reportError(groupErrors, err)}
}

func (c *connection) serveLeaveGroup(ctx context.Context, received *request, body *kmsg.LeaveGroupRequest) kmsg.Response {
	const minMemberListVersion = 3
	if body.Version < minMemberListVersion {
		body.Members = []kmsg.LeaveGroupRequestMember{{MemberID: body.MemberID}}
	}
	var results []error
	err := received.authorizeGroup(body.Group)
	if err == nil {
		results, err = c.coordinator.LeaveGroup(ctx, body.Group, body.Members)
	}
	if err == nil && body.Version < minMemberListVersion {
		err = results[0]
	}
	response := &kmsg.LeaveGroupResponse{ErrorCode: received.reportError(groupErrors, err)}
	for i := 0; err == nil && i < len(results); i++ {
		response.Members = append(response.Members, kmsg.LeaveGroupResponseMember{
			MemberID: body.Members[i].MemberID, InstanceID: body.Members[i].InstanceID, ErrorCode: received.reportError(groupErrors, results[i]),
		})
	}
	return response
}
