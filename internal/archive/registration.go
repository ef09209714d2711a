package archive

import (
	"context"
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
	err := a.newWriter(a.voter.GetClusterID()).RegisterVoter(ctx, a.config.Name, a.config.VoterAddresses[a.config.Name])
	a.isRegistered.Store(err == nil)
	return err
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

// mayHaveHadVoter reports whether one of addresses, which are by name, may have been a voter of a
// listed cluster. It compares as much as that cluster registered.
func (r *Reader) mayHaveHadVoter(ctx context.Context, clusterID event.ClusterID, listing Listing, addresses map[string]string) (bool, error) {
	hasAddress := false
	for _, name := range listing.voterNames {
		if expected, isVoter := addresses[name]; isVoter {
			address, err := r.readRegisteredAddress(ctx, clusterID, name)
			if err != nil || address == expected {
				return err == nil, err
			}
			hasAddress = hasAddress || address != ""
		}
	}
	sharesName := slices.ContainsFunc(listing.voterNames, func(name string) bool { return addresses[name] != "" })
	return !hasAddress && (sharesName || len(listing.voterNames) == 0), nil
}
