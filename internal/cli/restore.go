package cli

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/localcluster"
	"github.com/quorlog/quorlog/internal/objectstore"
	"github.com/quorlog/quorlog/internal/restore"
)

const restoreProgressInterval = 5 * time.Second

type restoreOptions struct {
	store         objectstore.Config
	dataDirectory string
	clusterID     clusterIDFlag
	devVoterCount int
	isJSON        bool
}

func newRestoreCommand() *cobra.Command {
	var options restoreOptions
	command := &cobra.Command{
		Use:   "restore --archive LOCATION --data-dir DIR",
		Short: "Build a new cluster's data from an archive",
		Long: `Verify a whole archive, and build a voter's data directory with its offsets, request IDs,
cursors and token revocations. Events that were not archived are lost.

Stop every member of the old cluster first. Restore on each voter's host, or once and copy
DIR to the others. Then start the voters with the same --archive, where the events stay.
They form a cluster with a new ID, which old members and readers cannot mistake for the old.`,
		Example: `  quorlog restore --archive /mnt/archive --data-dir /var/lib/quorlog
  quorlog restore --archive archive --data-dir restored --dev-voters 5`,
		Args: rejectArguments,
		RunE: options.run,
	}
	flags := command.Flags()
	addArchiveStoreFlags(flags, &options.store)
	flags.StringVar(&options.dataDirectory, "data-dir", "", "empty `DIR` to build")
	flags.Var(&options.clusterID, "cluster-id", "cluster to restore, if the archive holds several")
	flags.IntVar(&options.devVoterCount, "dev-voters", 0, "make DIR the --data-dir of a dev cluster with `N` voters")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON instead of text")
	return command
}

func (o *restoreOptions) run(command *cobra.Command, _ []string) error {
	store, err := objectstore.Open(o.store)
	switch {
	case err != nil:
		return err
	case o.dataDirectory == "":
		return errors.New("restore needs --data-dir with an empty directory")
	case !slices.Contains([]int{0, 1, 3, 5}, o.devVoterCount):
		return fmt.Errorf("--dev-voters is %d; use 1, 3 or 5", o.devVoterCount)
	}
	directories, nextStep := []string{o.dataDirectory}, "Give every voter such a directory, and start them all with the same --archive."
	if o.devVoterCount > 0 {
		directories = localcluster.ListVoterDirectories(o.dataDirectory, o.devVoterCount)
		nextStep = fmt.Sprintf("Start it with: quorlog dev --voters %d --data-dir %s --archive %s", o.devVoterCount, quoteForShell(o.dataDirectory), quoteForShell(o.store.Location))
	}
	reportTime := time.Now()
	result, err := restore.Run(command.Context(), restore.Config{
		Store: store, ClusterID: event.ClusterID(o.clusterID), DataDirectories: directories,
		ReportProgress: func(offset, endOffset event.Offset) {
			if time.Since(reportTime) >= restoreProgressInterval {
				reportTime = time.Now()
				fmt.Fprintf(command.ErrOrStderr(), "verified %d of %d events\n", offset, endOffset)
			}
		},
	})
	if err != nil {
		return err
	}
	if o.isJSON {
		return printJSON(command.OutOrStdout(), result)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), `Restored cluster %[1]s from %[2]s (%[3]s).
The archive ends at offset %[4]d, at %[5]s. Events from offset %[4]d on are lost, and new ones take their offsets.
%[6]s
`, result.SourceClusterID, formatCount(int(result.ObjectCount), "object"), humanize.Bytes(uint64(result.TotalBytes)), result.EndOffset, result.EndTime.Format(time.RFC3339), nextStep)
	return err
}
