package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/server/voter/restore"
)

var errPlanOnly = errors.New("nothing was written")

// describeTime adds the age, which shows an outdated copy.
func describeTime(moment time.Time) string {
	if moment.IsZero() {
		return ""
	}
	return fmt.Sprintf("%s (%s)", moment.Format(time.RFC3339), humanize.Time(moment))
}

func describeLineage(cluster restore.ClusterSummary) string {
	verbs := map[archive.Purpose]string{"": "restored from", archive.PurposeSupersede: "supersedes", archive.PurposeRehearsal: "rehearsal of"}
	switch {
	case cluster.ParentID != "":
		return fmt.Sprintf("%s %s at offset %d", verbs[cluster.Purpose], cluster.ParentID, cluster.ForkOffset)
	case cluster.IsRestored:
		return "restored from an unknown cluster"
	}
	return "original"
}

func printPlan(output io.Writer, plan restore.Result) error {
	rows, lines := [][]string{{"CLUSTER", "END OFFSET", "END TIME", "LAST MANIFEST", "LINEAGE"}}, []string{}
	for _, cluster := range plan.Clusters {
		rows = append(rows, []string{
			cluster.ClusterID, fmt.Sprint(cluster.EndOffset), describeTime(cluster.EndTime), describeTime(cluster.ManifestTime), describeLineage(cluster),
		})
		if cluster.Error != "" {
			lines = append(lines, fmt.Sprintf("The archive does not show the end of cluster %s: %s", cluster.ClusterID, cluster.Error))
		}
	}
	if plan.SourceClusterID != "" {
		rows = append(rows, nil, []string{"SOURCE", "END OFFSET", "END TIME", "COMPLETENESS"})
		lines = append(lines, describePlannedLog(plan)...)
	}
	for _, source := range plan.Sources {
		rows = append(rows, []string{source.Name, fmt.Sprint(source.EndOffset), describeTime(source.EndTime), string(source.Completeness)})
	}
	if err := printTable(output, rows); err != nil {
		return err
	}
	_, err := fmt.Fprintln(output, escapeLines(strings.Join(append([]string{""}, lines...), "\n")))
	return err
}

func describePlannedLog(plan restore.Result) []string {
	lines := []string{fmt.Sprintf("The restored log of cluster %s would end at offset %d, at %s. No source can show whether the cluster had later events.",
		plan.SourceClusterID, plan.EndOffset, describeTime(plan.EndTime))}
	discarded := plan.DiscardedBranches
	if plan.EndTime.IsZero() && plan.AvailableEndOffset == 0 {
		lines[0], discarded = fmt.Sprintf("No source has the start of the log of cluster %s, so nothing can be restored. Add the voters' --archive, or another --source.",
			plan.SourceClusterID), nil
	}
	if plan.ProvenEndOffset < plan.AvailableEndOffset {
		lines = append(lines, fmt.Sprintf("The last proven commit ends at offset %d. The later %s may have been acknowledged, or another leader may have "+
			"given those offsets to other events.", plan.ProvenEndOffset, describeOffsets(plan.ProvenEndOffset, plan.AvailableEndOffset)))
	}
	if plan.UnreadEndOffset > 0 {
		lines = append(lines, fmt.Sprintf("A checkpoint covers the archived events before offset %d, so they were not read. `quorlog archive verify` checks them.",
			plan.UnreadEndOffset))
	}
	for _, source := range plan.Sources {
		if source.Completeness == restore.Damaged {
			lines = append(lines, fmt.Sprintf("Damage in %s: %s.", source.Name, source.Reason))
		}
	}
	for _, branch := range discarded {
		lines = append(lines, fmt.Sprintf("It would discard %s of %s.", describeOffsets(branch.StartOffset, branch.EndOffset), branch.Source))
	}
	for _, directory := range plan.SkippedSources {
		lines = append(lines, fmt.Sprintf("It would skip %s, which belongs to another cluster.", directory))
	}
	if len(plan.Losses) > 0 {
		lines = append(lines, "", "Known or possible losses. Put the missing data back, or add a copy with --source or --archive, if you can:")
	}
	for _, loss := range plan.Losses {
		lines = append(lines, "  "+loss)
	}
	return lines
}

// newPlanError names the flags that config lacks.
func newPlanError(config restore.Config, plan restore.Result) error {
	if plan.SourceClusterID == "" {
		return fmt.Errorf("%w; choose one of the clusters with --cluster-id, and repeat the command to see its plan", errPlanOnly)
	}
	var flags, notes []string
	if config.ClusterID.IsZero() {
		flags = append(flags, "--cluster-id "+plan.SourceClusterID)
	}
	if config.EndOffset == nil {
		flags = append(flags, fmt.Sprint("--end-offset ", plan.EndOffset))
	}
	if len(plan.Losses) > 0 && !config.AcceptsLoss {
		flags = append(flags, "--accept-loss")
	}
	if len(config.DataDirectories) == 0 {
		flags = append(flags, "--data-dir DIR")
	}
	if config.Store != nil && config.Purpose == "" {
		flags = append(flags, "--supersede|--rehearsal")
		notes = append(notes, "Choose --supersede to replace the old cluster, which then refuses appends, or --rehearsal to leave it alone.")
	}
	if config.EndOffset == nil && plan.ProvenEndOffset < plan.EndOffset {
		notes = append(notes, fmt.Sprintf("To discard the events without proof of a commit, use --end-offset %d instead.", plan.ProvenEndOffset))
	}
	return fmt.Errorf("%w. To restore, repeat the command with:\n  %s", errPlanOnly, strings.Join(append([]string{strings.Join(flags, " ")}, notes...), "\n"))
}
