package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "List who changed tokens, settings, topics, cursors, voters and the log's start",
		Long:  "List the audit trail, oldest first. It needs a quorum, and a token with the audit or admin scope.",
		Args:  rejectArguments,
	}
	flags := command.Flags()
	flags.String("since", "", "omit the entries before `TIME`: "+timeFormats)
	after := flags.Uint64("after", 0, "omit the entries through the sequence number `N`")
	isJSON := flags.Bool("json", false, "print JSON instead of a table")
	command.RunE = addConnectionFlags(command).bindVoterClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
		since, err := parseTimeFlag(flags.Lookup("since"))
		if err != nil {
			return err
		}
		trail, err := readAuditTrail(command, cluster, client.AuditQuery{After: *after, Since: since})
		if err != nil {
			return err
		}
		if mayLackEntries(trail, *after, since) {
			printWarnings(command.ErrOrStderr(), fmt.Sprintf("%d entries up to %s have made room for newer ones, so the list may be incomplete before then",
				trail.RemovedCount, trail.RemovedThrough.Format(time.RFC3339)))
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), trail)
		}
		return printAuditEntries(command.OutOrStdout(), trail.Entries)
	})
	return command
}

// readAuditTrail joins all pages of query.
func readAuditTrail(command *cobra.Command, cluster *client.Client, query client.AuditQuery) (client.AuditPage, error) {
	entries := []client.AuditEntry{}
	for {
		page, err := cluster.ReadAuditPage(command.Context(), query)
		if entries = append(entries, page.Entries...); err != nil || !page.HasMore {
			page.Entries = entries
			return page, err
		}
		query.After = entries[len(entries)-1].Sequence
	}
}

// mayLackEntries is false if no entry from since on was removed, or if the sequence numbers continue after without a gap.
func mayLackEntries(trail client.AuditPage, after uint64, since time.Time) bool {
	count := len(trail.Entries)
	hasGap := count > 0 && trail.Entries[count-1].Sequence != after+uint64(count)
	return trail.RemovedCount > 0 && !trail.RemovedThrough.Before(since) && hasGap
}

func printAuditEntries(output io.Writer, entries []client.AuditEntry) error {
	rows := [][]string{{"SEQUENCE", "TIME (UTC)", "TOKEN", "TOKEN ID", "MEMBER", "ACTION", "TARGET", "DETAIL"}}
	for _, entry := range entries {
		rows = append(rows, []string{
			fmt.Sprint(entry.Sequence), entry.Time.Format(time.DateTime), entry.TokenName, entry.TokenID, entry.Member, string(entry.Action), entry.Target, entry.Detail,
		})
	}
	return printTable(output, rows)
}
