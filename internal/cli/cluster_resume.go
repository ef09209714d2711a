package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
)

func newClusterResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resume --superseded-by ID",
		Short: "Make a superseded cluster accept appends again",
		Long: `Make a cluster accept appends again although another one has superseded it, as after a drill
with --supersede. Stop that other cluster first: its events are not in this one, and from now on
both give the same offsets to different events.`,
		Args: rejectArguments,
	}
	connection := addConnectionFlags(command)
	var successorID clusterIDFlag
	command.Flags().Var(&successorID, "superseded-by", "the other cluster, as the warning in the status names it")
	command.RunE = connection.bindVoterClient(func(_ *cobra.Command, cluster *client.Client, _ []string) error {
		if successorID == (clusterIDFlag{}) {
			return errors.New("cluster resume needs --superseded-by with the cluster ID that `quorlog status` names in its warning")
		}
		address, err := fetchLeaderAddress(command.Context(), cluster, connection.timeout)
		if err != nil {
			return err
		}
		order := service.ClusterCommand{Action: service.ActionResume, SupersededBy: successorID.String()}
		if err := cluster.SendClusterCommand(command.Context(), address, order); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Cluster %s no longer supersedes this one.\n", order.SupersededBy)
		return err
	})
	return command
}
