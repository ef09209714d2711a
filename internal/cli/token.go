package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/auth"
	"github.com/quorlog/quorlog/internal/authority"
	"github.com/quorlog/quorlog/internal/credentials"
	"github.com/quorlog/quorlog/internal/member"
	"github.com/quorlog/quorlog/internal/notify"
	"github.com/quorlog/quorlog/internal/tokenstore"
)

func newTokenCommand() *cobra.Command {
	return newCommandGroup("token", "Create, list and revoke clients' tokens", newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand())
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
		Args:    rejectArguments,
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

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the IDs, names and scopes of tokens", Args: rejectArguments}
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
		Short: "Revoke a token permanently, on every member",
		Long: `Revoke a token permanently. The command takes about 5 s. Once it has returned, the token can
change nothing and read no newer event, also on a member that is cut off or paused.`,
		Args: cobra.ExactArgs(1),
	}
	connection := addConnectionFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		var record tokenstore.Record
		err := runTokenSession(command.Context(), connection, func(ctx context.Context, session tokenSession) (err error) {
			if record, err = session.findRecord(ctx, arguments[0]); err != nil {
				return err
			}
			if record.ID == session.ownClaims.ID {
				return errors.New("this command itself uses that token; create another admin token, and revoke this one with --token-file")
			}
			record.IsRevoked = true
			return session.PutRecord(ctx, record)
		})
		if err != nil {
			return err
		}
		if !notify.Sleep(command.Context(), auth.RevocationDelay) {
			return fmt.Errorf("interrupted; the revocation has committed, and takes effect on every member within %.1f s", auth.RevocationDelay.Seconds())
		}
		if record.Name == "" {
			fmt.Fprintf(command.OutOrStdout(), "Revoked the ID %s. The cluster listed no token with it, so check it for typing errors.\n", record.ID)
		} else {
			fmt.Fprintf(command.OutOrStdout(), "Revoked the token %s with ID %s.\n", escapeText(record.Name), record.ID)
		}
		return nil
	}
	return command
}
