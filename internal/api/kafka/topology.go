package kafkaapi

import (
	"context"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/service"
)

// broker is a member that serves this API.
type broker struct {
	kmsg.MetadataResponseBroker
	name string
	// address is that of the native protocol.
	address        string
	isAliveGateway bool
}

// topology is immutable. Gossip lists all its brokers as alive, except the unreachable ones.
type topology struct{ gateways, followers, coordinators, unreachableGateways, unreachableFollowers []broker }

// selectAddressOwners keeps one member for each Kafka address; see getNodeID. It prefers one that is alive, and then a gateway.
func selectAddressOwners(members []service.Member) (owners []service.Member) {
	owners = make([]service.Member, 0, len(members))
	indexByAddress := make(map[string]int, len(members))
	for _, member := range members {
		if index, exists := indexByAddress[member.KafkaAddress]; !exists {
			indexByAddress[member.KafkaAddress], owners = len(owners), append(owners, member)
		} else if getAddressPriority(member) > getAddressPriority(owners[index]) {
			owners[index] = member
		}
	}
	return owners
}

func getAddressPriority(member service.Member) (priority int) {
	if member.State == service.Alive {
		priority += 2
	}
	if member.Role == service.RoleGateway {
		priority++
	}
	return priority
}

func newTopology(members []service.Member) (built topology) {
	var slowGateways, drainingGateways []broker
	built.gateways = make([]broker, 0, len(members))
	for _, member := range selectAddressOwners(members) {
		host, portText, _ := net.SplitHostPort(member.KafkaAddress)
		port, err := strconv.ParseUint(portText, 10, 16)
		added := broker{kmsg.MetadataResponseBroker{NodeID: getNodeID(member), Host: host, Port: int32(port)}, member.Name, member.Address, isAliveGateway(member)}
		switch isAlive := member.State == service.Alive; {
		case err != nil:
		case member.IsDraining():
			if member.Role == service.RoleGateway {
				drainingGateways = append(drainingGateways, added)
			}
		case member.IsSlowGateway() && isAlive:
			slowGateways = append(slowGateways, added)
		case member.Role == service.RoleGateway && isAlive:
			built.gateways = append(built.gateways, added)
		case member.Role == service.RoleGateway:
			built.unreachableGateways = append(built.unreachableGateways, added)
		case isAlive:
			built.followers = append(built.followers, added)
		default:
			built.unreachableFollowers = append(built.unreachableFollowers, added)
		}
	}
	// The leader's limit on slow gateways also counts those that do not serve this API.
	if len(slowGateways) > len(built.gateways) {
		built.gateways = append(built.gateways, slowGateways...)
	}
	if len(built.gateways) == 0 {
		built.gateways = drainingGateways
	}
	built.coordinators = selectBrokers(built.gateways, newRoutingKey("coordinators"), coordinatorCount)
	return built
}

// selectGateways returns a client's gateways, its own first. The loss of the last follower changes
// that one, because only a new leader moves franz-go from FollowerNodeID.
func (t topology) selectGateways(key routingKey) []broker {
	gateways := selectBrokers(t.gateways, key, gatewaysPerClient)
	if len(t.followers) == 0 {
		slices.Reverse(gateways)
	}
	return gateways
}

type topologyCache struct {
	inspector     service.Inspector
	inspectBroker func(ctx context.Context, address string) (BrokerState, error)

	mutex   sync.Mutex
	current topology
	expiry  time.Time
	// checks is keyed by broker.address.
	checks map[string]*brokerCheck
}

func (c *topologyCache) getTopology() topology {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); now.After(c.expiry) {
		c.current, c.expiry = newTopology(c.removeForeignLocked(now, c.inspector.ListMembers())), now.Add(topologyLifetime)
	}
	return c.current
}

func (c *topologyCache) listCoordinatorNames(groupName string) (names []string) {
	for _, candidate := range selectBrokers(c.getTopology().coordinators, newRoutingKey(groupName), coordinatorCount) {
		names = append(names, candidate.name)
	}
	return names
}
