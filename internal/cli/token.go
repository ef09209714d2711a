package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/auth"
	"github.com/quorlog/quorlog/internal/authority"
	"github.com/quorlog/quorlog/internal/credentials"
	"github.com/quorlog/quorlog/internal/member"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/tokenstore"
	"github.com/quorlog/quorlog/internal/transport"
)

func newTokenCommand() *cobra.Command {
	return newCommandGroup("token", "Create, list and revoke clients' tokens", newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand())
}

// tokenSession is an administrator's access to the cluster's list of tokens.
type tokenSession struct {
	tokenstore.Admin
	ownClaims auth.Claims
	source    credentials.ClientSource
}

// runTokenSession calls run with a context that --timeout bounds.
func runTokenSession(ctx context.Context, connection *connectionFlags, run func(context.Context, tokenSession) error) error {
	cluster, err := connection.newClient(service.RoleVoter)
	if err != nil {
		return err
	}
	defer cluster.Close()
	session, err := loadTokenSession(connection)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, connection.timeout)
	defer cancel()
	members, err := cluster.ListMembers(ctx, "")
	if err != nil {
		return err
	}
	for _, listed := range members {
		if listed.Role == service.RoleVoter && listed.State != service.Dead {
			session.VoterAddresses = append(session.VoterAddresses, listed.Address)
		}
	}
	// `quorlog init` signs the admin token before the cluster exists, so it enters the list here.
	// A full list must not prevent a revocation.
	if err := session.PutRecord(ctx, tokenstore.Record{Claims: session.ownClaims}); err != nil && !errors.Is(err, problem.TooLarge) {
		return err
	}
	return run(ctx, session)
}

func loadTokenSession(connection *connectionFlags) (session tokenSession, err error) {
	if session.source, err = connection.selectCredentials(); err != nil {
		return session, err
	}
	identity := &transport.Identity{}
	if identity.Client, err = credentials.LoadClient(session.source); err != nil || identity.Client == nil {
		return session, cmp.Or(err, errors.New("token commands need --credentials with the admin directory from `quorlog init`"))
	}
	session.Dialer.Identity = identity
	_, token := identity.Client.PrepareDial()
	session.ownClaims, err = auth.ReadClaims(token)
	return session, err
}

type tokenCreateOptions struct {
	name, keyPath, outputPath string
	scopeNames                []string
	validity                  time.Duration
}

func newTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create --name NAME --scope append|read|monitor|admin",
		Short:   "Create a token and print it",
		Long:    "Create a token and print it. The cluster stores only its ID, name and scopes, so it cannot be shown again.",
		Example: "  quorlog token create --credentials quorlog-credentials/admin --name depot-7 --scope append --output depot-7.token",
		Args:    cobra.NoArgs,
	}
	var options tokenCreateOptions
	connection, flags := addConnectionFlags(command), command.Flags()
	flags.StringVar(&options.name, "name", "", "`NAME` of the token's user")
	flags.StringSliceVar(&options.scopeNames, "scope", nil, "`SCOPE,...` of the token: append, read, monitor or admin")
	flags.DurationVar(&options.validity, "valid-for", 0, "lifetime of the token (default until it is revoked)")
	flags.StringVar(&options.outputPath, "output", "", "write the token to `FILE` with mode 0600 instead of printing it")
	flags.StringVar(&options.keyPath, "token-key", "", "`FILE` with the signing key (default "+credentials.TokenKeyFileName+" beside the CA file)")
	command.RunE = func(*cobra.Command, []string) error {
		claims, err := options.buildClaims()
		if err != nil {
			return err
		}
		return runTokenSession(command.Context(), connection, func(ctx context.Context, session tokenSession) error {
			token, err := session.createToken(ctx, claims, options.keyPath)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.ErrOrStderr(), "Created the token %s with ID %s.\n", claims.Name, claims.ID)
			if options.outputPath != "" {
				return authority.WriteTokenFile(options.outputPath, token)
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), token)
			return err
		})
	}
	return command
}

