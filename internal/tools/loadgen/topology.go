package loadgen

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// topology holds, sorted by name, all voters and the live members of the other roles.
type topology map[service.Role][]service.Member

// discoverTopology asks each server in turn until one returns a member list with a voter.
func discoverTopology(ctx context.Context, dialer *dialer, servers []string, timeout time.Duration) (topology, error) {
	source := session{dialer: dialer, addresses: servers, timeout: timeout}
	defer source.close()
	var err error
	for index, address := range servers {
		source.selectAddress(index)
		var members []service.Member
		if err = source.fetchDocument(ctx, clientproto.KindMembers, &members); err != nil {
			continue
		}
		slices.SortFunc(members, func(a, b service.Member) int { return strings.Compare(a.Name, b.Name) })
		discovered := topology{}
		for _, member := range members {
			if member.Role == service.RoleVoter || member.State == service.Alive || member.State == service.Suspect {
				discovered[member.Role] = append(discovered[member.Role], member)
			}
		}
		if len(discovered[service.RoleVoter]) > 0 {
			return discovered, nil
		}
		err = fmt.Errorf("%s knows no voter", address)
	}
	return nil, fmt.Errorf("no server returned the member list; check the addresses and that the cluster is running: %w", err)
}

// restrictToHost removes the gateways and followers of other hosts, unless host is empty.
func (t topology) restrictToHost(host string) error {
	if host == "" {
		return nil
	}
	for _, role := range []service.Role{service.RoleGateway, service.RoleFollower} {
		t[role] = slices.DeleteFunc(t[role], func(member service.Member) bool {
			return !strings.HasPrefix(member.Address, net.JoinHostPort(host, ""))
		})
	}
	if len(t[service.RoleGateway]) == 0 {
		return fmt.Errorf("--member-host is %q, which no live gateway advertises; use a host that `quorlog members` lists", host)
	}
	return nil
}

func (t topology) listMembers(roles ...service.Role) (members []service.Member) {
	for _, role := range roles {
		members = append(members, t[role]...)
	}
	return members
}

// listAddresses returns the native addresses of a role, rotated to start at firstIndex.
func (t topology) listAddresses(role service.Role, firstIndex int) []string {
	members := t[role]
	addresses := make([]string, len(members))
	for i := range addresses {
		addresses[i] = members[(firstIndex+i)%len(members)].Address
	}
	return addresses
}

// selectServers sends the producers to the gateways, or to the leader of a cluster that has none.
func (g *Generator) selectServers(ctx context.Context) {
	g.servers = g.topology.listMembers(service.RoleGateway)
	if len(g.servers) > 0 && !g.config.AppendsToVoters {
		return
	}
	g.servers = append(g.servers, g.topology[service.RoleVoter]...)
	if g.config.AppendsToVoters {
		return
	}
	source := g.newVoterSession(0)
	defer source.close()
	for index, voter := range g.servers {
		source.selectAddress(index)
		var status service.Status
		if source.fetchDocument(ctx, clientproto.KindStatus, &status) == nil && status.Leader != nil && *status.Leader == voter.Name {
			g.servers[0], g.servers[index], g.fallbackServerCount = voter, g.servers[0], len(g.servers)-1
			return
		}
	}
}
