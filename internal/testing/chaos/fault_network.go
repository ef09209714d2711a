package chaos

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/testing/chaos/netfault"
)

// direction selects packets from the viewpoint of the members that have a fault.
type direction uint8

const (
	outgoing direction = 1 << iota
	incoming
	bothWays = outgoing | incoming
)

// Unless clientsName is among a fault's peers, clients still reach its members. That is the
// stricter test, because an isolated leader can then give them wrong answers.
var (
	// isolate cuts each member off from every other member, those with the same fault included.
	isolate = fault{name: "isolate", isDisabling: true, getConditions: func(r *run, names []string) netfault.Conditions {
		return r.buildDrops(names, selectAllMembers(r), bothWays, 100)
	}}
	// partition cuts the members, as a group, off from all other members.
	partition     = dropPackets("partition", selectAllMembers, bothWays, 100)
	cutLeaderLink = fault{name: "cut link to leader", keepsMembersAlive: true, getConditions: func(r *run, names []string) netfault.Conditions {
		return r.buildDrops(names, firstLeader(r), bothWays, 100)
	}}
	// loseFivePercent applies to the packets among the members.
	loseFivePercent = fault{name: "lose 5% of packets", keepsMembersAlive: true, getConditions: func(r *run, names []string) netfault.Conditions {
		return r.buildDrops(names, names, outgoing, 5)
	}}
	loseThreePercent = keepMembersAlive(dropPackets("lose 3% of packets", selectMembersAndClients, outgoing, 3))
	smallLink        = keepMembersAlive(capBandwidth(1))
	// disconnect also cuts the members off from the clients.
	disconnect = dropPackets("disconnect", selectMembersAndClients, bothWays, 100)
)

func keepMembersAlive(original fault) fault {
	original.keepsMembersAlive = true
	return original
}

// isolateFor isolates members for exactly duration, which injectFor would exceed by the time to change the firewall.
func isolateFor(duration time.Duration, members selector) step {
	// It is not disabling, because the checker would count the time until it is healed.
	return injectFor(duration, fault{name: isolate.name, getConditions: func(r *run, names []string) netfault.Conditions {
		conditions := isolate.getConditions(r, names)
		for index := range conditions.Drops {
			conditions.Drops[index].Duration = duration
		}
		return conditions
	}}, members)
}

// vanishMembers stops members whose kernel can no longer report that, as when their hosts lose power.
func vanishMembers(members selector) step {
	return composeSteps(injectFault(disconnect, members), injectFault(halt, members))
}

// delayOutgoing holds each packet that a member sends to another host or to a client.
func delayOutgoing(delay time.Duration) fault {
	return delayPackets(fmt.Sprintf("send %v late", delay), selectMembersAndClients, delay)
}

// delayPackets holds each packet that a member sends to one of receivers on another host.
func delayPackets(name string, receivers selector, delay time.Duration) fault {
	return fault{name: name, keepsMembersAlive: true, getConditions: func(r *run, names []string) (conditions netfault.Conditions) {
		peers := r.listIPs(receivers(r))
		for _, address := range r.listIPs(names) {
			others := slices.DeleteFunc(slices.Clone(peers), func(peer netip.Addr) bool { return peer == address })
			conditions.Delays = append(conditions.Delays, netfault.Delay{Sources: []netip.Addr{address}, Destinations: others, Latency: netfault.Latency{Minimum: delay}})
		}
		return conditions
	}}
}

// degradeClientLinks adds latency to the round trips between the clients and the members, and loses lossPercent each way.
func degradeClientLinks(latency netfault.Latency, lossPercent int) fault {
	return fault{name: "slow links to clients", keepsMembersAlive: true, getConditions: func(r *run, names []string) netfault.Conditions {
		clients := []string{clientsName}
		conditions := r.buildDrops(names, clients, bothWays, lossPercent)
		conditions.Delays = []netfault.Delay{{Sources: r.listIPs(clients), Destinations: r.listIPs(names), Latency: latency}}
		return conditions
	}}
}

// dropPackets silently drops percent of the packets between the members and those of peers
// that are not among them.
func dropPackets(name string, peers selector, directions direction, percent int) fault {
	return fault{name: name, getConditions: func(r *run, names []string) netfault.Conditions {
		return r.buildDrops(names, subtractNames(peers(r), names), directions, percent)
	}}
}

// capBandwidth limits each member's link, in each direction, to a multiple of the load's event bytes.
func capBandwidth(loadMultiple float64) fault {
	name := fmt.Sprintf("cap link at %.1fx load", loadMultiple)
	return fault{name: name, getConditions: func(r *run, names []string) (conditions netfault.Conditions) {
		for _, address := range r.listIPs(names) {
			conditions.Caps = append(conditions.Caps, netfault.Cap{Address: address, BytesPerSecond: int(loadMultiple * float64(r.computeLoadBytesPerSecond()))})
		}
		return conditions
	}}
}

func (r *run) buildDrops(names, peerNames []string, directions direction, percent int) (conditions netfault.Conditions) {
	members, peers := r.listIPs(names), r.listIPs(peerNames)
	if directions&outgoing != 0 {
		conditions.Drops = append(conditions.Drops, netfault.Drop{Sources: members, Destinations: peers, Percent: percent})
	}
	if directions&incoming != 0 {
		conditions.Drops = append(conditions.Drops, netfault.Drop{Sources: peers, Destinations: members, Percent: percent})
	}
	return conditions
}

// listIPs returns one address for consecutive members of a host.
func (r *run) listIPs(names []string) []netip.Addr {
	addresses := make([]netip.Addr, len(names))
	for i, name := range names {
		if name == clientsName {
			// The kernel gives this source address to every loopback socket that binds none.
			addresses[i] = netip.AddrFrom4([4]byte{127, 0, 0, 1})
		} else {
			addresses[i] = netip.MustParseAddrPort(r.cluster.GetMember(name).Address).Addr()
		}
	}
	return slices.Compact(addresses)
}
