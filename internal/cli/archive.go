package cli

import (
	"github.com/spf13/pflag"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/objectstore"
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
