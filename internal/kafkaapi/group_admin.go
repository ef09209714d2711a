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
	if received.authorizationError != nil {
		return &kmsg.ListGroupsResponse{ErrorCode: groupErrors.getCode(received.authorizationError)}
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
	return &kmsg.DescribeGroupsResponse{Groups: mapGroups(ctx, body.Groups, func(ctx context.Context, name string) kmsg.DescribeGroupsResponseGroup {
		described, err := c.describeGroup(ctx, received, name)
		described.Group, described.ErrorCode = name, groupErrors.getCode(err)
		return described
	})}
}

// describeGroup reports a group with neither consumers nor a cursor as dead, as Kafka does for an unknown one.
func (s *server) describeGroup(ctx context.Context, received *request, name string) (described kmsg.DescribeGroupsResponseGroup, err error) {
	if received.authorizationError != nil {
		return described, received.authorizationError
	}
	if described, err = s.coordinator.DescribeGroup(ctx, name); err != nil || len(described.Members) > 0 {
		return described, err
	}
	offset, err := s.getCommittedOffset(ctx, name)
	if offset < 0 {
		described.State, described.ProtocolType = kafkagroup.DeadStateName, ""
	}
	return described, err
}

func (c *connection) serveDeleteGroups(ctx context.Context, received *request, body *kmsg.DeleteGroupsRequest) kmsg.Response {
	return &kmsg.DeleteGroupsResponse{Groups: mapGroups(ctx, body.Groups, func(ctx context.Context, name string) kmsg.DeleteGroupsResponseGroup {
		return kmsg.DeleteGroupsResponseGroup{Group: name, ErrorCode: groupErrors.getCode(c.deleteGroup(ctx, received, name))}
	})}
}

func (c *connection) deleteGroup(ctx context.Context, received *request, name string) error {
	described, err := c.describeGroup(ctx, received, name)
	if err != nil {
		return err
	}
	if described.State == kafkagroup.DeadStateName {
		return kerr.GroupIDNotFound
	}
	err = c.writeGroupCursor(ctx, received, kafkagroup.Sender{GroupName: name, Generation: -1}, service.CursorWrite{IsDeletion: true})
	if errors.Is(err, kerr.UnknownMemberID) || errors.Is(err, problem.VersionConflict) {
		return kerr.NonEmptyGroup
	}
	return err
}

// mapGroups calls serve for each distinct name, under one timeout.
func mapGroups[Result any](ctx context.Context, names []string, serve func(ctx context.Context, name string) Result) (results []Result) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	for _, name := range sortDistinct(names) {
		results = append(results, serve(ctx, name))
	}
	return results
}

func sortDistinct(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}
