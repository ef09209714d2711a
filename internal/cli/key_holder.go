package cli

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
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
	return f.bindKeyHolderClient(newInspectionClaims, action)
}

// bindKeyHolderClient is bindInspectionClient with the claims from newClaims.
func (f *connectionFlags) bindKeyHolderClient(newClaims func(ownClaims auth.Claims) auth.Claims, action clientAction) func(*cobra.Command, []string) error {
	run := f.bindVoterClient(action)
	return func(command *cobra.Command, arguments []string) error {
		err := run(command, arguments)
		if !errors.Is(err, client.ErrNoQuorum) {
			return err
		}
		if f.keyHolderToken = f.signKeyHolderToken(newClaims); f.keyHolderToken == "" {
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
	if keyHolder.keyHolderToken = f.signKeyHolderToken(newAttestationClaims); keyHolder.keyHolderToken == "" {
		return err
	}
	if cluster, err = keyHolder.newClient(service.RoleVoter); err != nil {
		return err
	}
	defer cluster.Close()
	return cluster.Attest(ctx, address, attestation)
}

func newInspectionClaims(auth.Claims) auth.Claims {
	return auth.Claims{ID: auth.NewTokenID(), ExpiresAt: time.Now().Add(keyHolderTokenLifetime)}
}

// newAttestationClaims depends on no clock, because the voter has just found ownClaims unexpired by its own.
// With their ID, a revocation of the operator's token covers this one too.
func newAttestationClaims(ownClaims auth.Claims) auth.Claims {
	return auth.Claims{ID: ownClaims.ID, ExpiresAt: ownClaims.ExpiresAt}
}

// signKeyHolderToken takes the ID and the expiry from newClaims. It returns "" unless the signing key is
// beside the token file or, for an admin token, in --credentials.
func (f *connectionFlags) signKeyHolderToken(newClaims func(ownClaims auth.Claims) auth.Claims) string {
	session, err := loadTokenSession(f)
	if err != nil {
		return ""
	}
	var directories []string
	if session.source.TokenFile != "" {
		directories = append(directories, filepath.Dir(session.source.TokenFile))
	}
	if f.credentialsDirectory != "" && slices.Contains(session.ownClaims.Scopes, auth.ScopeAdmin) {
		directories = append(directories, f.credentialsDirectory)
	}
	claims := newClaims(session.ownClaims)
	claims.Name, claims.Scopes, claims.Cluster = credentials.TokenKeyFileName, []auth.Scope{auth.ScopeKeyHolder}, session.ownClaims.Cluster
	for _, directory := range directories {
		if key, err := credentials.ReadTokenKey(filepath.Join(directory, credentials.TokenKeyFileName)); err == nil {
			return auth.SignToken(claims, key)
		}
	}
	return ""
}

// fetchInspectionReport is fetchReport for an action of bindKeyHolderClient. It makes that repeat the action with the signing key if any voter needs it.
func (f *connectionFlags) fetchInspectionReport(ctx context.Context, cluster *client.Client) (clusterReport, error) {
	report, err := fetchReport(ctx, cluster, f.timeout)
	if err == nil && report.hasVoterWithoutTokenList() && f.keyHolderToken == "" && f.signKeyHolderToken(newInspectionClaims) != "" {
		err = client.ErrNoQuorum
	}
	return report, err
}

func (r clusterReport) hasVoterWithoutTokenList() bool {
	return slices.ContainsFunc(r.Voters, func(voter voterReport) bool { return voter.lacksTokenList })
}
