package restore

import (
	"context"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/storage/segment/segmenttest"
)

func TestRevocationsOfOtherHistoriesAreKept(t *testing.T) {
	t.Parallel()
	appendAdminToken := func(log []event.Batch, authority string) []event.Batch {
		return appendStateWrite(slices.Clone(log), buildClaimsWrite(auth.Claims{ID: auth.TokenID{2, authority[0]}, Name: "admin", Scopes: []auth.Scope{auth.ScopeAdmin}, Cluster: authority}, false))
	}
	shared := appendStateWrite(appendAdminToken(buildLog(2), "production"), buildTokenWrite(1, false))
	revoking := appendStateWrite(extendLog(shared, 1, 1, 99, "other"), buildTokenWrite(1, true))
	selected, successorID := extendLog(shared, 2, 3, 99, "selected"), deriveSuccessorID(2, testClusterID, shared)
	// Each function adds the selected history and another one to config.Store, whose objects have shared, or to config.SourceDirectories.
	for name, test := range map[string]struct {
		addHistories  func(*testing.T, *Config, archive.Catalog)
		expectedCount int
	}{
		"successor": {func(t *testing.T, config *Config, catalog archive.Catalog) {
			uploadCluster(t, config.Store, successorID, "x", catalog, revoking[len(shared):])
		}, 1},
		"successor with a lost object": {func(t *testing.T, config *Config, catalog archive.Catalog) {
			catalog = uploadCluster(t, config.Store, successorID, "x", catalog, revoking[len(shared):len(shared)+1])
			uploadCluster(t, config.Store, successorID, "x", catalog, revoking[len(shared)+1:])
			segmenttest.RequireNoError(t, os.Truncate(filepath.Join(config.Store.String(), catalog.GetLast().GetKey()), 2))
		}, 1},
		"successor that has trimmed the revocation": {func(t *testing.T, config *Config, catalog archive.Catalog) {
			catalog = uploadCluster(t, config.Store, successorID, "x", catalog, revoking[len(shared):])
			extended := extendLog(revoking, 1, 1, 99, "later")
			uploadCluster(t, config.Store, successorID, "x", catalog, extended[len(revoking):])
			uploadClusterCheckpoint(t, config.Store, successorID, extended)
			writeExpiry(t, config.Store, successorID, revoking[len(revoking)-1])
			segmenttest.RequireNoError(t, os.Remove(filepath.Join(config.Store.String(), catalog.GetLast().GetKey())))
		}, 1},
		"successor that was trimmed before its first upload": {func(t *testing.T, config *Config, _ archive.Catalog) {
			uploadCluster(t, config.Store, successorID, "x", archive.NewEmptyCatalog(segmenttest.GetLogPosition(shared)), revoking[len(shared):])
		}, 1},
		"directory of a successor": {func(t *testing.T, config *Config, _ archive.Catalog) {
			config.SourceDirectories = []string{writeVoterInState(t, "a", revoking, raft.HardState{ClusterID: successorID, Term: 1})}
		}, 1},
		"ancestor": {func(t *testing.T, config *Config, catalog archive.Catalog) {
			uploadCluster(t, config.Store, testClusterID, "a", catalog, revoking[len(shared):])
			uploadCluster(t, config.Store, successorID, "x", catalog, selected[len(shared):])
			config.ClusterID = successorID
		}, 1},
		"fork": {func(t *testing.T, config *Config, catalog archive.Catalog) {
			uploadCluster(t, config.Store, testClusterID, "a", catalog, revoking[len(shared):])
			config.Preferred = []string{path.Base(uploadCluster(t, config.Store, testClusterID, "a", catalog, selected[len(shared):]).GetLast().GetKey())}
		}, 1},
		"copy with the same credentials": {func(t *testing.T, config *Config, catalog archive.Catalog) {
			uploadCluster(t, config.Store, successorID, "x", catalog, appendAdminToken(revoking, "production")[len(shared):])
		}, 1},
		"copy with other credentials": {func(t *testing.T, config *Config, catalog archive.Catalog) {
			uploadCluster(t, config.Store, successorID, "x", catalog, appendAdminToken(revoking, "staging")[len(shared):])
		}, 0},
		"unrelated cluster": {func(t *testing.T, config *Config, _ archive.Catalog) {
			unrelated := extendLog(nil, 1, 2, 99, "unrelated")
			uploadCluster(t, config.Store, deriveSuccessorID(3, event.ClusterID{3}, unrelated), "x", archive.Catalog{}, appendStateWrite(slices.Clone(unrelated), buildTokenWrite(1, true)))
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := Config{Store: newStore(t), ClusterID: testClusterID}
			test.addHistories(t, &config, uploadLog(t, config.Store, shared, 2))
			if result, _, err := runRestore(t, config); err != nil || result.LaterRevocationCount != test.expectedCount {
				t.Errorf("Run returned %+v and %v, expected a LaterRevocationCount of %d", result, err, test.expectedCount)
			}
		})
	}
}

// denyingStore denies access to deniedKey.
type denyingStore struct {
	objectstore.Store
	deniedKey string
}

func (s denyingStore) OpenRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if key == s.deniedKey {
		return nil, fs.ErrPermission
	}
	return s.Store.OpenRange(ctx, key, offset, length)
}

func TestDeniedObjectOfAnotherClusterIsReported(t *testing.T) {
	t.Parallel()
	shared, store := appendStateWrite(buildLog(2), buildTokenWrite(1, false)), denyingStore{Store: newStore(t)}
	later := appendStateWrite(extendLog(shared, 1, 4, 99, "other"), buildTokenWrite(1, true))[len(shared):]
	catalog := uploadLog(t, store.Store, shared, 2)
	for i := range later {
		if catalog = uploadCluster(t, store.Store, deriveSuccessorID(2, testClusterID, shared), "x", catalog, later[i:i+1]); i == 1 {
			store.deniedKey = catalog.GetLast().GetKey()
		}
	}
	result, _, err := runRestore(t, Config{Store: store, ClusterID: testClusterID})
	if err != nil || result.LaterRevocationCount != 1 || !slices.Equal(result.DeniedObjects, []string{store.deniedKey}) {
		t.Errorf("Run returned %+v and %v, expected one revocation and the denied object %s", result, err, store.deniedKey)
	}
}

func TestDeniedNewestObjectOfAnotherClusterIsReported(t *testing.T) {
	t.Parallel()
	shared, store := appendStateWrite(buildLog(2), buildTokenWrite(1, false)), denyingStore{Store: newStore(t)}
	revoked := appendStateWrite(shared, buildTokenWrite(1, true))
	successorID := deriveSuccessorID(2, testClusterID, shared)
	catalog := uploadCluster(t, store.Store, successorID, "x", uploadLog(t, store.Store, shared, 2), revoked[len(shared):])
	store.deniedKey = uploadCluster(t, store.Store, successorID, "x", catalog, extendLog(revoked, 1, 1, 99, "other")[len(revoked):]).GetLast().GetKey()
	result, _, err := runRestore(t, Config{Store: store, ClusterID: testClusterID})
	if err != nil || result.LaterRevocationCount != 1 || !slices.Equal(result.DeniedObjects, []string{store.deniedKey}) {
		t.Errorf("Run returned %+v and %v, expected one revocation and the denied object %s", result, err, store.deniedKey)
	}
	requireFailure(t, Config{Store: store, SourceDirectories: []string{writeVoter(t, "a", shared)}}, "choose one")
	requireFailure(t, Config{Store: store, ClusterID: successorID}, "permission denied")
}
