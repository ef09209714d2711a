package archive

import (
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// A single voter's own registration proves nothing: a new directory may be a mount point whose file system is not mounted yet,
// or a container's bind mount of one.
// The voter uploads to such a directory, but marks it, and removes nothing while the marker exists. The marker is in the
// directory itself, so a later start without the mount finds it again.

const unconfirmedText = "The only voter cannot tell whether this directory is on the intended file system, so it keeps all its events.\n" +
	"Delete this file if it is.\n"

func getUnconfirmedKey(clusterID event.ClusterID) string {
	return path.Join(clusterID.String(), "unconfirmed")
}

func (a *Archiver) isOnlyWriterOfDirectory() bool {
	return a.config.IsEnabled() && a.config.IsDirectory() && len(a.voter.ListVoters()) == 1
}

// markUnconfirmedDirectory precedes a registration that no object of this log justifies.
func (a *Archiver) markUnconfirmedDirectory(ctx context.Context) error {
	writer := a.newWriter(a.voter.GetClusterID())
	if !a.isOnlyWriterOfDirectory() || writer.checkRegistrations(ctx) == nil {
		return nil
	}
	return writer.putText(ctx, getUnconfirmedKey(writer.ClusterID), unconfirmedText)
}

// checkDirectoryConfirmed precedes the check of each object before a removal.
func (a *Archiver) checkDirectoryConfirmed(ctx context.Context) error {
	if !a.isOnlyWriterOfDirectory() {
		return nil
	}
	key := getUnconfirmedKey(a.voter.GetClusterID())
	if _, err := a.reader.readSmallObject(ctx, key, 1); errors.Is(err, objectstore.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("this voter keeps events beyond --local-window, because the archive %s may be a mount point that is not mounted; "+
		"if it is on the intended file system, delete the file %s/%s, and otherwise stop the voter and move the directory's contents there", a.config.Store, a.config.Store, key)
}
