package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/server/voter/restore"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

type restoreOptions struct {
	store             objectstore.Config
	sourceDirectories []string
	dataDirectory     string
	clusterID         clusterIDFlag
	preferred         []string
	endOffset         uint64
	devVoterCount     int
	isJSON            bool
}

func newRestoreCommand() *cobra.Command {
	var options restoreOptions
	command := &cobra.Command{
		Use:   "restore [--source DIR]... [--archive LOCATION] --data-dir DIR",
		Short: "Build a new cluster's data from surviving voters and an archive",
		Long: `Combine the surviving voters' data directories and the archive, modifying neither, and build a
voter's data directory with their offsets, request IDs, cursors and token revocations. Name every
copy that survives: an event that none of them has is lost.

Stop every member of the old cluster first. Restore once and copy DIR to each voter's host, or
restore on each from the same copies. Then start 1, 3 or 5 voters, with the same --archive if any.
They form a cluster with a new ID, which old members and readers cannot mistake for the old.`,
		Example: `  quorlog restore --source /mnt/v1 --source /mnt/v4 --archive /mnt/archive --data-dir /var/lib/quorlog
  quorlog restore --archive archive --data-dir restored --dev-voters 5`,
		Args: rejectArguments,
		RunE: options.run,
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.sourceDirectories, "source", nil, "data `DIR` of a surviving voter; repeatable")
	addArchiveStoreFlags(flags, &options.store)
	flags.StringVar(&options.dataDirectory, "data-dir", "", "empty `DIR` to build")
	flags.Var(&options.clusterID, "cluster-id", "cluster to restore, if the copies belong to several")
	flags.StringArrayVar(&options.preferred, "prefer", nil, "`COPY` to follow where the copies fork, as the error names it; repeatable")
	flags.Uint64Var(&options.endOffset, "end-offset", 0, "discard the events from `OFFSET` on (default none)")
	flags.IntVar(&options.devVoterCount, "dev-voters", 0, "make DIR the --data-dir of a dev cluster with `N` voters")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON instead of text")
	return command
}

func (o *restoreOptions) buildConfig(command *cobra.Command) (config restore.Config, err error) {
	config = restore.Config{
		SourceDirectories: o.sourceDirectories, ClusterID: event.ClusterID(o.clusterID), Preferred: o.preferred, DataDirectories: []string{o.dataDirectory},
	}
	if o.store != (objectstore.Config{}) {
		config.Store, err = objectstore.Open(o.store)
	}
	switch {
	case err != nil:
		return config, err
	case config.Store == nil && len(o.sourceDirectories) == 0:
		return config, errors.New("restore needs the voters' --archive, a --source with a surviving voter's data directory, or both")
	case o.dataDirectory == "":
		return config, errors.New("restore needs --data-dir with an empty directory")
	case !slices.Contains([]int{0, 1, 3, 5}, o.devVoterCount):
		return config, fmt.Errorf("--dev-voters is %d; use 1, 3 or 5", o.devVoterCount)
	}
	if o.devVoterCount > 0 {
		config.DataDirectories = localcluster.ListVoterDirectories(o.dataDirectory, o.devVoterCount)
	}
	if command.Flags().Changed("end-offset") {
		config.EndOffset = new(event.Offset(o.endOffset))
	}
	return config, nil
}

func (o *restoreOptions) run(command *cobra.Command, _ []string) error {
	config, err := o.buildConfig(command)
	if err != nil {
		return err
	}
	reportTime := time.Now()
	config.ReportProgress = func(offset, endOffset event.Offset) {
		if time.Since(reportTime) >= restoreProgressInterval {
			reportTime = time.Now()
			fmt.Fprintf(command.ErrOrStderr(), "verified %d of %d events\n", offset, endOffset)
		}
	}
	result, err := restore.Run(command.Context(), config)
	if err != nil {
		return err
	}
	if o.isJSON {
		return printJSON(command.OutOrStdout(), result)
	}
	_, err = fmt.Fprintln(command.OutOrStdout(), strings.Join(o.describeResult(result), "\n"))
	return err
}

func (o *restoreOptions) describeResult(result restore.Result) []string {
	origin, subject := formatCount(len(o.sourceDirectories)-len(result.SkippedSources), "source"), "log"
	objects := fmt.Sprintf("%s (%s)", formatCount(int(result.ObjectCount), "object"), humanize.Bytes(uint64(result.TotalBytes)))
	if len(o.sourceDirectories) == 0 {
		if origin = objects; len(result.DiscardedBranches) == 0 {
			subject = "archive"
		}
	} else if o.store.Location != "" {
		origin += " and " + objects
	}
	lines := []string{
		fmt.Sprintf("Restored cluster %s from %s.", result.SourceClusterID, origin),
		fmt.Sprintf("The %s ends at offset %d, at %s. Events from offset %[2]d on are lost, and new ones take their offsets.", subject, result.EndOffset, result.EndTime.Format(time.RFC3339)),
	}
	if result.ProvenEndOffset < result.EndOffset {
		lines = append(lines, fmt.Sprintf("Kept %s that may have been acknowledged, although no copy proves a commit. To discard them, restore again with --end-offset %d.",
			describeOffsets(result.ProvenEndOffset, result.EndOffset), result.ProvenEndOffset))
	}
	for _, branch := range result.DiscardedBranches {
		lines = append(lines, fmt.Sprintf("Discarded %s of %s.", describeOffsets(branch.StartOffset, branch.EndOffset), branch.Source))
	}
	if result.LaterRevocationCount > 0 {
		lines = append(lines, fmt.Sprintf("Kept %s from the discarded or damaged part of the log, or from another cluster.", formatCount(result.LaterRevocationCount, "token revocation")))
	}
	if len(result.DeniedObjects) > 0 {
		lines = append(lines, fmt.Sprintf("Access was denied to %s of other clusters or histories, such as %s. A token that was revoked only there is valid again: revoke it, or grant access and restore again.",
			formatCount(len(result.DeniedObjects), "object"), result.DeniedObjects[0]))
	}
	for _, directory := range result.SkippedSources {
		lines = append(lines, fmt.Sprintf("Skipped %s, which belongs to another cluster.", directory))
	}
	switch {
	case o.devVoterCount == 0 && result.ObjectCount == 0:
		return append(lines, "Give every voter such a directory, and start them all. It holds the whole log.")
	case o.devVoterCount == 0:
		return append(lines, "Give every voter such a directory, and start them all with the same --archive.")
	}
	command := fmt.Sprintf("quorlog dev --voters %d --data-dir %s", o.devVoterCount, quoteForShell(o.dataDirectory))
	if o.store.Location != "" {
		command += " --archive " + quoteForShell(o.store.Location)
	}
	return append(lines, "Start it with: "+command)
}

func describeOffsets(start, end event.Offset) string {
	return fmt.Sprintf("%s (offsets %d to %d)", formatCount(int(end-start), "event"), start, end-1)
}
