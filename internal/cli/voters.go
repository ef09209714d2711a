package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
)

const (
	assignPollInterval = 100 * time.Millisecond
	// copyReportInterval paces the lines about a running copy.
	copyReportInterval = 2 * time.Second
)

// slotReport is one entry of `quorlog voters list`.
type slotReport struct {
	Slot int `json:"slot"`
	service.VoterAssignment
	// State is the voter's own, or "unreachable".
	State string `json:"state"`
}

func newVotersCommand() *cobra.Command {
	return newCommandGroup("voters", "List the voters, or replace, move or rename one", newVoterListCommand(), newVoterAssignCommand())
}

func newVoterListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Show the owner of each voter slot, and the learners that wait for one", Args: rejectArguments}
	connection := addConnectionFlags(command)
	isJSON := command.Flags().Bool("json", false, "print JSON instead of a table")
	command.RunE = connection.bindInspectionClient(func(_ *cobra.Command, cluster *client.Client, _ []string) error {
		report, assignments, err := takeAssignments(connection.fetchInspectionReport(command.Context(), cluster))
		if err != nil {
			return err
		}
		slots, rows := make([]slotReport, len(assignments)), [][]string{{"SLOT", "NAME", "ADDRESS", "ZONE", "GENERATION", "DIRECTORY ID", "STATE"}}
		for slot, assignment := range assignments {
			slots[slot] = slotReport{Slot: slot, VoterAssignment: assignment, State: "unreachable"}
			for _, voter := range report.Voters {
				if voter.Status != nil && voter.Name == assignment.Name && voter.Address == assignment.Address {
					slots[slot].State, slots[slot].Zone = string(voter.State), cmp.Or(voter.Zone, assignment.Zone)
				}
			}
			directoryID := ""
			if assignment.DirectoryID != 0 {
				directoryID = assignment.DirectoryID.String()
			}
			rows = append(rows, []string{
				fmt.Sprint(slot), assignment.Name, assignment.Address, slots[slot].Zone, fmt.Sprint(assignment.Generation), directoryID, slots[slot].State,
			})
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), map[string]any{"voters": slots, "learners": report.Learners})
		}
		for _, learner := range report.Learners {
			rows = append(rows, []string{"", learner.Name, learner.Address, "", "", "", "learner"})
		}
		return printTable(command.OutOrStdout(), rows)
	})
	return command
}

// mergeAssignments takes the assignments of the latest leader. Without one, it takes the highest that the voters of a cluster know,
// and only then those of empty voters, which may repeat their --voters.
func mergeAssignments(voters []voterReport) service.VoterAssignments {
	var leader *client.Status
	var established, seeded service.VoterAssignments
	for _, voter := range voters {
		switch {
		case voter.Status == nil || len(voter.Assignments) == 0:
		case voter.State == service.StateLeader && (leader == nil || voter.Term > leader.Term):
			leader = voter.Status
		case voter.ClusterID != "":
			established = established.Merge(voter.Assignments)
		default:
			seeded = voter.Assignments.Merge(seeded)
		}
	}
	if leader != nil {
		return leader.Assignments
	} else if len(established) > 0 {
		return established
	}
	return seeded
}

// takeAssignments takes the results of fetchReport.
func takeAssignments(report clusterReport, err error) (clusterReport, service.VoterAssignments, error) {
	assignments := report.Assignments
	if err == nil && len(assignments) == 0 {
		err = errors.New("no reachable voter states the assignments; start the voters, or upgrade them if they run v0.3.0")
	}
	return report, assignments, err
}

// listLearners returns the learners that any of voters reports, sorted by name.
func listLearners(voters []voterReport) []service.Endpoint {
	learners := []service.Endpoint{}
	for _, voter := range voters {
		if voter.Status != nil {
			learners = append(learners, voter.Learners...)
		}
	}
	slices.SortFunc(learners, service.Endpoint.Compare)
	return slices.Compact(learners)
}

// voterAssignment is one run of `quorlog voters assign`.
type voterAssignment struct {
	connection *connectionFlags
	request    client.AssignRequest
	cluster    *client.Client
	output     io.Writer
	// addresses are the voters that can pass the request to the leader. The first is tried next.
	addresses        []string
	copiedBatchCount event.Index
	// lastLine is the last report of progress.
	lastLine                        string
	lastProgressTime, lastPrintTime time.Time
}

func newVoterAssignCommand() *cobra.Command {
	var a voterAssignment
	command := &cobra.Command{
		Use:   "assign NAME",
		Short: "Replace, move or rename a voter while appends continue",
		Long: `Give the slot of voter NAME to the voter process at --address. Start that process first.

It copies the log, the leader commits the assignment, and the command returns once the process
votes and is ready. The previous process, if it still runs, can then be stopped. If the command is
interrupted, run it again: the copy continues where it stopped.`,
		Example: `  quorlog voters assign v3 --address 10.0.0.13:7400
  quorlog voters assign v3 --address 10.0.0.6:7400 --name v6`,
		Args: addUsageToError(cobra.ExactArgs(1)),
	}
	a.connection = addConnectionFlags(command)
	flags := command.Flags()
	flags.StringVar(&a.request.Address, "address", "", "advertised `ADDRESS` of the process (default the slot's)")
	flags.StringVar(&a.request.Name, "name", "", "`NAME` of the process, to rename the voter")
	flags.StringVar(&a.request.Zone, "zone", "", "`ZONE` to record for a voter that runs without --zone (default the slot's)")
	command.RunE = a.connection.bindVoterClient(a.run)
	return command
}