func (o tokenCreateOptions) buildClaims() (claims auth.Claims, err error) {
	claims = auth.Claims{ID: auth.NewTokenID(), Name: o.name}
	switch claims.Scopes, err = auth.ParseScopes(o.scopeNames); {
	case err != nil:
		return claims, fmt.Errorf("--scope: %w", err)
	case len(claims.Scopes) == 0:
		return claims, errors.New("--scope is missing; use append, read, monitor or admin, or several with commas")
	case o.validity < 0:
		return claims, fmt.Errorf("--valid-for is %s; use a positive duration such as 720h", o.validity)
	case o.validity > 0:
		claims.ExpiresAt = time.Now().Add(o.validity)
	}
	return claims, member.ValidateName("--name", o.name)
}

// createToken returns a token only once the cluster lists it, so that every token in use can be found and revoked.
func (s tokenSession) createToken(ctx context.Context, claims auth.Claims, keyPath string) (string, error) {
	key, err := credentials.ReadTokenKey(cmp.Or(keyPath, filepath.Join(filepath.Dir(s.source.CAFile), credentials.TokenKeyFileName)))
	if err != nil {
		return "", fmt.Errorf("creating a token needs the signing key in the admin directory from `quorlog init`: %w", err)
	}
	claims.Cluster = s.ownClaims.Cluster
	token := auth.SignToken(claims, key)
	if claims, err = auth.ReadClaims(token); err != nil {
		return "", err
	}
	return token, s.PutRecord(ctx, tokenstore.Record{Claims: claims})
}

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the IDs, names and scopes of tokens", Args: cobra.NoArgs}
	connection := addConnectionFlags(command)
	isJSON := command.Flags().Bool("json", false, "print JSON instead of a table")
	command.RunE = func(*cobra.Command, []string) error {
		return runTokenSession(command.Context(), connection, func(ctx context.Context, session tokenSession) error {
			records, err := session.ListRecords(ctx)
			if err != nil {
				return err
			}
			slices.SortStableFunc(records, func(a, b tokenstore.Record) int { return cmp.Compare(a.Name, b.Name) })
			if *isJSON {
				return printJSON(command.OutOrStdout(), map[string][]tokenstore.Record{"tokens": records})
			}
			rows := [][]string{{"ID", "NAME", "SCOPES", "KEY", "EXPIRES", "REVOKED"}}
			for _, record := range records {
				rows = append(rows, formatTokenRow(record))
			}
			return printTable(command.OutOrStdout(), rows)
		})
	}
	return command
}

func formatTokenRow(record tokenstore.Record) []string {
	expiry, revoked := "never", "no"
	if !record.ExpiresAt.IsZero() {
		expiry = record.ExpiresAt.Format(time.RFC3339)
	}
	if record.IsRevoked {
		revoked = "yes"
	}
	var scopes []string
	for _, scope := range record.Scopes {
		scopes = append(scopes, string(scope))
	}
	return []string{record.ID.String(), record.Name, strings.Join(scopes, ","), record.KeyID, expiry, revoked}
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke ID|NAME",
		Short: "Revoke a token on every member, for ever",
		Long:  "Revoke a token for ever. Within seconds every member rejects it and closes its connections.",
		Args:  cobra.ExactArgs(1),
	}
	connection := addConnectionFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		return runTokenSession(command.Context(), connection, func(ctx context.Context, session tokenSession) error {
			record, err := session.findRecord(ctx, arguments[0])
			if err != nil {
				return err
			}
			if record.ID == session.ownClaims.ID {
				return errors.New("this command itself uses that token; create another admin token, and revoke this one with --token-file")
			}
			record.IsRevoked = true
			if err := session.PutRecord(ctx, record); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Revoked the token %s with ID %s.\n", escapeText(record.Name), record.ID)
			return nil
		})
	}
	return command
}

// findRecord prefers a token that is not revoked. It does not quote an unknown idOrName, which may be a token.
func (s tokenSession) findRecord(ctx context.Context, idOrName string) (tokenstore.Record, error) {
	records, err := s.ListRecords(ctx)
	records = slices.DeleteFunc(records, func(record tokenstore.Record) bool { return record.ID.String() != idOrName && record.Name != idOrName })
	unrevoked := slices.DeleteFunc(slices.Clone(records), func(record tokenstore.Record) bool { return record.IsRevoked })
	if len(records) == 0 || len(unrevoked) > 1 {
		return tokenstore.Record{}, cmp.Or(err, fmt.Errorf("%d tokens have that ID or name; use an ID from `quorlog token list`", len(records)))
	}
	return append(unrevoked, records...)[0], nil
}
