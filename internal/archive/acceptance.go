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
