package voter

import (
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

func TestSavedRevocationsAreLoadedBeforeTheHandlerExists(t *testing.T) {
	const fileVersion = 1
	directory, revokedID := t.TempDir(), auth.NewTokenID()
	if err := vfs.WriteChecksummedFile(vfs.OS, filepath.Join(directory, "revoked-tokens"), append([]byte{fileVersion}, revokedID[:]...)); err != nil {
		t.Fatal(err)
	}
	// The virtual clock does not advance, so the store never polls the absent replicated state.
	synctest.Test(t, func(t *testing.T) {
		identity := &transport.Identity{}
		identity.Authenticator = auth.NewAuthenticator(nil)
		_, stop := startTokenStore(&member.Host{
			Config:   member.Config{DataDirectory: directory, Logger: slog.New(slog.DiscardHandler)},
			Identity: identity,
		}, &consensus{}, raft.DiskImage{})
		defer stop()
		if ids := identity.Authenticator.ListRevocations(); !slices.Equal(ids, []auth.TokenID{revokedID}) {
			t.Errorf("the revoked IDs are %v, expected %v", ids, revokedID)
		}
	})
}
