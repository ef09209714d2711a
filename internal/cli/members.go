package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
)

func newMembersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "members",
		Short: "List the members with their state, phi, accusers and impairments",
		Long: `List the members as the first reachable server sees them. It works without a quorum.

PHI is the failure detector's suspicion level, for the members that this server observes.
IMPAIRMENTS has the evidence that a live member is late, lossy, starved, slow or without UDP.`,
		Args: rejectArguments,
	}
	connection := addConnectionFlags(command)
	isJSON := command.Flags().Bool("json", false, "print JSON instead of a table")
	command.RunE = connection.bindInspectionClient(func(_ *cobra.Command, cluster *client.Client, _ []string) error {
		members, err := cluster.ListMembers(command.Context(), "")
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), map[string]any{"members": members})
		}
		return printMembers(command.OutOrStdout(), members)
	})
	return command
}

func printMembers(output io.Writer, members []client.Member) error {
	// Comparing lengths first puts gateway-2 before gateway-10.
	slices.SortFunc(members, func(a, b client.Member) int {
		return cmp.Or(slices.Index(service.Roles, a.Role)-slices.Index(service.Roles, b.Role), len(a.Name)-len(b.Name), strings.Compare(a.Name, b.Name))
	})
	rows := [][]string{{"NAME", "ROLE", "STATE", "PHI", "ADDRESS", "ACCUSED BY", "IMPAIRMENTS"}}
	for _, member := range members {
		phi := ""
		if member.Phi != nil {
			phi = fmt.Sprintf("%.2f", *member.Phi)
		}
		var suspicionReports []string
		for _, suspicionReport := range member.Accusations {
			suspicionReports = append(suspicionReports, fmt.Sprintf("%s (%s)", suspicionReport.Accuser, suspicionReport.Reason))
		}
		rows = append(rows, []string{member.Name, string(member.Role), string(member.State), phi, member.Address, strings.Join(suspicionReports, ", "), formatImpairments(member.Impairments)})
	}
	if slices.ContainsFunc(members, func(member client.Member) bool { return member.Zone != "" }) {
		const zoneColumn = 5
		rows[0] = slices.Insert(rows[0], zoneColumn, "ZONE")
		for i, member := range members {
			rows[i+1] = slices.Insert(rows[i+1], zoneColumn, member.Zone)
		}
	}
	return printTable(output, rows)
}

// formatImpairments prints the first report of each cause. The reports are sorted by cause.
func formatImpairments(impairments []service.Impairment) string {
	var formatted []string
	for i, impairment := range impairments {
		if i == 0 || impairment.Cause != impairments[i-1].Cause {
			formatted = append(formatted, fmt.Sprintf("%s: %s (%s)", impairment.Cause, impairment.Evidence, impairment.Reporter))
		}
	}
	return strings.Join(formatted, "; ")
}
