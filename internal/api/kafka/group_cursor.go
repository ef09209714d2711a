package kafkaapi

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/state/cursor"
)

func (r *request) authorizeGroup(name string) error {
	if err := cmp.Or(r.authorizationError, r.grant.AuthorizeCursorName(name)); err != nil || service.ValidateCursorName(name) == nil {
		return err
	}
	return kerr.InvalidGroupID
}

// listGroupCursors returns the cursors that hold a group's committed offsets, sorted by name.
func (s *server) listGroupCursors(ctx context.Context, received *request, groupName string) ([]service.CursorStatus, error) {
	if err := received.authorizeGroup(groupName); err != nil {
		return nil, err
	}
	cursors, err := s.Backend.ListCursors(ctx, groupName)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(cursors, func(other service.CursorStatus) bool {
		return !cursor.IsInGroup(other.Name, groupName)
	}), nil
}

// findCursor searches cursors, which are sorted by name.
func findCursor(cursors []service.CursorStatus, name string) (position int, exists bool) {
	return slices.BinarySearchFunc(cursors, name, func(other service.CursorStatus, name string) int {
		return strings.Compare(other.Name, name)
	})
}

// authorizeGroupOwner refuses a token that may not move all of a group's cursors. As a member it would
// take partitions from the owner's consumers, and the owner could not move a cursor that it created.
func (s *server) authorizeGroupOwner(ctx context.Context, received *request, groupName string) error {
	if received.grant.IsAdmin() {
		return received.authorizeGroup(groupName)
	}
	cursors, err := s.listGroupCursors(ctx, received, groupName)
	for _, current := range cursors {
		err = cmp.Or(err, received.grant.AuthorizeCursorOwner(current.Name, current.Owner))
	}
	return err
}
