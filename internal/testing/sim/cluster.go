// Package sim runs quorlog's production protocol and storage code on a virtual clock, network and
// disk. One seed chooses the cluster, its limits, the workload and the faults.
//
// It composes node, voterstore, segment, dedup, forward, admission, swim and feedplan as the roles do,
// without their goroutines. Safety is checked at each step, and progress after healing.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// settings are the sizes and limits of one simulated cluster.
type settings struct {
	voterCount, gatewayCount, followerCount int
	raftLimits                              raft.Limits
	sequencerLimits                         sequencer.Limits
	segmentBytes, tailBytes                 int64
	gatewayPendingBytes                     int
	indexMemoryBytes                        int64
	indexTableEntries                       int
	// indexHashMask below all ones makes request IDs collide in the index.
	indexHashMask uint64
	maxDiskDelay  time.Duration
	// maxWakeupDelay bounds the hand-off between two goroutines of a voter.
	maxWakeupDelay time.Duration
	// hasPromptIndex indexes each batch as it commits. Otherwise the index lags far more than the server's.
	hasPromptIndex bool
	// hasLocalClients sends a part of the appends to the voters' own APIs.
	// hasConditions adds versioned topics, a fenced writer and cursor moves, and makes leaders confirm their refusals.
	hasConditions   bool
	hasLocalClients bool
	// replacesPausedLeader is the switch of node.Consensus.
	replacesPausedLeader bool
	// isAlwaysQueueing makes every leader use forwarders once it has raftLimits.CongestionBytes in flight.
	isAlwaysQueueing bool
}

type cluster struct {
	scheduler
	settings
	random  *rand.Rand
	network network
	checker checker
	archive archiveModel
	trace   io.Writer

	hosts []*host
	// hostsByAddress has the addresses of gossip.
	hostsByAddress map[string]*host
	// falseDeathCount counts the times that a member has listed a running member as dead.
	falseDeathCount int
	// forwardedBatchCount counts the batches that forwarders have sent.
	forwardedBatchCount int
	// voters has the configured machine of each slot, and machines also those that were replaced.
	voters, machines []*voter
	followers        []*follower
	gateways         []*uplink
	// uplinks are those of the gateways and of the followers.
	uplinks []*uplink
	// interceptMessage, unless nil, may take a Raft message out of the network by returning true.
	interceptMessage func(envelope) bool
	// interceptRequest does the same for an uplink's request, which transmit sends.
	interceptRequest func(transmit func()) bool
	// statesInterceptedSendTimes gives intercepted requests a send time. Without one, a copy can commit after any delay, as from a member of wire version 3.
	statesInterceptedSendTimes bool

	// interceptAssignment does the same for a leader's proposal.
	interceptAssignment func(raft.Assignment) bool

	// The log has initialFeatureLevel before upgradeIndex, and wire.FeatureLevel4 from it on.
	// While upgradeIndex is 0, a leader sets it at or after upgradeAt.
	initialFeatureLevel wire.FeatureLevel
	upgradeIndex        event.Index
	upgradeAt           clock.Instant
	// skipsDialCheck lets every process reach every replica. No promise may depend on that check.
	skipsDialCheck bool
	// cloneNumberIncrement, unless 0, is what a clone of the cluster adds to the numbers of its incarnations.
	cloneNumberIncrement uint64
	// hasCloneWithoutEpoch is true once a voter has had the directory of a clone that ran below feature level 4.
	hasCloneWithoutEpoch bool
	remedy               Remedy
	// wrongClockNames lists the voters whose wall clocks were stepped.
	wrongClockNames []string
}

func newCluster(random *rand.Rand, chosen settings, trace io.Writer) *cluster {
	c := &cluster{settings: chosen, random: random, trace: trace, initialFeatureLevel: wire.FeatureLevel3, upgradeIndex: 1, hostsByAddress: map[string]*host{}}
	c.network = network{cluster: c, networkConditions: healthyNetwork}
	c.checker = newChecker(c)
	for id := range raft.VoterID(chosen.voterCount) {
		c.voters = append(c.voters, c.addVoter(id))
	}
	for number := range chosen.gatewayCount {
		gateway := c.addUplink(c.addHost(fmt.Sprint("gateway-", number)))
		gateway.boot = gateway.startGateway
		c.gateways = append(c.gateways, gateway)
	}
	for number := range chosen.followerCount {
		c.followers = append(c.followers, newFollower(c.addUplink(c.addHost(fmt.Sprint("follower-", number)))))
	}
	return c
}

func (c *cluster) addHost(name string) *host {
	added := &host{cluster: c, index: len(c.hosts), name: name}
	c.hosts, c.hostsByAddress[added.getGossipAddress()] = append(c.hosts, added), added
	return added
}

func (c *cluster) addUplink(owner *host) *uplink {
	added := &uplink{host: owner}
	c.uplinks = append(c.uplinks, added)
	return added
}

func (c *cluster) startAll() {
	for _, current := range c.hosts {
		current.start()
	}
}

func (c *cluster) listVoterNames() (names []string) {
	for _, v := range c.voters {
		names = append(names, v.name)
	}
	return names
}

func (c *cluster) getMajority() int { return c.voterCount/2 + 1 }

func (c *cluster) countVoters(predicate func(*voter) bool) int {
	count := 0
	for _, current := range c.voters {
		if predicate(current) {
			count++
		}
	}
	return count
}

func (c *cluster) tracef(format string, arguments ...any) {
	if c.trace != nil {
		fmt.Fprintf(c.trace, "%9.4f %s\n", time.Duration(c.now).Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (c *cluster) drawChance(probability float64) bool { return c.random.Float64() < probability }

func (c *cluster) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(c.random.Int64N(int64(high-low)+1))
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}
