package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/service"
)

func newTransferLeaderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "transfer-leader",
		Short: "Move leadership to another voter",
		Long:  "Move leadership to another voter. No append fails. Appends wait for tens of milliseconds,\nor for 500 ms if the successor stops answering.",
		Args:  cobra.NoArgs,
	}
	connection := addConnectionFlags(command)
	successor := command.Flags().String("to", "", "`NAME` of the next leader (default the voter with the most complete log)")
	command.RunE = func(*cobra.Command, []string) error {
		cluster, err := connection.newClient(service.RoleVoter)
		if err != nil {
			return err
		}
		defer cluster.Close()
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
	}
	return command
}
