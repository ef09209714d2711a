package main

import (
	"fmt"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/internal/testing/chaos"
)

func newListCommand() *cobra.Command {
	var footprint chaos.Footprint
	command := &cobra.Command{
		Use: "list", Short: "List the scenarios", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return printScenarios(command, footprint) },
	}
	command.Flags().StringVar((*string)(&footprint), "footprint", "", "list only the scenarios that need this much of the machine: small, large or exclusive")
	return command
}

// printScenarios prints all scenarios if footprint is empty.
func printScenarios(command *cobra.Command, footprint chaos.Footprint) error {
	if footprint != "" && !slices.Contains(chaos.Footprints, footprint) {
		return fmt.Errorf("--footprint is %q; use one of %q", footprint, chaos.Footprints)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	for _, scenario := range chaos.ListScenarios() {
		if footprint == "" || scenario.GetFootprint() == footprint {
			fmt.Fprintf(table, "%s\t%s\n", scenario.Name, scenario.Description)
		}
	}
	return table.Flush()
}
