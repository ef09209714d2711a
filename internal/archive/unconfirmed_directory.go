package archive

import (
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// A single voter's own registration proves nothing: a new directory may be a mount point whose file system is not mounted yet.
// The voter uploads to such a directory, but marks it, and removes nothing while the marker exists. The marker is in the
// directory itself, so a later start without the mount finds it again.

const unconfirmedText = "This directory was no mount point when the only voter first used it, so that voter keeps all its events.\n" +
	"Delete this file if no file system will be mounted over this archive.\n"

func getUnconfirmedKey(clusterID event.ClusterID) string {
	return path.Join(clusterID.String(), "unconfirmed")
}

func (a *Archiver) isOnlyWriterOfDirectory() bool {
	return a.config.IsEnabled() && a.config.IsDirectory() && len(a.voter.ListVoters()) == 1
}

// markUnconfirmedDirectory precedes a registration that no object of this log justifies.
func (a *Archiver) markUnconfirmedDirectory(ctx context.Context) error {
	writer := a.newWriter(a.voter.GetClusterID())
	if !a.isOnlyWriterOfDirectory() || a.config.IsMountPoint() || writer.checkRegistrations(ctx) == nil {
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
		"mount its file system, or else delete the file %s/%s", a.config.Store, a.config.Store, key)
}

// registerInLateMount accepts a file system that was mounted over a marked directory. This voter then has every event, and writes the objects again.
func (a *Archiver) registerInLateMount(ctx context.Context) error {
	if !a.isOnlyWriterOfDirectory() || a.voter.GetBase().Index > 0 || !a.config.IsMountPoint() || a.newWriter(a.voter.GetClusterID()).checkRegistrations(ctx) == nil {
		return nil
	}
	return a.registerVoter(ctx)
}
