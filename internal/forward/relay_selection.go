package forward

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/service"
)

// gatewaysPerRelay is how many gateways of one group share a relay.
const gatewaysPerRelay = 32

// RelayGroups divides the gateways into groups, each of which has its own relays.
type RelayGroups [][]service.Endpoint

// GroupGateways returns a group for each host, because a relay on another host adds a round trip
// and that host's delays. If joinsLoneGateways, those that are alone on their hosts form one group.
func GroupGateways(gateways []service.Endpoint, joinsLoneGateways bool) RelayGroups {
	byHost := map[string][]service.Endpoint{}
	for _, gateway := range gateways {
		byHost[gateway.GetHost()] = append(byHost[gateway.GetHost()], gateway)
	}
	var groups RelayGroups
	var loneGateways []service.Endpoint
	for _, group := range byHost {
		if joinsLoneGateways && len(group) == 1 {
			loneGateways = append(loneGateways, group[0])
		} else {
			groups = append(groups, group)
		}
	}
	return append(groups, loneGateways)
}

// SelectRelay returns the relay of the gateway called self. It returns the zero Endpoint if self
// is a relay or is in no group. Gateways that avoid the same names agree on the set of relays.
//
// Rendezvous hashing assigns the gateways, so that a change of one relay moves few of the others.
func (g RelayGroups) SelectRelay(self string, avoidedNames ...string) service.Endpoint {
	candidates := slices.DeleteFunc(slices.Clone(g.findGroup(self)), func(gateway service.Endpoint) bool { return slices.Contains(avoidedNames, gateway.Name) })
	slices.SortFunc(candidates, func(a, b service.Endpoint) int { return cmp.Compare(xxh3.HashString(a.Name), xxh3.HashString(b.Name)) })
	relays := candidates[:countRelays(candidates)]
	if len(relays) == 0 || containsName(relays, self) {
		return service.Endpoint{}
	}
	getWeight := func(relay service.Endpoint) uint64 { return xxh3.HashString(self + " " + relay.Name) }
	return slices.MaxFunc(relays, func(a, b service.Endpoint) int { return cmp.Compare(getWeight(a), getWeight(b)) })
}

// CountWriters returns the argument of Forwarder.SetWriterCount on the member called self: the
// relays of all groups, or 0 if self is in no group.
func (g RelayGroups) CountWriters(self string) (writerCount int) {
	if g.findGroup(self) == nil {
		return 0
	}
	for _, group := range g {
		writerCount += countRelays(group)
	}
	return writerCount
}

func (g RelayGroups) findGroup(name string) []service.Endpoint {
	for _, group := range g {
		if containsName(group, name) {
			return group
		}
	}
	return nil
}

func countRelays(group []service.Endpoint) int {
	return (len(group) + gatewaysPerRelay - 1) / gatewaysPerRelay
}

func containsName(gateways []service.Endpoint, name string) bool {
	return slices.ContainsFunc(gateways, func(gateway service.Endpoint) bool { return gateway.Name == name })
}
