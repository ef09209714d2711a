package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
)

func newTransferLeaderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "transfer-leader",
		Short: "Move leadership to another voter",
		Long:  "Move leadership to another voter. No append fails. Appends wait for tens of milliseconds,\nor for 500 ms if the successor stops answering.",
		Args:  rejectArguments,
	}
	connection := addConnectionFlags(command)
	successor := command.Flags().String("to", "", "`NAME` of the next leader (default the voter with the most complete log)")
	command.RunE = connection.bindVoterClient(func(_ *cobra.Command, cluster *client.Client, _ []string) error {
		address, err := fetchLeaderAddress(command.Context(), cluster, connection.timeout)
		if err != nil {
			return err
		}
		leader, err := cluster.TransferLeadership(command.Context(), address, *successor)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "%s is the leader.\n", escapeText(leader))
		}
		return err
	})
	return command
}
