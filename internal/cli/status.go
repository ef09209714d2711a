package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show every voter's view of the cluster",
		Long:  "Show every voter's view of the cluster. It works without a quorum, and then exits 3.",
		Args:  rejectArguments,
	}
	connection := addConnectionFlags(command)
	isJSON := command.Flags().Bool("json", false, "print JSON instead of tables")
	command.RunE = connection.bindInspectionClient(func(_ *cobra.Command, cluster *client.Client, _ []string) error {
		report, err := connection.fetchInspectionReport(command.Context(), cluster)
		if err != nil {
			return err
		}
		if report.HasQuorum {
			report.Warnings = append(report.Warnings, fetchGatewayWarnings(command.Context(), cluster, report.members)...)
		}
		report.Warnings = append(report.Warnings, listReleaseWarnings(report.Voters)...)
		if *isJSON {
			err = printJSON(command.OutOrStdout(), report)
		} else {
			err = printReport(command.OutOrStdout(), report)
		}
		return cmp.Or(err, report.checkQuorum())
	})
	return command
}

func printReport(output io.Writer, report clusterReport) error {
	if report.HasQuorum {
		fmt.Fprintf(output, "%s leads term %d with a quorum. The end offset is %d.\nThe feature level is %d.\n\n",
			escapeText(*report.Leader), report.Term, report.EndOffset, report.FeatureLevel)
	} else if _, isMajoritySilent := report.countSilentVoters(); isMajoritySilent {
		fmt.Fprint(output, "No quorum is reachable from here. Most voters are down, or run and are cut off from this host.\n\n")
	} else if report.AwaitsCreation {
		fmt.Fprint(output, "No quorum. The voters await the creation of a cluster.\n\n")
	} else {
		fmt.Fprint(output, "No quorum.\n\n")
	}
	if report.StartOffset > 0 {
		fmt.Fprintf(output, "The log is trimmed, and starts at offset %d.\n\n", report.StartOffset)
	}
	voterRows := [][]string{{"VOTER", "ADDRESS", "STATE", "TERM", "LEADER", "END OFFSET", "QUORUM", "WAITING FOR", "CATCH-UP"}}
	for _, voter := range report.Voters {
		voterRows = append(voterRows, formatVoterRow(voter))
	}
	for _, learner := range report.Learners {
		voterRows = append(voterRows, []string{learner.Name, learner.Address, "learner", "", "", "", "", "", ""})
	}
	if err := printTable(output, voterRows); err != nil {
		return err
	}
	roleRows := [][]string{{}, {"ROLE", "ALIVE", "SUSPECT", "DEAD", "LEFT"}}
	for _, role := range service.Roles {
		row := []string{string(role)}
		for _, state := range service.LivenessStates {
			row = append(row, fmt.Sprint(report.MemberCounts[role][state]))
		}
		roleRows = append(roleRows, row)
	}
	if err := printTable(output, roleRows); err != nil {
		return err
	}
	printClusterAndArchive(output, report.Voters)
	if len(report.Cursors) > 0 {
		fmt.Fprintln(output)
		if err := printCursors(output, report.Cursors); err != nil {
			return err
		}
	}
	if len(report.Warnings) > 0 {
		fmt.Fprintln(output)
		printWarnings(output, report.Warnings...)
	}
	return nil
}

func formatVoterRow(voter voterReport) []string {
	if voter.Status == nil {
		return []string{voter.Name, voter.Address, "unreachable", "", "", "", "", "", ""}
	}
	leader, quorum := "", "no"
	if voter.Leader != nil {
		leader = *voter.Leader
	}
	if voter.HasQuorum {
		quorum = "yes"
	}
	return []string{voter.Name, voter.Address, string(voter.State), fmt.Sprint(voter.Term), leader,
		fmt.Sprint(voter.EndOffset), quorum, strings.Join(voter.WaitingFor, ","), formatCatchUp(voter.CatchUp)}
}

func formatCatchUp(progress *service.CatchUpProgress) string {
	if progress == nil {
		return ""
	}
	text := fmt.Sprintf("offset %d of %d, %s copied", progress.EndOffset, progress.TargetEndOffset, humanize.Bytes(uint64(progress.CopiedBytes)))
	if progress.BytesPerSecond > 0 {
		text += fmt.Sprintf(", %s/s, %s left", humanize.Bytes(uint64(progress.BytesPerSecond)), time.Duration(progress.RemainingSeconds)*time.Second)
	}
	return text
}

// printClusterAndArchive prints the cluster's identity, and the archive as the most current voter knows it.
func printClusterAndArchive(output io.Writer, voters []voterReport) {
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
	if _, isRestored := event.ClusterID(clusterID).GetRestoreOffset(); isRestored {
		fmt.Fprintf(output, "\nThe cluster ID is %s. Its log was restored or forked.\n", &clusterID)
	} else if clusterID.String() != "" {
		fmt.Fprintf(output, "\nThe cluster ID is %s.\n", &clusterID)
	}
	if newest != nil {
		fmt.Fprintf(output, "The archive %s ends at offset %d, %.0f s behind, and holds %s.\n",
			escapeText(newest.Location), newest.EndOffset, newest.LagSeconds, humanize.Bytes(uint64(newest.TotalBytes)))
	}
}
