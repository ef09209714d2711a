package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/objectstore"
	"github.com/quorlog/quorlog/internal/service"
)

func addArchiveStoreFlags(flags *pflag.FlagSet, config *objectstore.Config) {
	flags.StringVar(&config.Location, "archive", "", "`LOCATION` of the voters' archive: a shared directory, or 's3://BUCKET/PREFIX?endpoint=URL&region=REGION'")
	flags.StringVar(&config.CredentialsFile, "archive-credentials", "", "AWS credentials `FILE` for an S3 archive (default $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY)")
}

func addArchiveFlags(flags *pflag.FlagSet, options *archive.Options) {
	addArchiveStoreFlags(flags, &options.Config)
	flags.Var((*byteSize)(&options.WindowBytes), "local-window", "how much of the newest log a voter keeps although it is archived (default 64GiB)")
	flags.DurationVar(&options.Interval, "archive-interval", 0, "longest wait of a committed event for its upload (default 1m)")
}

// clusterIDFlag is a flag value, which is zero until it is set.
type clusterIDFlag event.ClusterID

func (f *clusterIDFlag) Set(text string) error {
	id, err := event.ParseClusterID(text)
	*f = clusterIDFlag(id)
	return err
}

func (f *clusterIDFlag) String() string {
	if id := event.ClusterID(*f); !id.IsZero() {
		return id.String()
	}
	return ""
}

func (*clusterIDFlag) Type() string { return "ID" }

// checkOffsetArgument applies the service.HistoryGuard, so that a refusal names --cluster-id. With
// that flag, the client itself refuses any other cluster.
func checkOffsetArgument(command *cobra.Command, cluster *client.Client, offset event.Offset) error {
	if offset == 0 || command.Flag("cluster-id").Value.String() != "" {
		return nil
	}
	text, err := cluster.GetClusterID(command.Context())
	if err != nil {
		return err
	}
	actual, err := event.ParseClusterID(text)
	guard := service.HistoryGuard{GetClusterID: func() event.ClusterID { return actual }}
	return cmp.Or(err, guard.CheckPosition(offset, event.ClusterID{}, "--cluster-id"))
}

// printHistory prints the cluster's identity, and the archive as the most current voter knows it.
func printHistory(output io.Writer, voters []voterReport) {
	var clusterID clusterIDFlag
	var newest *service.ArchiveStatus
	for _, voter := range voters {
		if voter.Status == nil || !voter.HasQuorum || clusterID.Set(voter.ClusterID) != nil {
			continue
		}
		if voter.Archive != nil && (newest == nil || voter.Archive.ObjectCount > newest.ObjectCount) {
			newest = voter.Archive
		}
	}
	if restoreOffset, isRestored := event.ClusterID(clusterID).GetRestoreOffset(); isRestored {
		fmt.Fprintf(output, "\nThe cluster ID is %s. Its log was first restored at offset %d.\n", &clusterID, restoreOffset)
	} else if clusterID.String() != "" {
		fmt.Fprintf(output, "\nThe cluster ID is %s.\n", &clusterID)
	}
	if newest != nil {
		fmt.Fprintf(output, "The archive %s ends at offset %d, %.0f s behind, and holds %s.\n",
			escapeText(newest.Location), newest.EndOffset, newest.LagSeconds, humanize.Bytes(uint64(newest.TotalBytes)))
	}
}
