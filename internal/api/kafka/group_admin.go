package kafkaapi

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	kafkagroup "github.com/quorlog/quorlog/internal/api/kafka/group"
	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// classicGroupType is the type of every group.
const classicGroupType = "classic"

// serveListGroups lists this member's share of the groups and cursors, because clients ask every broker.
func (c *connection) serveListGroups(ctx context.Context, received *request, body *kmsg.ListGroupsRequest) kmsg.Response {
	if received.authorizationError != nil {
		return &kmsg.ListGroupsResponse{ErrorCode: received.reportError(groupErrors, received.authorizationError)}
	}
	if c.Role == service.RoleGateway && !c.topology.confirmCoordinators(c.Name) {
		return &kmsg.ListGroupsResponse{ErrorCode: received.reportError(groupErrors, kerr.CoordinatorNotAvailable)}
	}
	list, err := c.Backend.RunList(ctx, "kafka groups", func(ctx context.Context) (any, error) {
		cursors, err := c.Backend.ListCursors(ctx, "")
		if err != nil {
			return nil, err
		}
		return c.coordinator.ListGroups(ctx, mapSlice(cursors, func(current service.CursorStatus) string {
			return kafkastate.ParseCursorName(current.Name).Group
		}))
	})
	if err != nil {
		return &kmsg.ListGroupsResponse{ErrorCode: received.reportError(groupErrors, err)}
	}
	summariesByName, response := list.(map[string]kafkagroup.Summary), &kmsg.ListGroupsResponse{}
	for _, name := range slices.Sorted(maps.Keys(summariesByName)) {
		summary := summariesByName[name]
		if received.grant.PermitsCursorName(name) && passesFilter(summary.State, body.StatesFilter) && passesFilter(classicGroupType, body.TypesFilter) {
			response.Groups = append(response.Groups, kmsg.ListGroupsResponseGroup{
				Group: name, ProtocolType: summary.ProtocolType, GroupState: summary.State, GroupType: classicGroupType,
			})
		}
	}
	return response
}

func passesFilter(value string, filter []string) bool {
	return len(filter) == 0 || slices.ContainsFunc(filter, func(accepted string) bool { return strings.EqualFold(accepted, value) })
}

func (c *connection) serveDescribeGroups(ctx context.Context, received *request, body *kmsg.DescribeGroupsRequest) kmsg.Response {
	return &kmsg.DescribeGroupsResponse{Groups: mapGroups(ctx, body.Groups, func(ctx context.Context, name string) kmsg.DescribeGroupsResponseGroup {
		described, _, err := c.describeGroup(ctx, received, name)
		described.Group, described.ErrorCode = name, received.reportError(groupErrors, err)
		described.AuthorizedOperations = groupOperations.encodeOperations(received.grant, body.IncludeAuthorizedOperations)
		return described
	})}
}

// describeGroup reports a group with neither consumers nor cursors as dead, as Kafka does for an unknown one.
func (s *server) describeGroup(ctx context.Context, received *request, name string) (described kmsg.DescribeGroupsResponseGroup, cursors []service.CursorStatus, err error) {
	if err = received.authorizeGroup(name); err == nil {
		described, err = s.coordinator.DescribeGroup(ctx, name)
	}
	if err != nil || described.State != kafkagroup.EmptyStateName {
		return described, nil, err
	}
	if cursors, err = s.listGroupCursors(ctx, received, name); len(cursors) == 0 {
		described.State, described.ProtocolType = kafkagroup.DeadStateName, ""
	}
	return described, cursors, err
}

func (c *connection) serveDeleteGroups(ctx context.Context, received *request, body *kmsg.DeleteGroupsRequest) kmsg.Response {
	return &kmsg.DeleteGroupsResponse{Groups: mapGroups(ctx, body.Groups, func(ctx context.Context, name string) kmsg.DeleteGroupsResponseGroup {
		return kmsg.DeleteGroupsResponseGroup{Group: name, ErrorCode: received.reportError(groupErrors, c.deleteGroup(ctx, received, name))}
	})}
}

func (s *server) deleteGroup(ctx context.Context, received *request, name string) error {
	described, cursors, err := s.describeGroup(ctx, received, name)
	switch {
	case err != nil:
		return err
	case described.State == kafkagroup.DeadStateName:
		return kerr.GroupIDNotFound
	case described.State != kafkagroup.EmptyStateName:
		return kerr.NonEmptyGroup
	}
	sender := kafkagroup.Sender{GroupName: name, Generation: -1}
	fence, err := s.getCommitFence(ctx, received, sender, event.StateCondition{})
	if err == nil {
		deletions := mapSlice(cursors, func(deleted service.CursorStatus) *cursorChange {
			return &cursorChange{CursorWrite: service.CursorWrite{Name: deleted.Name, IsDeletion: true}}
		})
		s.commitChanges(ctx, received, sender, fence, slices.Clone(deletions))
		for _, deletion := range deletions {
			err = cmp.Or(err, deletion.err)
		}
	}
	if errors.Is(err, kerr.UnknownMemberID) {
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
