package cursor

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// authorizeWrite returns the owner that the cursor has after write.
func (s Store) authorizeWrite(ctx context.Context, write service.CursorWrite) (owner string, err error) {
	grant := auth.GetGrant(ctx)
	if owner, err = s.findOwner(ctx, grant, write); err == nil {
		err = grant.AuthorizeCursorOwner(write.Name, owner)
	}
	switch {
	case err != nil || write.Owner == nil || *write.Owner == owner:
		return owner, err
	case !grant.IsAdmin():
		return "", problem.Errorf(problem.Forbidden, "changing the owner of cursor %q needs the scope admin; omit owner", write.Name)
	case *write.Owner == "":
		return "", nil
	case grant == nil:
		return "", problem.Errorf(problem.InvalidRequest, "owner is set, but a cluster without credentials has no tokens; see `quorlog init`")
	case s.GetFeatureLevel() < wire.FeatureLevel2:
		return "", problem.Errorf(problem.InvalidRequest, "a cursor's owner needs feature level 2; upgrade the members that `quorlog status` names")
	}
	if err := auth.ValidateName("owner", *write.Owner); err != nil {
		return "", problem.Convert(err, problem.InvalidRequest)
	}
	return *write.Owner, nil
}

// findOwner returns the owner of an existing cursor, or the one that grant would give a new cursor.
// A cursor without an owner never gets one by being moved, because several tokens may share it.
func (s Store) findOwner(ctx context.Context, grant *auth.Grant, write service.CursorWrite) (string, error) {
	if grant == nil {
		return "", nil
	}
	switch current, err := s.GetCursor(ctx, write.Name); {
	case !errors.Is(err, problem.NotFound):
		return current.Owner, err
	case s.GetFeatureLevel() < wire.FeatureLevel2:
		return "", nil
	case write.ListGroup == nil:
		return s.findGroupOwner(ctx, write.Name, grant.GetTokenName())
	}
	others, err := write.ListGroup()
	if len(others) > 0 {
		return others[0].Owner, err
	}
	return grant.GetTokenName(), err
}

// findGroupOwner returns the owner of another cursor in the Kafka group of name, or else defaultOwner.
// A consumer may join a group only if it may move all its cursors. One new cursor with another
// owner, as from an admin's reset of the offsets, would therefore stop the application.
func (s Store) findGroupOwner(ctx context.Context, name, defaultOwner string) (string, error) {
	group, _, _ := ParseName(name)
	prefix := logstate.CursorPrefix + group
	if group == name {
		prefix += "@"
	}
	entries, err := s.State.ListState(ctx, prefix)
	for _, entry := range entries {
		if other, err := decodeCursor(entry); err != nil || IsInGroup(other.Name, group) {
			return other.Owner, err
		}
	}
	return defaultOwner, err
}
