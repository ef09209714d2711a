package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

func newArchiveCommand() *cobra.Command {
	return newCommandGroup("archive", "Work on an archive directly, without a running cluster", newArchiveVerifyCommand(), newArchiveReleaseCommand())
}

func openArchiveReader(config objectstore.Config) (*archive.Reader, error) {
	if config.Location == "" {
		return nil, errors.New("this command needs --archive, as the voters have it")
	}
	return archive.OpenCommandReader(config)
}

func newArchiveReleaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "release ID --archive LOCATION",
		Short: "Let trims delete the objects that a finished rehearsal needed",
		Long: `A rehearsal reads its parent's objects, so no trim of the parent deletes them. Once the rehearsal
has stopped for good, release it. That deletes nothing by itself, and ends if the cluster runs again.`,
		Args: addUsageToError(cobra.ExactArgs(1)),
	}
	var config objectstore.Config
	addArchiveStoreFlags(command.Flags(), &config)
	isForced := command.Flags().Bool("force", false, "release a cluster that is no rehearsal, such as one of v0.3.0 that was restored")
	attestsStopped := command.Flags().Bool("attest-stopped", false, "state that the voters are stopped, which the archive does not show for a cluster of v0.3.0 or earlier")
	historyName := command.Flags().String("history", "", "release only the log `NAME` that an unforked copy has uploaded under this ID, as the status names it")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		clusterID, err := event.ParseClusterID(arguments[0])
		if err != nil {
			return err
		}
		reader, err := openArchiveReader(config)
		if err != nil {
			return err
		}
		released := "Cluster " + clusterID.String()
		if command.Flags().Changed("history") {
			released, err = "History "+*historyName, reader.ReleaseHistory(command.Context(), clusterID, *historyName)
		} else {
			err = reader.ReleaseCluster(command.Context(), clusterID, *isForced, *attestsStopped)
		}
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s no longer keeps objects from being deleted.\n", released)
		}
		return err
	}
	return command
}
