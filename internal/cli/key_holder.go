package cli

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

// bindInspectionClient is bindVoterClient for an action that needs no quorum, and so gets no_quorum only
// from a member without a list of revoked tokens. It then repeats action with auth.ScopeKeyHolder.
func (f *connectionFlags) bindInspectionClient(action clientAction) func(*cobra.Command, []string) error {
	run := f.bindVoterClient(action)
	return func(command *cobra.Command, arguments []string) error {
		err := run(command, arguments)
		if !errors.Is(err, client.ErrNoQuorum) {
			return err
		}
		if f.keyHolderToken = f.signKeyHolderToken(); f.keyHolderToken == "" {
			return err
		}
		return run(command, arguments)
	}
}

// attestToVoter repeats with auth.ScopeKeyHolder an attestation whose token the voter cannot check for revocation.
func (f *connectionFlags) attestToVoter(ctx context.Context, cluster *client.Client, address string, attestation service.Attestation) error {
	err := cluster.Attest(ctx, address, attestation)
	if !errors.Is(err, client.ErrNoQuorum) {
		return err
	}
	keyHolder := *f
	if keyHolder.keyHolderToken = f.signKeyHolderToken(); keyHolder.keyHolderToken == "" {
		return err
	}
	if cluster, err = keyHolder.newClient(service.RoleVoter); err != nil {
		return err
	}
	defer cluster.Close()
	return cluster.Attest(ctx, address, attestation)
}

// signKeyHolderToken returns "" unless the signing key is beside the token file.
func (f *connectionFlags) signKeyHolderToken() string {
	session, err := loadTokenSession(f)
	if err != nil || session.source.TokenFile == "" {
		return ""
	}
	key, err := credentials.ReadTokenKey(filepath.Join(filepath.Dir(session.source.TokenFile), credentials.TokenKeyFileName))
	if err != nil {
		return ""
	}
	return auth.SignToken(auth.Claims{
		ID: auth.NewTokenID(), Name: credentials.TokenKeyFileName, Scopes: []auth.Scope{auth.ScopeKeyHolder},
		Cluster: session.ownClaims.Cluster, ExpiresAt: time.Now().Add(keyHolderTokenLifetime),
	}, key)
}
