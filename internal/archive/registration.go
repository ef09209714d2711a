package archive

import (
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
	return w.putText(ctx, getRegistrationKey(w.ClusterID, name), name+" "+address)
}

func (w Writer) putText(ctx context.Context, key, text string) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	if err := w.store.PutObject(ctx, key, objectstore.NewTextContents(text)); err != nil {
		return newOutageError(w.store, err)
	}
	return nil
}

func (a *Archiver) registerVoter(ctx context.Context) error {
	writer := a.newWriter(a.voter.GetClusterID())
	registeredNames, hasMoved, err := a.prepareRegistration(ctx, writer)
	// The registrations keep the addresses of the voters that wrote the objects, until recordPendingMove replaces them.
	if err == nil && !hasMoved {
		err = writer.RegisterVoter(ctx, a.config.Name, a.config.VoterAddresses[a.config.Name])
	} else if err == nil && !slices.Contains(registeredNames, a.config.Name) {
		err = writer.RegisterVoter(ctx, a.config.Name, "")
	}
	// A voter at its registered address may connect later.
	a.isRegistered.Store(err == nil && !hasMoved)
	return err
}

// prepareRegistration compares this voter's cluster with the registrations that the store has.
// hasMoved means that no voter is at its registered address.
func (a *Archiver) prepareRegistration(ctx context.Context, writer Writer) (registeredNames []string, hasMoved bool, _ error) {
	if err := a.config.checkAcceptance(); err != nil {
		return nil, false, err
	}
	missingNames, err := a.reader.listMissingNames(ctx, getRegistrationKey(writer.ClusterID, ""), a.config.VoterNames)
	if err != nil {
		return nil, false, err
	}
	registeredNames = slices.DeleteFunc(slices.Clone(a.config.VoterNames), func(name string) bool { return slices.Contains(missingNames, name) })
	for _, name := range registeredNames {
		address, _ := a.reader.readRegisteredAddress(ctx, writer.ClusterID, name) // An unreadable registration must not prevent its replacement.
		if address == a.config.VoterAddresses[name] || address != "" && a.config.GetPeerAddress != nil && address == a.config.GetPeerAddress(name) {
			return registeredNames, false, nil
		}
		hasMoved = hasMoved || address != ""
	}
	if hasMoved {
		err = a.recordStartTerm(ctx, writer)
	}
	return registeredNames, hasMoved, err
}

// addNewObject is Writer.AddObject for batches that no object has yet. It may run before the first probe has registered this voter.
func (a *Archiver) addNewObject(ctx context.Context, writer Writer, catalog Catalog, batches []event.Batch) (Catalog, error) {
	if !a.isMoveResolved.Load() {
		if err := a.recordPendingMove(ctx, writer, catalog.GetLast().End.Term, batches[len(batches)-1].Term()); err != nil {
			return Catalog{}, err
		}
	}
	return writer.AddObject(ctx, catalog, batches)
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

// IsAnyRegistered reports whether one of addresses, whose keys are voters' names, is registered for cluster clusterID. An unreadable registration matches none.
func (r *Reader) IsAnyRegistered(ctx context.Context, clusterID event.ClusterID, addresses map[string]string) bool {
	for name, address := range addresses {
		if registered, err := r.readRegisteredAddress(ctx, clusterID, name); err == nil && registered == address {
			return true
		}
	}
	return false
}

func (r *Reader) readRegisteredAddress(ctx context.Context, clusterID event.ClusterID, name string) (string, error) {
	text, err := r.readText(ctx, getRegistrationKey(clusterID, name), maxRegistrationBytes)
	_, address, _ := strings.Cut(text, " ")
	return address, err
}

func (r *Reader) readText(ctx context.Context, key string, maxBytes int64) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	body, err := r.store.OpenRange(ctx, key, 0, maxBytes)
	if err != nil {
		return "", newOutageError(r.store, err)
	}
	defer body.Close()
	contents, err := io.ReadAll(body)
	if err != nil {
		return "", newOutageError(r.store, err)
	}
	return string(contents), nil
}
