package cli

import (
	"github.com/spf13/pflag"

	"github.com/quorlog/quorlog/internal/archive"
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
	flags.StringVar(&options.AbandonedClusters, "abandon-clusters", "", "`ID,...` of earlier clusters of these voters in the archive, which an empty log may replace")
}
