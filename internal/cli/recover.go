package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
)

const attestationRisk = `This states that no waiting voter's disk was restored from an image, a snapshot or a backup,
and that none lost its last writes. Otherwise acknowledged events can be lost and their offsets reused.`

type recoverOptions struct {
	connection    *connectionFlags
	isNotRestored bool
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
	command.RunE = options.connection.bindKeyHolderClient(newAttestationClaims, options.run)
	command.Flags().BoolVar(&options.isNotRestored, "attest-not-restored", false, "attest that no waiting voter's disk was restored from an image")
	return command
}

func (o *recoverOptions) run(command *cobra.Command, cluster *client.Client, _ []string) error {
	ctx, output := command.Context(), command.OutOrStdout()
	report, err := o.connection.fetchInspectionReport(ctx, cluster)
	// Just after a majority has started, some of its voters have yet to fetch the others' revocations.
	for deadline := time.Now().Add(auth.StartupTimeout); err == nil && time.Now().Before(deadline) &&
		report.hasVoterWithoutTokenList() && notify.Sleep(ctx, formationPollInterval); {
		report, err = o.connection.fetchInspectionReport(ctx, cluster)
	}
	if err != nil {
		return err
	}
	if err := printReport(output, report); err != nil {
		return err
	}
	fmt.Fprintln(output)
	if !o.isNotRestored {
		printRemedies(output, report)
		return nil
	}
	voters := listAcceptingVoters(report)
	if len(voters) == 0 {
		return errors.New("no reachable voter waits for --attest-not-restored; nothing was sent")
	}
	return o.sendAttestation(ctx, output, cluster, voters)
}

func listAcceptingVoters(report clusterReport) []voterReport {
	return slices.DeleteFunc(slices.Clone(report.Voters), func(voter voterReport) bool {
		return voter.Status == nil || voter.AcceptedAttestation != service.AttestNotRestored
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
	if len(listAcceptingVoters(report)) == 0 {
		fmt.Fprintln(output, "No reachable voter waits for an attestation.")
		return
	}
	fmt.Fprintf(output, "\nTo proceed without the missing voters, repeat this command with --attest-not-restored.\n%s\n", attestationRisk)
}

func (o *recoverOptions) sendAttestation(ctx context.Context, output io.Writer, cluster *client.Client, voters []voterReport) error {
	fmt.Fprintf(output, "%s\n\n", attestationRisk)
	for index, voter := range voters {
		switch err := o.connection.attestToVoter(ctx, cluster, voter.Address, service.AttestNotRestored); {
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
