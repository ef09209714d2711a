package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/security/authority"
	"github.com/quorlog/quorlog/internal/security/credentials"
	"github.com/quorlog/quorlog/internal/state/tokenstore"
)

// issueOptions are the flags of the commands that sign a token.
type issueOptions struct {
	connection          *connectionFlags
	keyPath, outputPath string
	validity            time.Duration
}

func addIssueFlags(command *cobra.Command, defaultValidity string) *issueOptions {
	options, flags := &issueOptions{connection: addConnectionFlags(command)}, command.Flags()
	flags.DurationVar(&options.validity, "valid-for", 0, "lifetime of the token (default "+defaultValidity+")")
	flags.StringVar(&options.outputPath, "output", "", "write the token to `FILE` with mode 0600 instead of printing it")
	flags.StringVar(&options.keyPath, "token-key", "", "`FILE` with the signing key (default "+credentials.TokenKeyFileName+" beside the CA file)")
	return options
}

// issueToken gives the result of buildClaims a new ID and the expiry of --valid-for, and outputs its token.
func (o *issueOptions) issueToken(command *cobra.Command, buildClaims func(ctx context.Context, session tokenSession) (auth.Claims, error)) error {
	if o.validity < 0 {
		return fmt.Errorf("--valid-for is %s; use a positive duration such as 720h", o.validity)
	}
	return runTokenSession(command.Context(), o.connection, func(ctx context.Context, session tokenSession) error {
		key, err := session.readSigningKey(o.keyPath)
		if err != nil {
			return err
		}
		claims, err := buildClaims(ctx, session)
		if err != nil {
			return err
		}
		if claims.ID = auth.NewTokenID(); o.validity > 0 {
			claims.ExpiresAt = time.Now().Add(o.validity)
		}
		token, err := session.createToken(ctx, claims, key)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.ErrOrStderr(), "Created the token %s with ID %s.\n", claims.Name, claims.ID)
		if o.outputPath != "" {
			return authority.WriteTokenFile(o.outputPath, token)
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), token)
		return err
	})
}

func newTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create --name NAME --scope append|read|monitor|admin",
		Short: "Create a token and print it",
		Long:  "Create a token and print it. The cluster stores only its ID, name, scopes and limits, so it cannot be shown again.",
		Example: `  quorlog token create --name depot-7 --scope append --topics parcel-scans --request-id-prefix depot-7/ --output depot-7.token
  quorlog token create --name billing --scope read --topics payments --cursor-prefix billing --output billing.token`,
		Args: rejectArguments,
	}
	var claims auth.Claims
	options, flags := addIssueFlags(command, "until it is revoked"), command.Flags()
	flags.StringVar(&claims.Name, "name", "", "`NAME` of the token's user, which its events record and which owns its cursors")
	scopeNames := flags.StringSlice("scope", nil, "`SCOPE,...` of the token: append, read, monitor or admin")
	flags.StringSliceVar(&claims.Topics, "topics", nil, "permit appends, reads and lookups only in `TOPIC,...` (default all)")
	flags.StringVar(&claims.RequestIDPrefix, "request-id-prefix", "", "permit only request IDs that start with `PREFIX`")
	flags.StringVar(&claims.CursorPrefix, "cursor-prefix", "", "permit only cursors and Kafka groups whose names start with `PREFIX`")
	flags.BoolVar(&claims.RequiresRequestID, "require-request-id", false, "refuse Kafka records without the header quorlog-request-id")
	flags.Uint64Var(&claims.MaxRate, "max-rate", 0, "permit `N` events a second, for all members and all tokens with this name and quota together (default unlimited)")
	maxBytesRate := flags.String("max-bytes-rate", "", "the same for `SIZE` of events a second, such as 500KB or 2MiB")
	command.RunE = func(*cobra.Command, []string) (err error) {
		if flags.Changed("max-bytes-rate") {
			if claims.MaxBytesRate, err = humanize.ParseBytes(*maxBytesRate); err != nil {
				return fmt.Errorf("--max-bytes-rate is %.100q; use a size such as 500KB or 2MiB", *maxBytesRate)
			}
		}
		if claims.Scopes, err = auth.ParseScopes(*scopeNames); err != nil {
			return fmt.Errorf("--scope: %w", err)
		}
		slices.Sort(claims.Topics)
		claims.Topics = slices.Compact(claims.Topics)
		if err := validateClaims(claims, flags); err != nil {
			return err
		}
		return options.issueToken(command, func(context.Context, tokenSession) (auth.Claims, error) { return claims, nil })
	}
	return command
}

