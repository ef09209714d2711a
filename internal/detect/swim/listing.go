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

// ListEndpoints returns the alive and suspect members of role, sorted by name. It returns
// voters in every state, because gossip never gates the commit path. The result is immutable.
func (n *Node) ListEndpoints(role service.Role) []service.Endpoint {
	endpoints, isCached := n.endpointCache[role]
	if !isCached {
		for _, m := range n.listAll() {
			if m.Role == role && (role == service.RoleVoter || m.listedState.isLive()) {
				endpoints = append(endpoints, m.getEndpoint())
			}
		}
		slices.SortFunc(endpoints, func(a, b service.Endpoint) int { return cmp.Compare(a.Name, b.Name) })
		endpoints = slices.Clip(endpoints)
		n.endpointCache[role] = endpoints
	}
	return endpoints
}

func (m *member) getEndpoint() service.Endpoint {
	return service.Endpoint{Name: m.Name, Address: m.Address}
}

func (n *Node) describeMember(m *member, now clock.Instant) service.Member {
	described := service.Member{Name: m.Name, Role: m.Role, State: stateNames[m.listedState], Address: m.Address, HTTPURL: m.HTTPURL, KafkaAddress: m.KafkaAddress}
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
