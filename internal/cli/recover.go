package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
)

const takeoverRisk = `This states that every other data directory with this voter's name is permanently lost, and that
no running voter's directory comes from a copy of the cluster. If another directory, or this one before it was restored
from an image, held the last copy of an acknowledged event, that event is lost.
It does not cover a directory that runs later, so the voter asks again if one may have.`

var attestationRisks = map[service.Attestation]string{
	service.AttestNotRestored: `This states that no waiting voter's disk was restored from an image, a snapshot or a backup,
that none lost its last writes or had a copy run in its place, and that no other machine runs under their names until they have recovered.
Otherwise acknowledged events can be lost and their offsets reused.`,
	service.AttestTakeover: takeoverRisk,
	service.AttestNotCopied: takeoverRisk + `
This voter's own directory is in doubt. If it comes from a copy, the copy's events replace acknowledged events.`,
	service.AttestNotReplaced: `This states that no other data directory has run under this voter's name since it last served.
Otherwise the events that the other one acknowledged can be lost.
The voter asks again if it was out of contact with most voters in the meantime.`,
}

// namedAttestations apply to one voter. Each has its own flag, because a voter's question can change after the operator has read it.
var namedAttestations = []struct {
	attestation service.Attestation
	flag, usage string
}{
	{service.AttestTakeover, "take-over", "attest that the previous machine of voter `NAME` is permanently lost"},
	{service.AttestNotCopied, "attest-not-copied", "attest that the directory of voter `NAME` is not from a copy of the cluster; includes a takeover: no other directory has run under this name, or it is permanently lost"},
	{service.AttestNotReplaced, "attest-not-replaced", "attest that no other directory has run as voter `NAME` since it last served"},
}

type recoverOptions struct {
	connection    *connectionFlags
	isNotRestored bool
	voterName     string
}

func newRecoverCommand() *cobra.Command {
	var options recoverOptions
	command := &cobra.Command{
		Use:   "recover",
		Short: "Show why voters wait, and attest that they may proceed",
		Long: `Show which voters wait, and why. Without a flag, this changes nothing.

A voter waits when it cannot prove that its disk is current. Starting the missing voters
is always safe. If that is impossible, an attestation replaces the proof, and a false
attestation can lose acknowledged events.`,
		Args: rejectArguments,
	}
	options.connection = addConnectionFlags(command)
	command.RunE = options.connection.bindInspectionClient(options.run)
	command.Flags().BoolVar(&options.isNotRestored, "attest-not-restored", false, "attest that no waiting voter's disk was restored from an image")
	flagNames := []string{"attest-not-restored"}
	for _, named := range namedAttestations {
		command.Flags().StringVar(&options.voterName, named.flag, "", named.usage)
		flagNames = append(flagNames, named.flag)
	}
	markAlternatives(command, flagNames...)
	return command
}

func (o *recoverOptions) run(command *cobra.Command, cluster *client.Client, _ []string) error {
	ctx, output := command.Context(), command.OutOrStdout()
	report, err := fetchReport(ctx, cluster, o.connection.timeout)
	if err != nil {
		return err
	}
	if err := printReport(output, report); err != nil {
		return err
	}
	fmt.Fprintln(output)
	if o.isNotRestored {
		voters := listAcceptingVoters(report, service.AttestNotRestored)
		if len(voters) == 0 {
			return errors.New("no reachable voter waits for --attest-not-restored; nothing was sent")
		}
		return o.sendAttestation(ctx, output, cluster, service.AttestNotRestored, voters)
	}
	for _, named := range namedAttestations {
		if !command.Flags().Changed(named.flag) {
			continue
		}
		voters := slices.DeleteFunc(listAcceptingVoters(report, named.attestation), func(voter voterReport) bool { return voter.Name != o.voterName })
		// The report has only one process for each name, so --servers selects among several.
		processes, err := o.listNamedProcesses(ctx, cluster, named.attestation)
		if err != nil {
			return err
		}
		if len(processes) == 1 {
			voters = processes
		}
		if len(voters) == 0 {
			return fmt.Errorf("--%s is %q, but no reachable voter of that name waits for this attestation; nothing was sent", named.flag, o.voterName)
		}
		return o.sendAttestation(ctx, output, cluster, named.attestation, voters)
	}
	printRemedies(output, report)
	return nil
}

// listNamedProcesses returns the processes in --servers that have the given name and wait for attestation.
func (o *recoverOptions) listNamedProcesses(ctx context.Context, cluster *client.Client, attestation service.Attestation) ([]voterReport, error) {
	addresses, err := o.connection.listServers(service.RoleVoter)
	ctx, cancel := context.WithTimeout(ctx, voterStatusTimeout)
	defer cancel()
	processes := make([]voterReport, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		processes[index] = voterReport{Name: o.voterName, Address: address}
		group.Go(func() { processes[index].fetchStatus(ctx, cluster) })
	}
	group.Wait()
	return listAcceptingVoters(clusterReport{Voters: processes}, attestation), err
}

func listAcceptingVoters(report clusterReport, attestation service.Attestation) []voterReport {
	return slices.DeleteFunc(slices.Clone(report.Voters), func(voter voterReport) bool {
		return voter.Status == nil || voter.AcceptedAttestation != attestation
	})
}

func printRemedies(output io.Writer, report clusterReport) {
	var silentNames, runningNames []string
	for _, name := range report.WaitingFor {
		if slices.ContainsFunc(report.Voters, func(voter voterReport) bool { return voter.Name == name && voter.Status != nil }) {
			runningNames = append(runningNames, name)
		} else {
			silentNames = append(silentNames, name)
		}
	}
	if len(silentNames) > 0 {
		fmt.Fprintf(output, "The safe remedy is to start or reconnect %s.\n", escapeText(strings.Join(silentNames, ", ")))
	}
	if len(runningNames) > 0 {
		fmt.Fprintf(output, "These voters run, but others wait for them: %s. Follow their warnings above, or else check the network between the voters.\n",
			escapeText(strings.Join(runningNames, ", ")))
	}
	if !slices.ContainsFunc(report.Voters, func(voter voterReport) bool { return voter.Status != nil && voter.AcceptedAttestation != "" }) {
		fmt.Fprintln(output, "No reachable voter waits for an attestation.")
	}
	const remedy = "\nTo proceed without the missing voters, repeat this command with %s.\n%s\n"
	if len(listAcceptingVoters(report, service.AttestNotRestored)) > 0 {
		fmt.Fprintf(output, remedy, "--attest-not-restored", attestationRisks[service.AttestNotRestored])
	}
	for _, named := range namedAttestations {
		for _, voter := range listAcceptingVoters(report, named.attestation) {
			fmt.Fprintf(output, remedy, "--"+named.flag+" "+escapeText(quoteForShell(voter.Name)), attestationRisks[named.attestation])
		}
	}
}

func (o *recoverOptions) sendAttestation(ctx context.Context, output io.Writer, cluster *client.Client, attestation service.Attestation, voters []voterReport) error {
	fmt.Fprintf(output, "%s\n\n", attestationRisks[attestation])
	for index, voter := range voters {
		switch err := o.connection.attestToVoter(ctx, cluster, voter.Address, attestation); {
		case err == nil:
			fmt.Fprintf(output, "%s accepted the attestation.\n", escapeText(voter.Name))
		// The earlier attestations can form the majority that this voter waited for.
		case index > 0 && errors.Is(err, client.ErrInvalidRequest):
			fmt.Fprintf(output, "%s no longer waits for the attestation.\n", escapeText(voter.Name))
		default:
			return fmt.Errorf("attest to %s: %w", voter.Name, err)
		}
	}
	return nil
}
