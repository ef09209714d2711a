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

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/state/tokenstore"
)

func newTokenCommand() *cobra.Command {
	return newCommandGroup("token", "Create, renew, list and revoke clients' tokens", newTokenCreateCommand(), newTokenRenewCommand(), newTokenListCommand(), newTokenRevokeCommand())
}

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the IDs, names, scopes and limits of tokens", Args: rejectArguments}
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
			rows := [][]string{{"ID", "NAME", "SCOPES", "KEY", "EXPIRES", "REVOKED", "LIMITS"}}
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
	return []string{record.ID.String(), record.Name, strings.Join(scopes, ","), record.KeyID, expiry, revoked, formatLimits(record.Claims)}
}

// formatLimits names each limit as its flag of `token create` does.
func formatLimits(limits auth.Claims) string {
	var fields []string
	for _, field := range [][2]string{{"topics", strings.Join(limits.Topics, ",")}, {"request-id-prefix", limits.RequestIDPrefix}, {"cursor-prefix", limits.CursorPrefix}} {
		if field[1] != "" {
			fields = append(fields, field[0]+"="+field[1])
		}
	}
	fields = append(fields, auth.FormatQuota(limits.Quota)...)
	if limits.RequiresRequestID {
		fields = append(fields, "require-request-id")
	}
	return cmp.Or(strings.Join(fields, " "), "none")
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke ID|NAME",
		Short: "Revoke a token permanently, on every member",
		Long: `Revoke a token permanently. The command takes about 5 s. Once it has returned, the token can
change nothing and read no newer event, also on a member that is cut off or paused.
It fails if the archive does not have the revocation within --timeout.`,
		Args: cobra.ExactArgs(1),
	}
	connection := addConnectionFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		var record tokenstore.Record
		var admin tokenstore.Admin
		err := runTokenSession(command.Context(), connection, func(ctx context.Context, session tokenSession) (err error) {
			if record, err = session.findRecord(ctx, arguments[0], selectUnrevoked); err != nil {
				return err
			}
			if record.ID == session.ownClaims.ID {
				return errors.New("this command itself uses that token; create another admin token, and revoke this one with --token-file")
			}
			record.IsRevoked, admin = true, session.Admin
			return session.PutRecord(ctx, record)
		})
		if err != nil {
			return err
		}
		// The upload usually ends during the delay.
		ctx, cancel := context.WithTimeout(command.Context(), auth.RevocationDelay+connection.timeout)
		defer cancel()
		effectTime := time.Now().Add(auth.RevocationDelay)
		archiveError := admin.WaitUntilArchived(ctx, record.ID)
		if !notify.Sleep(command.Context(), time.Until(effectTime)) {
			return fmt.Errorf("interrupted; the revocation has committed, and takes effect on every member within %.1f s", auth.RevocationDelay.Seconds())
		}
		if record.Name == "" {
			fmt.Fprintf(command.OutOrStdout(), "Revoked the ID %s. The cluster listed no token with it, so check it for typing errors.\n", record.ID)
		} else {
			fmt.Fprintf(command.OutOrStdout(), "Revoked the token %s with ID %s.\n", escapeText(record.Name), record.ID)
		}
		if errors.Is(archiveError, tokenstore.ErrArchiveUnchecked) {
			fmt.Fprintf(command.ErrOrStderr(), "Note: %v.\n", archiveError)
		} else if archiveError != nil {
			return fmt.Errorf("every member refuses the token, but a restore from the archive may not: %w; "+
				"see `quorlog status` for the archive's state, and repeat this command until it succeeds", archiveError)
		}
		return nil
	}
	return command
}
