package cli

import (
	"context"
	"slices"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
)

// clusterMembers is one member's account of its cluster.
type clusterMembers struct {
	// listed is from gossip, which may give a voter's name to a copy of the cluster.
	listed []service.Member
	// voters has the addresses that the member itself uses. It is empty if the member's status fails or has none.
	voters service.VoterSet
}

// fetchMembers asks any reachable server.
func fetchMembers(ctx context.Context, cluster *client.Client) (members clusterMembers, err error) {
	if members.listed, err = cluster.ListMembers(ctx, ""); err != nil {
		return members, err
	}
	status, _ := cluster.GetStatus(ctx, "") // An error leaves the voters to gossip, as with a gateway of v0.2.0.
	members.voters = status.Voters
	return members, nil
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
		if slices.ContainsFunc(m.listed, func(member service.Member) bool {
			return member.Name == voter.Name && member.Address == voter.Address && member.State == service.Dead
		}) {
			dead = append(dead, voter.Address)
		} else {
			live = append(live, voter.Address)
		}
	}
	return append(live, dead...)
}

// addMovedVoters adds the addresses that the accepted voters use, and reports whether any was new.
// Without a leader, the member has not learned of voters that moved.
func (m *clusterMembers) addMovedVoters(accepted []voterReport) bool {
	previousCount := len(m.voters)
	for _, voter := range accepted {
		if voter.Status == nil {
			continue
		}
		for _, peer := range voter.Voters {
			if !slices.Contains(m.voters, peer) {
				m.voters = append(m.voters, peer)
			}
		}
	}
	return len(m.voters) > previousCount
}

// isInCopy reports whether voter, which has answered, is at an address that the member does not use, and has other peers.
func (m clusterMembers) isInCopy(voter *voterReport) bool {
	return !slices.Contains(m.voters, service.Endpoint{Name: voter.Name, Address: voter.Address}) && m.voters.Contradicts(voter.Voters)
}
