package swim

import (
	"cmp"
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
)

// ListMembers returns every known member, this one included, sorted by name.
func (n *Node) ListMembers(now clock.Instant) []service.Member {
	members := n.listAll()
	slices.SortFunc(members, func(a, b *member) int { return cmp.Compare(a.Name, b.Name) })
	described := make([]service.Member, len(members))
	for i, m := range members {
		described[i] = n.describeMember(m, now)
	}
	return described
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
	members := slices.DeleteFunc(n.listAll(), func(m *member) bool {
		return m.Role != role || role != service.RoleVoter && !m.listedState.isLive() ||
			role == service.RoleGateway && n.hasImpairment(m, service.ImpairmentDraining)
	})
	slices.SortFunc(members, func(a, b *member) int { return cmp.Compare(a.Name, b.Name) })
	listing.byZone = map[string][]service.Endpoint{}
	for _, m := range members {
		listing.all = append(listing.all, m.getEndpoint())
		listing.byZone[m.Zone] = append(listing.byZone[m.Zone], m.getEndpoint())
	}
	listing.all = slices.Clip(listing.all)
	for zone, endpoints := range listing.byZone {
		listing.byZone[zone] = slices.Clip(endpoints)
	}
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

func (n *Node) describeMember(m *member, now clock.Instant) service.Member {
	described := service.Member{
		Name: m.Name, Role: m.Role, State: stateNames[m.listedState], Zone: m.Zone,
		Address: m.Address, HTTPURL: m.HTTPURL, KafkaAddress: m.KafkaAddress,
	}
	described.Impairments = n.ListImpairments(m.Name)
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
