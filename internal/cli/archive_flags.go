package cli

import (
	"github.com/spf13/pflag"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

func addArchiveStoreFlags(flags *pflag.FlagSet, config *objectstore.Config) {
	flags.StringVar(&config.Location, "archive", "", "`LOCATION` of the voters' archive: a shared directory, or 's3://BUCKET/PREFIX?endpoint=URL&region=REGION'")
	flags.StringVar(&config.CredentialsFile, "archive-credentials", "", "AWS credentials `FILE` for an S3 archive (default $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY)")
}

func addArchiveFlags(flags *pflag.FlagSet, options *archive.Options) {
	addArchiveStoreFlags(flags, &options.Config)
	flags.Var((*byteSize)(&options.WindowBytes), "local-window", "how much of the newest log a voter keeps although it is archived (default 64GiB)")
	flags.DurationVar(&options.Interval, "archive-interval", 0, "longest wait of a committed event for its upload (default 1m)")
	flags.Uint64Var(&options.CheckpointEventCount, "archive-checkpoint-events", 0,
		"archived events, or kilobytes of them, between checkpoints of the request ID index and the replicated state (default 1000000)")
	// An age lets a store move older objects to a cheaper tier. It is not the default, because the loss of such an object
	// then shows only when a reader needs it; set it if the store tiers by access. See journal/decisions/archive-costs.md.
	flags.Var(&options.ScrubAge, "archive-scrub", "background checks of archived objects: all, off, or only up to an age such as 168h")
	flags.Var(windowSize{(*byteSize)(&options.ScrubBytesPerSecond)}, "archive-scrub-rate", "bytes a second at which those checks verify whole objects (default 128KiB)")
}
