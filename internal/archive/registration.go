package archive

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
)

// A registration is an object with a voter's name. Before the first upload, only the registrations show that a store is the one
// that the voters share: an unmounted mount point is as empty as a new archive, but no other host writes to it.
func getRegistrationKey(clusterID event.ClusterID, name string) string {
	return path.Join(clusterID.String(), "voters", name)
}

// RegisterVoter shows that the named voter uses this store.
func (w Writer) RegisterVoter(ctx context.Context, name string) error {
	return w.putText(ctx, getRegistrationKey(w.ClusterID, name), name)
}

func (a *Archiver) registerVoter(ctx context.Context) error {
	err := a.newWriter(a.voter.GetClusterID()).RegisterVoter(ctx, a.config.Name)
	a.isRegistered.Store(err == nil)
	return err
}

// checkRegistrations fails unless a majority of the voters has registered in this store.
func (w Writer) checkRegistrations(ctx context.Context) error {
	missingNames := slices.Clone(w.VoterNames)
	if err := w.store.ListKeys(ctx, getRegistrationKey(w.ClusterID, ""), func(key string) {
		missingNames = slices.DeleteFunc(missingNames, func(name string) bool { return key == getRegistrationKey(w.ClusterID, name) })
	}); err != nil {
		return newOutageError(w.store, err)
	}
	if 2*len(missingNames) > len(w.VoterNames) {
		return fmt.Errorf("%s have not written to the archive %s; give every voter the same --archive, and mount a directory on every host",
			strings.Join(missingNames, ", "), w.store)
	}
	return nil
}
