package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
)

func newCursorsCommand() *cobra.Command {
	command := newCursorListCommand("cursors", "List the named cursors with their lag, or set, delete or prune them")
	command.AddCommand(
		newCursorListCommand("list", "List the named cursors with their lag"),
		newCursorCommand("set NAME OFFSET|TIME|end", "Create or move a cursor", cobra.ExactArgs(2), setCursor),
		newCursorCommand("set-owner NAME TOKEN-NAME", `Give a cursor or a Kafka group to a token name, or with "" to every token`, cobra.ExactArgs(2), setCursorOwner),
		newCursorCommand("delete NAME", "Delete a cursor", cobra.ExactArgs(1), deleteCursor),
		newCursorPruneCommand(),
	)
	return command
}

func newCursorListCommand(usage, summary string) *cobra.Command {
	var isJSON bool
	command := newCursorCommand(usage, summary, cobra.NoArgs,
		func(command *cobra.Command, cluster *client.Client, _ []string) error {
			switch cursors, err := cluster.ListCursors(command.Context(), ""); {
			case err != nil:
				return err
			case isJSON:
				return printJSON(command.OutOrStdout(), map[string]any{"cursors": cursors})
			default:
				return printCursors(command.OutOrStdout(), cursors)
			}
		})
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON instead of a table")
	return command
}

func newCursorCommand(usage, summary string, checkArguments cobra.PositionalArgs, action clientAction) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary}
	connection := addConnectionFlags(command)
	command.Flags().Var(&connection.clusterID, "cluster-id", "fail on any other cluster; a restored cluster needs it for an OFFSET above 0")
	command.Args, command.RunE = addUsageToError(checkArguments), connection.bindVoterClient(action)
	return command
}

func addUsageToError(checkArguments cobra.PositionalArgs) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if err := checkArguments(command, arguments); err != nil {
			return fmt.Errorf("%w; use `%s`", err, command.UseLine())
		}
		return nil
	}
}

func setCursor(command *cobra.Command, cluster *client.Client, arguments []string) error {
	name := arguments[0]
	nextOffset, err := resolvePosition(command, cluster, arguments[1])
	if err != nil {
		return err
	}
	if _, err := cluster.SaveCursor(command.Context(), name, nextOffset); err != nil {
		return err
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "cursor %q is at offset %d\n", name, nextOffset)
	return err
}

// deleteCursor reads the cursor first, so that a misspelled name is an error.
func deleteCursor(command *cobra.Command, cluster *client.Client, arguments []string) error {
	cursor, err := cluster.GetCursor(command.Context(), arguments[0])
	if err == nil {
		err = cluster.DeleteCursor(command.Context(), cursor.Name)
	}
	if err == nil {
		_, err = fmt.Fprintf(command.OutOrStdout(), "deleted cursor %q, which was at offset %d\n", cursor.Name, cursor.NextOffset)
	}
	return err
}

func printCursors(output io.Writer, cursors []client.CursorStatus) error {
	rows := [][]string{{"CURSOR", "NEXT OFFSET", "LAG"}}
	for _, cursor := range cursors {
		rows = append(rows, []string{cursor.Name, fmt.Sprint(cursor.NextOffset), fmt.Sprint(cursor.Lag)})
	}
	// A cluster without credentials has no owners.
	if slices.ContainsFunc(cursors, func(cursor client.CursorStatus) bool { return cursor.Owner != "" }) {
		rows[0] = append(rows[0], "OWNER")
		for index, cursor := range cursors {
			rows[index+1] = append(rows[index+1], cmp.Or(cursor.Owner, "-"))
		}
	}
	return printTable(output, rows)
}
