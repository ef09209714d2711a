package archive

import (
	"context"
	"errors"

	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

var errNotAccepted = errors.New("this voter writes nothing to it until the other voters have accepted its log")

func (c Config) checkAcceptance() error {
	if c.IsAccepted != nil && !c.IsAccepted() {
		return errNotAccepted
	}
	return nil
}

var errStateBehind = errors.New("this voter is rebuilding its replicated state, and writes no object or manifest meanwhile")

// checkState precedes each write that depends on the replicated state. An empty state would start a second catalog,
// and remove from the manifest the checkpoint from which the voters of a trimmed log take their state.
func (c Config) checkState() error {
	if c.IsStateBehind != nil && c.IsStateBehind() {
		return errStateBehind
	}
	return nil
}

// guardedStore refuses the writes of a voter whose data directory may come from a copy of the cluster.
// Reads continue, because a voter that catches up verifies and removes its old segments.
type guardedStore struct {
	objectstore.Store
	checkAcceptance func() error
}

func (g guardedStore) DeleteObject(ctx context.Context, key string) error {
	if err := g.checkAcceptance(); err != nil {
		return err
	}
	return g.Store.DeleteObject(ctx, key)
}

func (g guardedStore) PutObject(ctx context.Context, key string, contents objectstore.Contents) error {
	if err := g.checkAcceptance(); err != nil {
		return err
	}
	return g.Store.PutObject(ctx, key, contents)
}
