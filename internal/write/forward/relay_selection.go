package forward

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/quorlog/quorlog/internal/base/service"
)

type relayCandidate struct {
	service.Endpoint
	hash             uint64
	hostGatewayCount int
}

// SelectRelay returns the relay of the gateway called self. It returns the zero Endpoint if self
// is a relay, is not among gateways, or avoids every relay. Gateways with the same list agree on the set of relays.
// It prefers a relay on its own host, and then one of zonePeers, which are the gateways of its zone, sorted by name.
//
// The hosts with the most gateways get the relays, because a hop within a host costs no packet.
// Rendezvous hashing assigns the gateways, so that a change of one relay moves few of the others.
func SelectRelay(self string, gateways, zonePeers []service.Endpoint, avoidedNames ...string) service.Endpoint {
	selfIndex := slices.IndexFunc(gateways, func(gateway service.Endpoint) bool { return gateway.Name == self })
	if selfIndex < 0 {
		return service.Endpoint{}
	}
	relays := listRelays(gateways)
	if slices.ContainsFunc(relays, func(relay relayCandidate) bool { return relay.Name == self }) {
		return service.Endpoint{}
	}
	if relays = slices.DeleteFunc(relays, func(relay relayCandidate) bool { return slices.Contains(avoidedNames, relay.Name) }); len(relays) == 0 {
		return service.Endpoint{}
	}
	isRemote := func(relay relayCandidate) bool { return relay.GetHost() != gateways[selfIndex].GetHost() }
	isInOtherZone := func(relay relayCandidate) bool {
		_, isPeer := slices.BinarySearchFunc(zonePeers, relay.Name, func(peer service.Endpoint, name string) int { return cmp.Compare(peer.Name, name) })
		return !isPeer
	}
	for _, isFarther := range []func(relayCandidate) bool{isRemote, isInOtherZone} {
		if nearer := slices.DeleteFunc(slices.Clone(relays), isFarther); len(nearer) > 0 {
			relays = nearer
		}
	}
	getWeight := func(relay relayCandidate) uint64 { return xxh3.HashString(self + " " + relay.Name) }
	return slices.MaxFunc(relays, func(a, b relayCandidate) int { return cmp.Compare(getWeight(a), getWeight(b)) }).Endpoint
}

func listRelays(gateways []service.Endpoint) (relays []relayCandidate) {
	gatewayCounts := map[string]int{}
	for _, gateway := range gateways {
		gatewayCounts[gateway.GetHost()]++
	}
	candidates := make([]relayCandidate, len(gateways))
	for i, gateway := range gateways {
		candidates[i] = relayCandidate{gateway, xxh3.HashString(gateway.Name), gatewayCounts[gateway.GetHost()]}
	}
	slices.SortFunc(candidates, func(a, b relayCandidate) int {
		return cmp.Or(cmp.Compare(b.hostGatewayCount, a.hostGatewayCount), cmp.Compare(a.hash, b.hash))
	})
	for _, candidate := range candidates {
		if host := candidate.GetHost(); len(relays) < maxRelayCount && gatewayCounts[host] > 0 {
			gatewayCounts[host] -= gatewaysPerRelay
			relays = append(relays, candidate)
		}
	}
	return relays
}
