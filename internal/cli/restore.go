package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/security/credentials"
	"github.com/quorlog/quorlog/internal/server/voter/restore"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

// voterProbeTimeout is how long --supersede waits for an answer from an old voter's address.
const voterProbeTimeout = 3 * time.Second

type restoreOptions struct {
	store             objectstore.Config
	sourceDirectories []string
	dataDirectory     string
	clusterID         clusterIDFlag
	preferred         []string
	endOffset         uint64
	minEndOffset      uint64
	acceptsLoss       bool
	attestsStopped    bool
	purpose           purposeFlags
	adminCredentials  string
	devVoterCount     int
	isJSON            bool
}

func newRestoreCommand() *cobra.Command {
	var options restoreOptions
	command := &cobra.Command{
		Use:   "restore [--source DIR]... [--archive LOCATION] [--cluster-id ID --end-offset N --data-dir DIR]",
		Short: "Build a new cluster's data from an archive and surviving directories",
		Long: `Combine the archive and the directories of surviving voters and followers, modifying none, and
build a voter's data directory with their offsets, request IDs, cursors and token revocations. Name
every copy that survives: an event that none of them has is lost.

Without --cluster-id and --end-offset, it verifies the copies, prints a plan, writes nothing and
exits 2. The plan says where the log ends, and which flags restore it.

Restore once and copy DIR to each voter's host, or restore on each with the same copies and flags.
Then start 1, 3 or 5 voters, with the same --archive if any, and run "quorlog cluster create".
The cluster gets a new ID, which old members and readers cannot mistake for the old.`,
		Example: `  quorlog restore --source /mnt/v1 --source /mnt/follower --archive /mnt/archive
  quorlog restore --archive /mnt/archive --cluster-id ID --end-offset 50920 --supersede --data-dir /var/lib/quorlog`,
		Args: rejectArguments,
		RunE: options.run,
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.sourceDirectories, "source", nil, "data `DIR` of a surviving voter or follower, or a backup; repeatable")
	addArchiveStoreFlags(flags, &options.store)
	flags.StringVar(&options.dataDirectory, "data-dir", "", "empty `DIR` to build")
	flags.Var(&options.clusterID, "cluster-id", "cluster to restore, as the plan names it")
	flags.StringArrayVar(&options.preferred, "prefer", nil, "`COPY` to follow where the copies fork, as the error names it; repeatable")
	flags.Uint64Var(&options.endOffset, "end-offset", 0, "`OFFSET` at which the restored log ends, as the plan names it")
	flags.Uint64Var(&options.minEndOffset, "min-end-offset", 0, "fail if the log would end below `OFFSET`, such as the last one that monitoring saw")
	flags.BoolVar(&options.acceptsLoss, "accept-loss", false, "restore although the plan lists known or possible losses")
	options.purpose.addFlags(flags)
	flags.BoolVar(&options.attestsStopped, "attest-stopped", false, "state that the old cluster is stopped, where --supersede cannot check that")
	flags.StringVar(&options.adminCredentials, "admin-credentials", "", "`DIR` with ca.pem and token, with which --supersede asks the old addresses for their cluster")
	flags.IntVar(&options.devVoterCount, "dev-voters", 0, "make DIR the --data-dir of a dev cluster with `N` voters")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON instead of text")
	return command
}

func (o *restoreOptions) buildConfig(command *cobra.Command) (config restore.Config, err error) {
	config = restore.Config{
		SourceDirectories: o.sourceDirectories, ClusterID: event.ClusterID(o.clusterID), Preferred: o.preferred,
		MinEndOffset: event.Offset(o.minEndOffset), AcceptsLoss: o.acceptsLoss, AttestsStopped: o.attestsStopped, ProbeVoter: o.probeVoter,
	}
	if config.Purpose, err = o.purpose.getPurpose(); err != nil {
		return config, err
	}
	if o.store != (objectstore.Config{}) {
		o.store.RetriesThrottling = true
		config.Store, err = objectstore.Open(o.store)
	}
	switch {
	case err != nil:
		return config, err
	case config.Store == nil && len(o.sourceDirectories) == 0:
		return config, errors.New("restore needs the voters' --archive, a --source with a surviving member's data directory, or both")
	case !slices.Contains([]int{0, 1, 3, 5}, o.devVoterCount):
		return config, fmt.Errorf("--dev-voters is %d; use 1, 3 or 5", o.devVoterCount)
	}
	if o.dataDirectory != "" && o.devVoterCount > 0 {
		config.DataDirectories = localcluster.ListVoterDirectories(o.dataDirectory, o.devVoterCount)
	} else if o.dataDirectory != "" {
		config.DataDirectories = []string{o.dataDirectory}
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
	switch {
	case o.isJSON:
		err = printJSON(command.OutOrStdout(), result)
	case result.IsRestored:
		_, err = fmt.Fprintln(command.OutOrStdout(), escapeLines(strings.Join(o.describeResult(result), "\n")))
	default:
		err = printPlan(command.OutOrStdout(), result)
	}
	if err != nil || result.IsRestored {
		return err
	}
	return newPlanError(config, result)
}

// probeVoter implements restore.Config.ProbeVoter.
func (o *restoreOptions) probeVoter(ctx context.Context, address string) (string, error) {
	cluster, err := client.New(client.Config{Servers: []string{address}, Timeout: voterProbeTimeout, Credentials: credentials.NewDirectorySource(o.adminCredentials)})
	if err != nil {
		return "", err
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(ctx, voterProbeTimeout)
	defer cancel()
	status, err := cluster.GetStatus(ctx, address)
	if errors.Is(err, client.ErrUnauthenticated) {
		return "", fmt.Errorf("a member answers at %s, and states its cluster only with valid --admin-credentials; stop it, or pass that flag", address)
	}
	return status.ClusterID, nil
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
		fmt.Sprintf("The %s ends at offset %d, at %s. New events take the offsets from %[2]d on, even if the old cluster had used them.", subject, result.EndOffset, result.EndTime.Format(time.RFC3339)),
	}
	if result.ProvenEndOffset < result.EndOffset {
		lines = append(lines, fmt.Sprintf("Kept %s that may have been acknowledged, although no copy proves a commit.", describeOffsets(result.ProvenEndOffset, result.EndOffset)),
			fmt.Sprintf("The old cluster may have other events from offset %d on, so a copy of its lost events must start there.", result.ProvenEndOffset))
	}
	for _, branch := range result.DiscardedBranches {
		lines = append(lines, fmt.Sprintf("Discarded %s of %s.", describeOffsets(branch.StartOffset, branch.EndOffset), branch.Source))
	}
	for _, loss := range result.Losses {
		lines = append(lines, "Accepted: "+loss)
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
		return append(lines, "Give every voter such a directory, start them all, and run `quorlog cluster create`. It holds the whole log.")
	case o.devVoterCount == 0:
		return append(lines, "Give every voter such a directory, start them all with the same --archive, and run `quorlog cluster create`.")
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
