package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
)

func newClusterCommand() *cobra.Command {
	return newCommandGroup("cluster", "Give voters a new cluster ID, or resume a superseded cluster", newClusterCreateCommand(), newClusterForkCommand(), newClusterResumeCommand())
}

func newClusterCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create",
		Short: "Form a cluster from empty or restored voters, and print its ID",
		Long: `Form a cluster from empty or restored voters, and print its ID. All voters must be running.

Gateways and followers need the ID as --cluster-id. If the voters already serve a cluster,
this changes nothing and prints that cluster's ID.`,
		Example: "  CLUSTER_ID=$(quorlog cluster create --servers 10.0.0.1:7400)",
		Args:    rejectArguments,
	}
	connection, order := addConnectionFlags(command), service.ClusterCommand{Action: service.ActionCreate, IsRepeated: true}
	command.Flags().BoolVar(&order.SharesArchive, "share-archive", false, "start an empty log although the voters' archive holds another cluster")
	command.Flags().BoolVar(&order.AcceptsLoss, "accept-loss", false, "supersede the old cluster although it has acknowledged events since the restore")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runFormation(command, connection, &clusterCreation{connection: connection, order: order})
	}
	return command
}

// formation is a command that gives the voters a new cluster ID.
type formation interface {
	// advance takes the next step. Until the cluster serves, it returns an error, which is a *pendingError if a later call may succeed.
	advance(ctx context.Context, cluster *client.Client) (clusterID, note string, err error)
}

// pendingError is why a formation has not finished yet.
type pendingError struct{ error }

func newPendingError(format string, arguments ...any) error {
	return &pendingError{fmt.Errorf(format, arguments...)}
}

// runFormation repeats steps.advance for --timeout, and prints the cluster ID.
func runFormation(command *cobra.Command, connection *connectionFlags, steps formation) error {
	// Voters without a cluster have no list of revoked tokens, and the file cluster-id names the ID that this command replaces.
	connection.keyHolderToken, connection.ignoresClusterIDFile = connection.signKeyHolderToken(newAttestationClaims), true
	cluster, err := connection.newClient(service.RoleVoter)
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(command.Context(), connection.timeout)
	defer cancel()
	var lastErr error
	for isRunning := true; isRunning; isRunning = notify.Sleep(ctx, formationPollInterval) {
		clusterID, note, err := steps.advance(ctx, cluster)
		_, isPending := errors.AsType[*pendingError](err)
		switch {
		case err == nil:
			if note != "" {
				fmt.Fprintln(command.ErrOrStderr(), note)
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), clusterID)
			return err
		case ctx.Err() != nil:
			lastErr = cmp.Or(lastErr, err)
		case errors.Is(err, client.ErrNoQuorum):
			lastErr = fmt.Errorf("%w. Voters without a quorum need --credentials with the directory admin from `quorlog init`, which has the signing key", err)
		case isPending || errors.Is(err, client.ErrUnreachable) || errors.Is(err, client.ErrLagging):
			lastErr = err
		default:
			return err
		}
	}
	return fmt.Errorf("no cluster ID after --timeout of %s: %w", connection.timeout, lastErr)
}

// fetchFormationReport also finds a voter in --servers whose advertised address is unreachable from here, as through a forwarded port.
func fetchFormationReport(ctx context.Context, cluster *client.Client, connection *connectionFlags) (clusterReport, error) {
	report, err := fetchReport(ctx, cluster, connection.timeout)
	if err != nil || requireAllVoters(report) == nil {
		return report, err
	}
	addresses, err := connection.listServers(service.RoleVoter)
	servers := fetchStatuses(ctx, cluster, addresses)
	for index, voter := range report.Voters {
		if found := slices.IndexFunc(servers, func(server voterReport) bool { return server.Name == voter.Name }); voter.Status == nil && found >= 0 {
			report.Voters[index] = servers[found]
		}
	}
	return buildReport(nil, report.Voters), err
}