func (a *voterAssignment) run(command *cobra.Command, cluster *client.Client, arguments []string) error {
	ctx, name := command.Context(), arguments[0]
	a.cluster, a.output = cluster, command.ErrOrStderr()
	_, assignments, err := takeAssignments(fetchReport(ctx, cluster, a.connection.timeout))
	if err != nil {
		return err
	}
	// An interrupted run may have renamed the slot.
	if a.request.Slot = assignments.FindSlot(name); a.request.Slot < 0 {
		renamed := service.Endpoint{Name: a.request.Name, Address: a.request.Address}
		a.request.Slot = slices.Index(assignments.ListEndpoints(), renamed)
	}
	if a.request.Slot < 0 {
		return fmt.Errorf("%q is not a voter; use one of %s", name, strings.Join(assignments.ListNames(), ", "))
	}
	a.request.IfGeneration = assignments[a.request.Slot].Generation
	// The slot's owner comes last, because an operator may stop it.
	for _, assignment := range slices.Concat(assignments[a.request.Slot+1:], assignments[:a.request.Slot+1]) {
		a.addresses = append(a.addresses, assignment.Address)
	}
	a.lastProgressTime = time.Now()
	assigned, err := a.waitUntilAssigned(ctx)
	if err == nil {
		err = a.waitUntilReady(ctx, assigned)
	}
	if err == nil {
		fmt.Fprintf(command.OutOrStdout(), "%s at %s is a voter, in generation %d.\n", escapeText(assigned.Name), escapeText(assigned.Address), assigned.Generation)
	}
	return err
}

func (a *voterAssignment) waitUntilAssigned(ctx context.Context) (client.VoterAssignment, error) {
	for {
		callCtx, cancel := context.WithTimeout(ctx, voterStatusTimeout)
		progress, err := a.cluster.AssignVoter(callCtx, a.addresses[0], a.request)
		cancel()
		switch {
		case err == nil && progress.State == client.AssignDone:
			return progress.Assignment, nil
		case err == nil && progress.State == service.AssignCopying:
			progress.Detail = a.reportCopy(ctx, progress)
		case err == nil:
			a.reportProgress(fmt.Sprintf("%s: %s", progress.State, progress.Detail), 0)
		case isFinalAssignError(err) || ctx.Err() != nil:
			return client.VoterAssignment{}, err
		default:
			a.addresses = append(a.addresses[1:], a.addresses[0])
		}
		// The status of a recovering voter explains its own delays, and the state ends if it stops.
		if err == nil && progress.State == service.AssignRecovering {
			a.lastProgressTime = time.Now()
		}
		if time.Since(a.lastProgressTime) > a.connection.timeout {
			if err == nil {
				err = errors.New(progress.Detail)
			}
			return client.VoterAssignment{}, fmt.Errorf("no progress within --timeout %s: %w; correct that, and run this command again", a.connection.timeout, err)
		}
		if !notify.Sleep(ctx, assignPollInterval) {
			return client.VoterAssignment{}, ctx.Err()
		}
	}
}

// reportCopy prefers the learner's own account, which also covers the copy of a checkpoint. It returns the cause of a stall.
func (a *voterAssignment) reportCopy(ctx context.Context, progress client.AssignProgress) (stallCause string) {
	ctx, cancel := context.WithTimeout(ctx, voterStatusTimeout)
	defer cancel()
	status, _ := a.cluster.GetStatus(ctx, cmp.Or(a.request.Address, progress.Assignment.Address)) // The leader's figures suffice.
	if status.CatchUp != nil || progress.CopiedBatchCount != a.copiedBatchCount {
		a.copiedBatchCount, a.lastProgressTime = progress.CopiedBatchCount, time.Now()
	}
	leaderFigures := fmt.Sprintf("batch %d of %d", progress.CopiedBatchCount, progress.CommittedBatchCount)
	a.reportProgress("copying: "+cmp.Or(formatCatchUp(status.CatchUp), leaderFigures), copyReportInterval)
	return strings.Join(append([]string{"the copy stays at " + leaderFigures}, status.Warnings...), "; ")
}

func isFinalAssignError(err error) bool {
	finalErrors := []error{client.ErrInvalidRequest, client.ErrVersionConflict, client.ErrForbidden, client.ErrUnauthenticated}
	return slices.ContainsFunc(finalErrors, func(final error) bool { return errors.Is(err, final) })
}

// waitUntilReady lets the operator stop another voter afterwards. It fails only if the voter does not answer.
func (a *voterAssignment) waitUntilReady(ctx context.Context, assigned client.VoterAssignment) error {
	for answerTime := time.Now(); ; {
		status, err := a.cluster.GetStatus(ctx, assigned.Address)
		switch {
		case err == nil && status.IsReady:
			return nil
		case err == nil:
			answerTime = time.Now()
			a.reportProgress("waiting until the voter is ready; `quorlog status` shows its progress", 0)
		case time.Since(answerTime) > a.connection.timeout:
			return fmt.Errorf("%s is assigned, but its readiness is unknown: %w", assigned.Name, err)
		}
		if !notify.Sleep(ctx, assignPollInterval) {
			return ctx.Err()
		}
	}
}

// reportProgress prints line if it is new and the last one is older than minInterval.
func (a *voterAssignment) reportProgress(line string, minInterval time.Duration) {
	if line == a.lastLine {
		return
	}
	if a.lastLine = line; time.Since(a.lastPrintTime) >= minInterval {
		fmt.Fprintln(a.output, escapeText(line))
		a.lastPrintTime = time.Now()
	}
}
