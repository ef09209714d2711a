package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

func newClusterForkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fork",
		Short: "Make copied or renumbered voters a new cluster, and print its ID",
		Long: `Make copied or renumbered voters a new cluster, and print its ID. It keeps the most up-to-date log.

All voters must be running with their new addresses in --voters, and none may take part in its
old cluster. If this command is interrupted, repeat it. Gateways and followers need the new
ID as --cluster-id.`,
		Example: "  CLUSTER_ID=$(quorlog cluster fork --servers 10.0.1.1:7400 --rehearsal)",
		Args:    rejectArguments,
	}
	connection, purpose := addConnectionFlags(command), &purposeFlags{}
	purpose.addFlags(command.Flags())
	connection.timeout, command.Flag("timeout").DefValue = defaultForkTimeout, defaultForkTimeout.String()
	command.RunE = func(command *cobra.Command, _ []string) error {
		stated, err := purpose.getPurpose()
		if err != nil {
			return err
		}
		return runFormation(command, connection, &clusterFork{connection: connection, purpose: string(stated)})
	}
	return command
}

// clusterFork is the formation of `cluster fork`.
type clusterFork struct {
	connection *connectionFlags
	purpose    string
	// order is nil until all voters have passed the check, or one has shown an earlier order.
	order *service.Fork
}

func (f *clusterFork) advance(ctx context.Context, cluster *client.Client) (clusterID, note string, err error) {
	report, err := f.fetchVoters(ctx, cluster)
	if err != nil {
		return "", "", err
	}
	order, err := f.selectOrder(ctx, cluster, report)
	if err != nil {
		return "", "", err
	}
	f.order = order
	if report.HasQuorum && slices.Equal(listClusterIDs(report), []string{f.order.ClusterID}) {
		note = fmt.Sprintf("The fork has the events of cluster %s before offset %d. This is its ID:", f.order.ParentID, f.order.EndOffset)
		return f.order.ClusterID, note, completeSuccession(ctx, cluster, report, service.ClusterCommand{Action: service.ActionCreate})
	}
	// A voter accepts one order, so the first decides between concurrent commands, which would otherwise split the voters.
	voters, forkCommand := listVotersOf(report, f.order.ParentID), service.ClusterCommand{Action: service.ActionFork, Fork: f.order, IsRepeated: true}
	firstCount := min(len(voters), 1)
	if err = sendToVoters(ctx, cluster, voters[:firstCount], forkCommand); err == nil {
		err = sendToVoters(ctx, cluster, voters[firstCount:], forkCommand)
	}
	return "", "", cmp.Or(err, newPendingError("the fork %s has no leader yet; repeat this command%s", f.order.ClusterID, formatWarnings(report)))
}

// fetchVoters follows --voters of the first voter in --servers. The addresses that a copy has stored lead to the original.
func (f *clusterFork) fetchVoters(ctx context.Context, cluster *client.Client) (clusterReport, error) {
	addresses, err := f.connection.listServers(service.RoleVoter)
	if err != nil {
		return clusterReport{}, err
	}
	servers := fetchStatuses(ctx, cluster, addresses)
	index := slices.IndexFunc(servers, func(server voterReport) bool { return server.Status != nil && server.Fork != nil })
	if index < 0 {
		if index = slices.IndexFunc(servers, func(server voterReport) bool { return server.Status != nil }); index < 0 {
			return clusterReport{}, newPendingError("no voter in --servers answers: %s", servers[0].Error)
		}
		return clusterReport{}, newUnforkableError(servers[index])
	}
	seeds := servers[index].Fork.Voters
	var voters []voterReport
	var otherAddresses []string
	for _, seed := range seeds {
		if !slices.ContainsFunc(servers, func(server voterReport) bool { return server.Name == seed.Name }) {
			otherAddresses = append(otherAddresses, seed.Address)
		}
	}
	servers = append(servers, fetchStatuses(ctx, cluster, otherAddresses)...)
	for _, seed := range seeds {
		voter := voterReport{Name: seed.Name, Address: seed.Address, Error: "no voter of that name answers at " + seed.Address}
		if index := slices.IndexFunc(servers, func(server voterReport) bool { return server.Name == seed.Name }); index >= 0 {
			voter = servers[index]
		}
		if voter.Status != nil && voter.Fork != nil && !slices.Equal(voter.Fork.Voters, seeds) {
			return clusterReport{}, fmt.Errorf("%s has --voters %v, and another voter has %v; give all the same list, with their new addresses", voter.Name, voter.Fork.Voters, seeds)
		}
		voters = append(voters, voter)
	}
	report := buildReport(nil, voters)
	return report, requireAllVoters(report)
}

