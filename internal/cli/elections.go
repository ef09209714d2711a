package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/server/voter/electionlog"
)

func newElectionsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "elections",
		Short: "Explain each election, and each one that was declined",
		Long: `Explain each election, each one that was declined, and each tolerated pause of the leader,
from the recent election logs in the reachable voters' memory. It works without a quorum.

GAP is the time from the last commit of the old term to the first of the new one.`,
		Args: rejectArguments,
	}
	connection := addConnectionFlags(command)
	isJSON := command.Flags().Bool("json", false, "print JSON instead of a table")
	command.RunE = connection.bindInspectionClient(func(_ *cobra.Command, cluster *client.Client, _ []string) error {
		report, err := cluster.ListElections(command.Context(), "")
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), report)
		}
		err = printElections(command.OutOrStdout(), report.Elections)
		for _, name := range report.UnreachableVoters {
			printWarnings(command.OutOrStdout(), name+" did not answer, so its events are missing")
		}
		return err
	})
	return command
}

func printElections(output io.Writer, episodes []service.Election) error {
	rows := [][]string{{"TIME (UTC)", "OUTCOME", "TERM", "LEADER", "GAP", "EXPLANATION"}}
	for _, episode := range episodes {
		term, leader, gap := episode.Term, episode.Leader, ""
		if episode.Winner != "" {
			term, leader = episode.NewTerm, episode.Winner
		}
		if episode.CommitGapMilliseconds > 0 {
			gap = fmt.Sprintf("%.0f ms", episode.CommitGapMilliseconds)
		}
		row := []string{episode.Time.UTC().Format("2006-01-02 15:04:05.000"), string(episode.Outcome), fmt.Sprint(term), leader, gap, ""}
		rows = append(rows, row)
		for index, line := range electionlog.ExplainEpisode(episode) {
			if index == 0 {
				row[len(row)-1] = line
			} else {
				rows = append(rows, []string{" ", " ", " ", " ", " ", line})
			}
		}
	}
	return printTable(output, rows)
}
