package cli

import (
	"fmt"
	"slices"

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
		report, err := fetchReport(command.Context(), cluster, connection.timeout)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(report.Voters, func(voter voterReport) bool { return report.HasQuorum && voter.Name == *report.Leader })
		if index < 0 {
			return errNoQuorum
		}
		leader, err := cluster.TransferLeadership(command.Context(), report.Voters[index].Address, *successor)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "%s is the leader.\n", escapeText(leader))
		}
		return err
	})
	return command
}
