package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/storage/objectstore"
)

func newArchiveVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify --archive LOCATION",
		Short: "Read every byte of a cluster's archive, and name what is damaged or missing",
		Long: `Read and verify the log and the checkpoint of one cluster, while it runs or not. This writes nothing.
It exits 0 if the archive is complete, 1 if it is not, and 3 if it has no manifest to prove its end.`,
		Args: rejectArguments,
	}
	var config objectstore.Config
	var clusterID clusterIDFlag
	flags := command.Flags()
	addArchiveStoreFlags(flags, &config)
	flags.Var(&clusterID, "cluster-id", "the cluster to verify, if the archive holds several")
	minEndOffset := flags.Uint64("min-end-offset", 0, "fail if the archive ends before this `OFFSET`, as an outdated copy does")
	isJSON := flags.Bool("json", false, "print JSON")
	command.RunE = func(*cobra.Command, []string) error {
		reader, err := openArchiveReader(config)
		if err != nil {
			return err
		}
		result, err := reader.VerifyCluster(command.Context(), event.ClusterID(clusterID), newVerificationReporter(command.ErrOrStderr()))
		if err != nil {
			return err
		}
		if uint64(result.EndOffset) < *minEndOffset {
			result.Problems = append(result.Problems, fmt.Sprintf("the archive ends at offset %d, before --min-end-offset %d", result.EndOffset, *minEndOffset))
		}
		if *isJSON {
			err = printJSON(command.OutOrStdout(), result)
		} else {
			_, err = io.WriteString(command.OutOrStdout(), formatVerification(result))
		}
		return cmp.Or(err, checkVerification(result))
	}
	return command
}

// newVerificationReporter prints the first progress, and then at most one line in each restoreProgressInterval.
func newVerificationReporter(output io.Writer) func(archive.Verification) {
	var reportTime time.Time
	startTime := time.Now()
	return func(progress archive.Verification) {
		if time.Since(reportTime) < restoreProgressInterval {
			return
		}
		reportTime = time.Now()
		fraction := float64(progress.VerifiedOffset-progress.StartOffset+1) / float64(progress.EndOffset-progress.StartOffset+1)
		elapsed := time.Since(startTime).Seconds()
		fmt.Fprintf(output, "verified offset %d of %d (%.0f%%), %s/s, %s left, %s\n", progress.VerifiedOffset, progress.EndOffset, 100*fraction,
			humanize.Bytes(uint64(float64(progress.ByteCount)/elapsed)), time.Duration(min(elapsed/fraction-elapsed, 1e9))*time.Second,
			formatCount(len(progress.Problems), "problem"))
	}
}

func formatVerification(result archive.Verification) string {
	lines := []string{fmt.Sprintf("Read %s with %s of cluster %s, from offset %d to the end at %d.",
		formatCount(result.ObjectCount, "object"), humanize.Bytes(uint64(result.ByteCount)), result.ClusterID, result.StartOffset, result.EndOffset)}
	if result.CheckpointEndOffset > 0 {
		lines = append(lines, fmt.Sprintf("Its checkpoint ends at offset %d.", result.CheckpointEndOffset))
	}
	if result.CommitEndOffset > result.EndOffset {
		lines = append(lines, fmt.Sprintf("The log had reached offset %d when the manifest was written.", result.CommitEndOffset))
	}
	for _, problem := range result.Problems {
		lines = append(lines, "Problem: "+escapeLines(problem))
	}
	if checkVerification(result) == nil {
		lines = append(lines, "The archive is complete.")
	}
	return strings.Join(lines, "\n") + "\n"
}

func checkVerification(result archive.Verification) error {
	switch {
	case len(result.Problems) > 0:
		return fmt.Errorf("the archive has %s; put the objects back from a backup or an earlier version", formatCount(len(result.Problems), "problem"))
	case !result.HasManifest:
		return fmt.Errorf("%w: the objects are intact, and no manifest shows that none follows them", errUnproven)
	}
	return nil
}
