package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
)

func newWritersCommand() *cobra.Command {
	command := newWriterListCommand("writers", "List the fenced writers with their epochs, or start or delete one")
	command.AddCommand(
		newWriterListCommand("list", "List the fenced writers with their epochs"),
		newWriterCommand("start NAME", "Refuse the writer's earlier epochs, and print NAME:EPOCH for `append --fence`", cobra.ExactArgs(1), startWriter),
		newWriterCommand("delete NAME", "Refuse all epochs of the writer, and free its name", cobra.ExactArgs(1), deleteWriter),
	)
	return command
}

func newWriterCommand(usage, summary string, checkArguments cobra.PositionalArgs, action clientAction) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: addUsageToError(checkArguments)}
	command.RunE = addConnectionFlags(command).bindVoterClient(action)
	return command
}

func newWriterListCommand(usage, summary string) *cobra.Command {
	var isJSON bool
	command := newWriterCommand(usage, summary, cobra.NoArgs, func(command *cobra.Command, cluster *client.Client, _ []string) error {
		writers, err := cluster.ListWriters(command.Context())
		if err != nil {
			return err
		} else if isJSON {
			return printJSON(command.OutOrStdout(), map[string]any{"writers": writers})
		}
		rows := [][]string{{"WRITER", "EPOCH", "OWNER"}}
		for _, writer := range writers {
			rows = append(rows, []string{writer.Name, fmt.Sprint(writer.Epoch), cmp.Or(writer.Owner, "-")})
		}
		return printTable(command.OutOrStdout(), rows)
	})
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON instead of a table")
	return command
}

func startWriter(command *cobra.Command, cluster *client.Client, arguments []string) error {
	fence, err := cluster.StartWriter(command.Context(), arguments[0])
	if err == nil {
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s:%d\n", fence.Name, fence.Epoch)
	}
	return err
}

func deleteWriter(command *cobra.Command, cluster *client.Client, arguments []string) error {
	err := cluster.DeleteWriter(command.Context(), arguments[0])
	if err == nil {
		_, err = fmt.Fprintf(command.OutOrStdout(), "writer %q no longer exists\n", arguments[0])
	}
	return err
}