func newUnforkableError(server voterReport) error {
	if server.Role != service.RoleVoter {
		return fmt.Errorf("%s at %s is a %s; name a voter in --servers", server.Name, server.Address, server.Role)
	}
	return fmt.Errorf("%s at %s takes part in cluster %s, so it was not forked. Check --servers, and --voters of the copies. "+
		"To fork this very voter, restart it with --await-fork", server.Name, server.Address, server.ClusterID)
}

// selectOrder returns the order that some voters have already accepted, or else one that all would accept.
func (f *clusterFork) selectOrder(ctx context.Context, cluster *client.Client, report clusterReport) (*service.Fork, error) {
	for _, voter := range report.Voters {
		if voter.Fork == nil || voter.Fork.Order == nil {
			continue
		}
		if order := voter.Fork.Order; order.Purpose != f.purpose {
			return nil, fmt.Errorf("%s has already forked into cluster %s, with the purpose %q; repeat the command with the same flags", voter.Name, order.ClusterID, order.Purpose)
		}
		return voter.Fork.Order, nil
	}
	if f.order != nil {
		return f.order, nil
	}
	if index := slices.IndexFunc(report.Voters, func(voter voterReport) bool { return voter.Fork == nil }); index >= 0 {
		return nil, newUnforkableError(report.Voters[index])
	}
	order, err := planFork(report)
	if err != nil {
		return nil, err
	}
	order.Purpose = f.purpose
	checkCommand := service.ClusterCommand{Action: service.ActionCheckFork, Fork: order, IsRepeated: true}
	if err := sendToVoters(ctx, cluster, listVotersOf(report, order.ParentID), checkCommand); err != nil {
		return nil, err
	}
	return order, nil
}

// planFork draws a new ID. The voters of report all have a ForkStatus. A minority may be empty, and copies the log afterwards.
func planFork(report clusterReport) (*service.Fork, error) {
	parentIDs := slices.DeleteFunc(listClusterIDs(report), func(id string) bool { return id == "" })
	if len(parentIDs) == 0 {
		return nil, errors.New("no voter has a cluster to fork; empty or restored voters need `quorlog cluster create`")
	} else if len(parentIDs) > 1 {
		return nil, fmt.Errorf("the voters' data directories are from the clusters %v; a fork needs those of one", parentIDs)
	}
	order := &service.Fork{ParentID: parentIDs[0]}
	var newest service.ForkStatus
	var completeNames []string
	for _, voter := range report.Voters {
		order.Voters = append(order.Voters, service.Endpoint{Name: voter.Name, Address: voter.Fork.Address})
		if voter.ClusterID == "" {
			continue
		}
		if voter.Fork.LastIndex > 0 && !voter.Fork.HasLostBatches {
			completeNames = append(completeNames, voter.Name)
		}
		if cmp.Or(cmp.Compare(voter.Fork.LastTerm, newest.LastTerm), cmp.Compare(voter.Fork.LastIndex, newest.LastIndex)) > 0 {
			newest = *voter.Fork
		}
	}
	if len(completeNames) <= len(report.Voters)/2 {
		return nil, fmt.Errorf("a fork needs the whole log on a majority of the voters, and only %v have theirs; "+
			"copy the directories of more voters while they are stopped, or use `quorlog restore`", completeNames)
	}
	var hash [16]byte
	rand.Read(hash[:])
	order.ClusterID, order.EndOffset = event.NewClusterID(hash, event.LogPosition{Index: newest.LastIndex}).String(), newest.EndOffset
	order.LastIndex, order.CommitEndOffset = newest.LastIndex, report.EndOffset
	return order, nil
}

func listVotersOf(report clusterReport, clusterID string) []voterReport {
	return slices.DeleteFunc(slices.Clone(report.Voters), func(voter voterReport) bool { return voter.ClusterID != clusterID })
}
