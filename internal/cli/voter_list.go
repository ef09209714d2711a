package cli

import (
	"context"
	"slices"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
)

// clusterMembers is one member's account of its cluster.
type clusterMembers struct {
	// listed is from gossip, which may have the address of a voter's earlier machine.
	listed []client.Member
	// voters has the addresses that the member itself uses. It is empty if the member's status fails or has none.
	voters []service.Endpoint
	// clusterID is empty if the member is in no cluster.
	clusterID string
	// hasQuorum is the member's own claim.
	hasQuorum bool
	// isSuperseded means that the cluster refuses every write.
	isSuperseded bool
	// isUnforkedCopy means that voters has copies that await `quorlog cluster fork`. The addresses that they have stored lead to their original.
	isUnforkedCopy bool
}

// fetchMembers asks any reachable server.
func fetchMembers(ctx context.Context, cluster *client.Client) (members clusterMembers, err error) {
	if members.listed, err = cluster.ListMembers(ctx, ""); err != nil {
		return members, err
	}
	status, _ := cluster.GetStatus(ctx, "") // An error leaves the voters to gossip.
	members.voters, members.clusterID, members.hasQuorum, members.isSuperseded = status.Voters, status.ClusterID, status.HasQuorum, status.IsSuperseded
	if members.isUnforkedCopy = isUnforkedCopy(ctx, cluster, status); members.isUnforkedCopy {
		members.listed, members.voters = nil, status.Fork.Voters
	}
	return members, nil
}

// isUnforkedCopy reports whether the --voters of server hold copied directories, and no cluster has accepted one of them. server itself may be empty.
func isUnforkedCopy(ctx context.Context, cluster *client.Client, server client.Status) bool {
	hasForeignAddresses := func(status *client.Status) bool {
		return status.Fork != nil && status.ClusterID != "" && !slices.ContainsFunc(status.Voters, func(stored service.Endpoint) bool {
			return slices.ContainsFunc(status.Fork.Voters, func(seed service.Endpoint) bool { return seed.Address == stored.Address })
		})
	}
	if server.Fork == nil || server.HasQuorum || server.ClusterID != "" && !hasForeignAddresses(&server) {
		return false
	}
	var addresses []string
	for _, seed := range server.Fork.Voters {
		addresses = append(addresses, seed.Address)
	}
	hasCopy := hasForeignAddresses(&server)
	for _, seed := range fetchStatuses(ctx, cluster, addresses) {
		if seed.Status != nil && (seed.Fork == nil || seed.HasQuorum) {
			return false
		}
		hasCopy = hasCopy || seed.Status != nil && hasForeignAddresses(seed.Status)
	}
	return hasCopy
}

// listGossipedVoters returns the voters that gossip lists, in any state.
func (m clusterMembers) listGossipedVoters() (voters []service.Endpoint) {
	for _, member := range m.listed {
		if member.Role == service.RoleVoter {
			voters = append(voters, service.Endpoint{Name: member.Name, Address: member.Address})
		}
	}
	return voters
}

// listVoterAddresses ends with the addresses that gossip has declared dead. They may be all that
// have a quorum, if the member is cut off.
func (m clusterMembers) listVoterAddresses() []string {
	voters := m.voters
	if len(voters) == 0 {
		voters = m.listGossipedVoters()
	}
	var live, dead []string
	for _, voter := range voters {
		if slices.ContainsFunc(m.listed, func(member client.Member) bool {
			return member.Name == voter.Name && member.Address == voter.Address && member.State == service.Dead
		}) {
			dead = append(dead, voter.Address)
		} else {
			live = append(live, voter.Address)
		}
	}
	return append(live, dead...)
}
