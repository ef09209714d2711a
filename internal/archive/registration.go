package archive

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

// A registration is the text "NAME ADDRESS", with the voter's address in --voters. v0.1.0 wrote only
// NAME, and nothing for a restored cluster.
const maxRegistrationBytes = 1024

func getRegistrationKey(clusterID event.ClusterID, name string) string {
	return path.Join(clusterID.String(), "voters", name)
}

// RegisterVoter shows that the named voter uses this store.
func (w Writer) RegisterVoter(ctx context.Context, name, address string) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	if err := w.store.PutObject(ctx, getRegistrationKey(w.ClusterID, name), objectstore.NewTextContents(name+" "+address)); err != nil {
		return newOutageError(w.store, err)
	}
	return nil
}

func (a *Archiver) registerVoter(ctx context.Context) error {
	writer := a.newWriter(a.voter.GetClusterID())
	err := a.prepareRegistration(ctx, writer)
	if err == nil {
		err = writer.RegisterVoter(ctx, a.config.Name, a.config.VoterAddresses[a.config.Name])
	}
	a.isRegistered.Store(err == nil)
	return err
}

// prepareRegistration compares this voter's cluster with the registrations that the store has.
func (a *Archiver) prepareRegistration(ctx context.Context, writer Writer) error {
	if err := a.config.checkAcceptance(); err != nil {
		return err
	}
	missingNames, err := a.reader.listMissingNames(ctx, getRegistrationKey(writer.ClusterID, ""), a.config.VoterNames)
	if err != nil {
		return err
	} else if len(missingNames) == len(a.config.VoterNames) {
		return a.checkFirstRegistration(ctx, writer.ClusterID)
	}
	hasMoved := false
	for _, name := range a.config.VoterNames {
		if !slices.Contains(missingNames, name) {
			address, _ := a.reader.readRegisteredAddress(ctx, writer.ClusterID, name) // An unreadable registration must not prevent its replacement.
			if address == a.config.VoterAddresses[name] {
				return nil
			}
			hasMoved = hasMoved || address != ""
		}
	}
	if !hasMoved {
		return nil
	}
	return writer.RecordMove(ctx, cmp.Or(a.config.StartTerm, a.getRecord().GetLast().End.Term))
}

// addNewObject is Writer.AddObject for batches that no object has yet. It may run before the first probe has registered this voter.
func (a *Archiver) addNewObject(ctx context.Context, writer Writer, catalog Catalog, batches []event.Batch) (Catalog, error) {
	if !a.isRegistered.Load() {
		if err := a.prepareRegistration(ctx, writer); err != nil {
			return Catalog{}, err
		}
	}
	return writer.AddObject(ctx, catalog, batches)
}

// checkFirstRegistration repeats the check of CheckNewCluster, which may have seen an unmounted mount point.
func (a *Archiver) checkFirstRegistration(ctx context.Context, clusterID event.ClusterID) error {
	if _, isRestored := clusterID.GetRestoreOffset(); isRestored || a.getRecord().GetLast().Number > 0 {
		return nil
	}
	earlierIDs, err := a.listEarlierClusters(ctx, clusterID)
	if earlierIDs != nil {
		return fmt.Errorf("the archive %s holds an earlier cluster with these voter names, so this cluster may be reusing its offsets; stop the voters and put their data back, "+
			"or run `quorlog restore`. To keep this log instead, restart every voter with --abandon-clusters %s", a.config.Store, strings.Join(earlierIDs, ","))
	}
	return err
}

func getMoveKey(clusterID event.ClusterID, term event.Term) string {
	return fmt.Sprintf("%s/moves/%d", clusterID, term)
}

// RecordMove shows that the batches after term may come from a copy of the cluster, because no voter is at its registered
// address. The voters cannot tell a copy from a cluster that has moved, so a restore asks the operator.
func (w Writer) RecordMove(ctx context.Context, term event.Term) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	if err := w.store.PutObject(ctx, getMoveKey(w.ClusterID, term), objectstore.NewTextContents(fmt.Sprint(term))); err != nil {
		return newOutageError(w.store, err)
	}
	return nil
}

// listMissingNames returns those of names that have no object in directory.
func (r *Reader) listMissingNames(ctx context.Context, directory string, names []string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	missingNames := slices.Clone(names)
	if err := r.store.ListKeys(ctx, directory, func(key string) {
		missingNames = slices.DeleteFunc(missingNames, func(name string) bool { return key == path.Join(directory, name) })
	}); err != nil {
		return nil, newOutageError(r.store, err)
	}
	return missingNames, nil
}

func newUnsharedStoreError(store objectstore.Store, missingNames []string) error {
	return fmt.Errorf("%s have not written to the archive %s; give every voter the same --archive, and mount a directory on every host", strings.Join(missingNames, ", "), store)
}

func (r *Reader) readRegisteredAddress(ctx context.Context, clusterID event.ClusterID, name string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	body, err := r.store.OpenRange(ctx, getRegistrationKey(clusterID, name), 0, maxRegistrationBytes)
	if err != nil {
		return "", newOutageError(r.store, err)
	}
	defer body.Close()
	contents, err := io.ReadAll(body)
	if err != nil {
		return "", newOutageError(r.store, err)
	}
	_, address, _ := strings.Cut(string(contents), " ")
	return address, nil
}
