package kafkaapi

import (
	"context"
	"errors"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/kafkagroup"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

// serveListGroups lists this member's share of the groups and cursors, because clients ask every broker.
func (c *connection) serveListGroups(ctx context.Context, received *request, _ *kmsg.ListGroupsRequest) kmsg.Response {
	if received.denial != nil {
		return &kmsg.ListGroupsResponse{ErrorCode: groupErrors.getCode(received.denial)}
	}
	cursors, err := c.Backend.ListCursors(ctx, "")
	response, names := &kmsg.ListGroupsResponse{ErrorCode: groupErrors.getCode(err)}, c.coordinator.ListGroupNames()
	for _, current := range cursors {
		if slices.Index(c.topology.listCoordinatorNames(current.Name), c.Name) == 0 {
			names = append(names, current.Name)
		}
	}
	for _, name := range sortDistinct(names) {
		response.Groups = append(response.Groups, kmsg.ListGroupsResponseGroup{Group: name, ProtocolType: kafkagroup.ConsumerProtocolType})
	}
	return response
}

func (c *connection) serveDescribeGroups(ctx context.Context, received *request, body *kmsg.DescribeGroupsRequest) kmsg.Response {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	response := kmsg.NewPtrDescribeGroupsResponse()
	for _, name := range sortDistinct(body.Groups) {
		described, err := kmsg.DescribeGroupsResponseGroup{Group: name}, received.denial
		if err == nil {
			described, err = c.coordinator.DescribeGroup(ctx, name)
		}
		described.ErrorCode = groupErrors.getCode(err)
		response.Groups = append(response.Groups, described)
	}
	return response
}

func (c *connection) serveDeleteGroups(ctx context.Context, received *request, body *kmsg.DeleteGroupsRequest) kmsg.Response {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	response := kmsg.NewPtrDeleteGroupsResponse()
	for _, name := range sortDistinct(body.Groups) {
		err := received.denial
		if err == nil {
			err = c.writeGroupCursor(ctx, received, kafkagroup.Sender{GroupName: name, Generation: -1}, service.CursorWrite{IsDeletion: true})
		}
		if errors.Is(err, kerr.UnknownMemberID) || errors.Is(err, problem.VersionConflict) {
			err = kerr.NonEmptyGroup
		}
		response.Groups = append(response.Groups, kmsg.DeleteGroupsResponseGroup{Group: name, ErrorCode: groupErrors.getCode(err)})
	}
	return response
}

func sortDistinct(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}