// fetchStatuses returns a report for each address, which has a Name only if a member has answered.
func fetchStatuses(ctx context.Context, cluster *client.Client, addresses []string) []voterReport {
	ctx, cancel := context.WithTimeout(ctx, voterStatusTimeout)
	defer cancel()
	reports := make([]voterReport, len(addresses))
	var requests sync.WaitGroup
	for index, address := range addresses {
		requests.Go(func() {
			if status, err := cluster.GetStatus(ctx, address); err == nil {
				reports[index] = voterReport{Name: status.Name, Address: address, Status: &status}
			} else {
				reports[index] = voterReport{Address: address, Error: err.Error()}
			}
		})
	}
	requests.Wait()
	return reports
}

// clusterCreation is the formation of `cluster create`.
type clusterCreation struct {
	connection   *connectionFlags
	order        service.ClusterCommand
	hasSentOrder bool
}

func (c *clusterCreation) advance(ctx context.Context, cluster *client.Client) (clusterID, note string, err error) {
	report, err := fetchFormationReport(ctx, cluster, c.connection)
	if err != nil {
		return "", "", err
	}
	clusterIDs := listClusterIDs(report)
	switch {
	case len(clusterIDs) == 1 && clusterIDs[0] != "" && report.HasQuorum:
		if !c.hasSentOrder {
			note = "The voters already serve a cluster, so nothing was created. This is its ID:"
		}
		return clusterIDs[0], note, completeSuccession(ctx, cluster, report, c.order)
	case len(clusterIDs) > 1 || len(clusterIDs) == 1 && clusterIDs[0] != "":
		return "", "", newPendingError("some voters already belong to cluster %s, and not all of them serve it; a new cluster needs empty or restored directories on all voters%s",
			clusterIDs[len(clusterIDs)-1], formatWarnings(report))
	}
	if err := requireAllVoters(report); err != nil {
		return "", "", err
	}
	voters := slices.DeleteFunc(slices.Clone(report.Voters), func(voter voterReport) bool { return !voter.AwaitsCreation })
	c.hasSentOrder = c.hasSentOrder || len(voters) > 0
	return "", "", cmp.Or(sendToVoters(ctx, cluster, voters, c.order), newPendingError("the voters have not formed a cluster%s", formatWarnings(report)))
}

// completeSuccession returns nil once the cluster of report, which has a quorum, confirms writes. One that supersedes another
// does so only after its leader has repeated the checks for order, and has told that cluster.
func completeSuccession(ctx context.Context, cluster *client.Client, report clusterReport, order service.ClusterCommand) error {
	clusterID, _ := event.ParseClusterID(listClusterIDs(report)[0])
	if _, hasParent := clusterID.GetRestoreOffset(); !hasParent {
		return nil
	}
	leaders := slices.DeleteFunc(slices.Clone(report.Voters), func(voter voterReport) bool { return voter.Name != *report.Leader || voter.Status == nil })
	if len(leaders) == 0 {
		return newPendingError("the leader %s does not answer this command%s", *report.Leader, formatWarnings(report))
	}
	return sendToVoters(ctx, cluster, leaders, order)
}

// listClusterIDs returns the distinct IDs of the voters that answer, sorted. "" stands for voters that are in no cluster.
func listClusterIDs(report clusterReport) (clusterIDs []string) {
	for _, voter := range report.Voters {
		if voter.Status != nil {
			clusterIDs = append(clusterIDs, voter.ClusterID)
		}
	}
	slices.Sort(clusterIDs)
	return slices.Compact(clusterIDs)
}

func requireAllVoters(report clusterReport) error {
	if len(report.Voters) == 0 {
		return newPendingError("the member at --servers knows no voter; name a voter's --listen address")
	}
	var failures []string
	for _, voter := range report.Voters {
		if voter.Status == nil {
			failures = append(failures, voter.listWarnings()...)
		}
	}
	if len(failures) > 0 {
		return newPendingError("all voters must be running, and reachable from here at their advertised addresses or through --servers:\n%s", strings.Join(failures, "\n"))
	}
	return nil
}

// sendToVoters is concurrent, because a voter's check of the archive waits for those of the others.
func sendToVoters(ctx context.Context, cluster *client.Client, voters []voterReport, order service.ClusterCommand) error {
	var group errgroup.Group
	for _, voter := range voters {
		group.Go(func() error {
			if err := cluster.SendClusterCommand(ctx, voter.Address, order); err != nil {
				return fmt.Errorf("%s: %w", voter.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func formatWarnings(report clusterReport) string {
	return strings.Join(append([]string{""}, report.Warnings...), "\n")
}
