package swim

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
)

// ListMembers returns every known member, this one included, sorted by name.
func (n *Node) ListMembers(now clock.Instant) []service.Member {
	described, impairedNames := make([]service.Member, len(n.sortedMembers)), n.ListImpairedNames("")
	for i, m := range n.sortedMembers {
		described[i] = n.describeMember(m, now, takeName(&impairedNames, m.Name))
	}
	return described
}

// takeName removes name from the start of sortedNames, and reports whether it was there. Called for each of view.sortedMembers,
// it merges the two lists. Every member rebuilds its listings after each change of another, so they must not search or sort.
func takeName(sortedNames *[]string, name string) (isFound bool) {
	if isFound = len(*sortedNames) > 0 && (*sortedNames)[0] == name; isFound {
		*sortedNames = (*sortedNames)[1:]
	}
	return isFound
}

// ListEndpoints returns the alive and suspect members of role, sorted by name, without draining gateways. It returns
// voters in every state, because gossip never gates the commit path. The result is immutable.
func (n *Node) ListEndpoints(role service.Role) []service.Endpoint {
	return n.getListing(role).all
}

// GroupEndpointsByZone returns the members of ListEndpoints by zone, which is empty for those without one. The result is immutable.
func (n *Node) GroupEndpointsByZone(role service.Role) map[string][]service.Endpoint {
	return n.getListing(role).byZone
}

// endpointListing is the cached endpoints of one role.
type endpointListing struct {
	all    []service.Endpoint
	byZone map[string][]service.Endpoint
}

func (n *Node) getListing(role service.Role) endpointListing {
	listing, isCached := n.endpointCache[role]
	if isCached {
		return listing
	}
	drainingNames := n.ListImpairedNames(service.ImpairmentDraining)
	members, zoneCounts := make([]*member, 0, len(n.sortedMembers)), map[string]int{}
	for _, m := range n.sortedMembers {
		isDraining := takeName(&drainingNames, m.Name)
		if m.Role == role && (role == service.RoleVoter || m.listedState.isLive()) && (role != service.RoleGateway || !isDraining) {
			members = append(members, m)
			zoneCounts[m.Zone]++
		}
	}
	listing = endpointListing{all: slices.Grow(listing.all, len(members)), byZone: map[string][]service.Endpoint{}}
	for zone, count := range zoneCounts {
		listing.byZone[zone] = make([]service.Endpoint, 0, count)
	}
	for _, m := range members {
		listing.all = append(listing.all, m.getEndpoint())
		listing.byZone[m.Zone] = append(listing.byZone[m.Zone], m.getEndpoint())
	}
	listing.all = slices.Clip(listing.all)
	n.endpointCache[role] = listing
	return listing
}

// GetZone returns the zone that the member name has announced, or "".
func (n *Node) GetZone(name string) string {
	if m := n.byName[name]; m != nil {
		return m.Zone
	}
	return ""
}

func (m *member) getEndpoint() service.Endpoint {
	return service.Endpoint{Name: m.Name, Address: m.Address}
}

func (n *Node) describeMember(m *member, now clock.Instant, mayBeImpaired bool) service.Member {
	described := service.Member{
		Name: m.Name, Role: m.Role, State: stateNames[m.listedState], Zone: m.Zone,
		Address: m.Address, HTTPURL: m.HTTPURL, KafkaAddress: m.KafkaAddress,
	}
	if mayBeImpaired {
		described.Impairments = n.ListImpairments(m.Name)
	}
	if s := n.findSubject(m.Name); s != nil {
		described.Phi = new(s.getPhi(now))
	}
	if m.listedState == stateAlive && n.isSuspectedByFullProbe(m) {
		described.State = service.Suspect
		described.Accusations = []service.SuspicionReport{{Accuser: n.self.Name, Reason: reasonNames[reasonProbeFailed]}}
	} else if m.listedState != stateAlive {
		for _, a := range m.suspicionReports {
			described.Accusations = append(described.Accusations, service.SuspicionReport{Accuser: a.accuser, Reason: reasonNames[a.reason]})
		}
	}
	return described
}