// validateClaims refuses an empty limit. An unset shell variable would otherwise create a token without it.
func validateClaims(claims auth.Claims, flags *pflag.FlagSet) error {
	switch {
	case len(claims.Scopes) == 0:
		return errors.New("--scope is missing; use append, read, monitor or admin, or several with commas")
	case (claims.IsLimited() || claims.HasQuota()) && slices.Contains(claims.Scopes, auth.ScopeAdmin):
		return errors.New("--scope admin permits everything, so it takes no --topics, --request-id-prefix, --require-request-id, --cursor-prefix, --max-rate or --max-bytes-rate")
	case flags.Changed("max-rate") && claims.MaxRate == 0, flags.Changed("max-bytes-rate") && claims.MaxBytesRate == 0, max(claims.MaxRate, claims.MaxBytesRate) > event.MaxQuota:
		return fmt.Errorf("--max-rate and --max-bytes-rate take 1 to %d; omit the flag to permit any rate", uint64(event.MaxQuota))
	case claims.HasQuota() && !slices.Contains(claims.Scopes, auth.ScopeAppend):
		return errors.New("--max-rate and --max-bytes-rate limit only appends; add --scope append, or omit them")
	case flags.Changed("topics") && len(claims.Topics) == 0:
		return errors.New("--topics is empty; name a topic, or omit the flag to permit all")
	case slices.Contains(claims.Topics, event.WholeLogTopic):
		return fmt.Errorf("--topics has %q, which is the whole log; omit the flag to permit all topics", event.WholeLogTopic)
	}
	failures := []error{auth.ValidateName("--name", claims.Name)}
	for _, topic := range claims.Topics {
		failures = append(failures, event.ValidateTopic(topic))
	}
	for _, name := range []string{"request-id-prefix", "cursor-prefix"} {
		if flag := flags.Lookup(name); flag.Changed || flag.Value.String() != "" {
			failures = append(failures, event.ValidateRequestID("--"+name, flag.Value.String()))
		}
	}
	return errors.Join(failures...)
}

func newTokenRenewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "renew ID|NAME",
		Short: "Create a token with the name, scopes and limits of another",
		Long:  "Create a token with the name, scopes and limits of another, and sign it with the current key. The other token stays valid.\nNAME selects the newest token of that name.",
		Args:  cobra.ExactArgs(1),
	}
	options := addIssueFlags(command, "until the other token expires")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		return options.issueToken(command, func(ctx context.Context, session tokenSession) (auth.Claims, error) {
			var matches []tokenstore.Record
			record, err := session.findRecord(ctx, arguments[0], func(records []tokenstore.Record) (tokenstore.Record, bool) {
				matches = records
				return selectNewest(records)
			})
			switch {
			case err != nil:
			case record.Name == "" && !record.IsRevoked:
				err = fmt.Errorf("no token has the ID %s; use an ID from `quorlog token list`", record.ID)
			case record.IsRevoked:
				// A script that renews every listed token must not undo a revocation.
				err = fmt.Errorf("the token with ID %s is revoked; use `quorlog token create`, or renew another ID from `quorlog token list`", record.ID)
			case record.HasExpired(time.Now()) && options.validity == 0:
				err = fmt.Errorf("the token with ID %s has expired; pass --valid-for", record.ID)
			case options.validity == 0 && isOutlived(record, matches):
				err = fmt.Errorf("the tokens named %s expire at different times, and the newest, at %s, before another; "+
					"pass --valid-for, or use an ID from `quorlog token list`", record.Name, record.ExpiresAt.Format(time.RFC3339))
			}
			return record.Claims, err
		})
	}
	return command
}

// isOutlived reports whether an unrevoked token in others expires after record. A client that has it would lose access early with the expiry of record.
func isOutlived(record tokenstore.Record, others []tokenstore.Record) bool {
	return !record.ExpiresAt.IsZero() && slices.ContainsFunc(others, func(other tokenstore.Record) bool {
		return !other.IsRevoked && !other.HasExpired(record.ExpiresAt)
	})
}
