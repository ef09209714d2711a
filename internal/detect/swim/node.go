// Package swim is the membership protocol: SWIM with Lifeguard's three extensions, and
// phi-accrual heartbeats to fixed observers.
//
// A silent member passes through these steps:
//
//  1. Its observers' phi crosses the threshold (heartbeat.go, ring.go).
//  2. Their direct and indirect probes fail (probe.go).
//  3. They accuse it, and declare it dead unless it refutes in time (suspicion.go) or
//     reports that it lags (grace.go, grace_query.go).
//  4. Gossip spreads the verdict (gossip.go), and each member lists it once its own pings have
//     failed too (verification.go).
//
// Two observers' refused connections replace all four steps, and so does a full probe after a mass
// failure (full probe.go). State exchanges repair what gossip misses (exchange.go), and keep a member
// without UDP alive (tcp_fallback.go). Reports name the members that are alive but impaired
// (report.go, self_check.go).
//
// The package does no I/O and reads no clock. Equal inputs give equal effects.
package swim

import (
	"math/rand/v2"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/phi"
	"github.com/quorlog/quorlog/internal/base/service"
)

// Config holds a node's parameters.
type Config struct {
	// Profile must be valid.
	Profile Profile
	// ProcessID distinguishes processes that use one name. It should rise with the start
	// time, so that a running process keeps its name against a later duplicate.
	ProcessID     uint64
	SeedAddresses []string
	Random        *rand.Rand
	// Signer is nil without credentials.
	Signer Signer
}

// Message is a payload and its destination.
type Message struct {
	Address string
	// ProcessID is the process that a packet is meant for.
	ProcessID uint64
	Payload   []byte
}

// Effects is the work that a node asks of its driver.
type Effects struct {
	// Packets are sent over UDP, for HandlePacket.
	Packets []Message
	// Exchanges are requests for AnswerExchange, sent over TCP. Each must end in one call of
	// FinishExchange or FailExchange.
	Exchanges []Message
	// Changes has the members whose state, profile or process changed, in order.
	Changes []service.Member
	// StartedWatches and StoppedWatches change the set of members to which the driver holds an
	// idle connection, for ReportRefusal. Apply StoppedWatches first.
	StartedWatches, StoppedWatches []service.Endpoint
	Reports                        []ReportChange
	// DuplicateAddress, unless empty, is the address of a live process that holds this node's name.
	DuplicateAddress string
}

// Node is one member's protocol state. It is not safe for concurrent use. After any inputs,
// and at Deadline, the driver calls SetBacklog and Advance, and performs the effects.
type Node struct {
	view
	random    *rand.Rand
	signer    Signer
	clusterID event.ClusterID
	effects   Effects
	// now is the time of the current input.
	now clock.Instant
	// nextRound is clock.Never while no round is needed.
	nextTick, nextRound, nextExchange clock.Instant
	lastGossip                        clock.Instant
	tickCount, lastSequence           uint64
	// hasBacklog is true if the socket may have unread packets.
	hasBacklog   bool
	lastPauseEnd clock.Instant
	// remainingRecoveryRounds is positive while the heartbeats report a pause.
	remainingRecoveryRounds int
	// wasLagging is true if the last heartbeat asked for a grace period.
	wasLagging bool
	// pausedTicks has a set bit for each recent tick that was later than maxHarmlessPause. The newest is the lowest.
	pausedTicks uint8
	// tcpOnlyProbeCount counts the probes that no relay answered but TCP did, since the last ack.
	tcpOnlyProbeCount int
	// churnEnd is when the last suspicion or refutation should have reached every member.
	churnEnd clock.Instant

	seeds      []seed
	queue      gossipQueue
	reports    reportTable
	health     localHealth
	selfCheck  selfCheck
	roundTrips phi.Model
	fullProbe  fullProbe
	graceQuery graceQuery
	conflict   nameConflict
	observers  []*member
	subjects   []*subject
	// successor is nil without live peers.
	successor *member
	// areRingsStale is true if the live members changed after observers, subjects and successor were computed.
	// If only planned restarts changed them, areRingsDueAtTick is true instead.
	areRingsStale, areRingsDueAtTick bool
	probes                           []*probe
	relays                           []*relay
	suspicions                       []*suspicion
	verifications                    []*verification
	endpointCache                    map[service.Role]endpointListing
}

// New returns a node that knows only itself.
func New(config Config, now clock.Instant) *Node {
	roundTrips := phi.NewModel(roundTripBounds)
	roundTrips.Observe(time.Millisecond)
	return &Node{
		roundTrips: roundTrips,
		view:       newView(signRecord(config.Signer, record{Profile: config.Profile, processID: config.ProcessID})),
		signer:     config.Signer,
		random:     config.Random,
		// A random phase keeps members that start together from sending together.
		nextTick:      now.Add(time.Duration(config.Random.Int64N(int64(tickInterval)))),
		nextRound:     clock.Never,
		seeds:         newSeeds(config.SeedAddresses, now),
		endpointCache: map[service.Role]endpointListing{},
	}
}

// SetClusterID sets the ID that packets carry and are checked against. It is zero until known.
func (n *Node) SetClusterID(id event.ClusterID) { n.clusterID = id }

// AnnounceZone sets this node's Profile.Zone, which must keep the profile valid. It is idempotent.
func (n *Node) AnnounceZone(zone string) {
	if previous := n.self.record; previous.Zone != zone {
		n.self.Zone = zone
		n.refuteRecord(&previous)
		delete(n.endpointCache, previous.Role)
	}
}

// Deadline returns when Advance is due if no input arrives.
func (n *Node) Deadline() clock.Instant {
	return min(n.nextTick, n.nextRound, n.getRepeatDeadline(), n.getSeedDeadline(), n.getPhiDeadline())
}

// Advance runs the timers that are due, and returns all effects since the previous call.
// After a pause, it ends probes and restarts suspicions, which packets still in the socket might contradict.
func (n *Node) Advance(now clock.Instant) Effects {
	n.now = now
	if clock.MeasurePause(now, min(n.nextTick, n.nextRound)) > maxHarmlessPause {
		n.discardSilence()
	}
	if now >= n.nextTick {
		n.runTick()
	}
	if now >= n.nextRound {
		n.runRound()
	}
	if now >= n.getRepeatDeadline() {
		n.sendGossip()
	}
	n.contactSeeds()
	n.probeSilentSubjects()
	if !n.needsRound() {
		n.nextRound = clock.Never
	} else if n.nextRound == clock.Never {
		n.nextRound = now.Add(roundInterval / 2)
	}
	effects := n.effects
	n.effects = Effects{}
	return effects
}

// discardSilence drops the evidence that a pause of this node may have produced.
func (n *Node) discardSilence() {
	// The pause may have begun after the driver found the socket empty.
	n.hasBacklog = true
	n.probes, n.lastPauseEnd = nil, n.now
	n.fullProbe.discardSilence()
	if n.remainingRecoveryRounds > 0 {
		n.remainingRecoveryRounds = recoveryRounds
	}
	for _, s := range n.subjects {
		s.resetSilence(n.now)
	}
	for _, s := range n.suspicions {
		s.elapsedRounds = 0
	}
}

func (n *Node) runTick() {
	pause := clock.MeasurePause(n.now, n.nextTick)
	if n.pausedTicks <<= 1; pause > maxHarmlessPause {
		n.pausedTicks |= 1
	}
	if n.selfCheck.observeTick(pause > 0); pause >= tickInterval {
		// The round that is overdue from before the pause does not count.
		n.remainingRecoveryRounds = recoveryRounds + 1
	}
	n.nextTick = n.now.Add(tickInterval - n.now.Sub(n.nextTick)%tickInterval)
	if n.tickCount++; n.areRingsDueAtTick {
		n.updateRings()
	}
	n.sendHeartbeats()
	switch needsSamples := n.runSelfCheck(); {
	case n.isStarvationCommon():
	case needsSamples:
		n.startRandomProbes(extraProbesPerTick)
	case n.tickCount%randomProbeTicks == 0:
		n.startRandomProbes(1)
	}
	n.renewReports()
	n.purgeDeparted(n.now)
	// Pings to departed members end a partition. Each gets about one per tick from the whole cluster.
	if n.random.IntN(len(n.livePeers.members)+1) < len(n.departedPeers.members) {
		n.sendToMember(n.departedPeers.sampleMembers(n.random, 1, nil)[0], packet{kind: kindPing})
	}
}

func (n *Node) needsRound() bool {
	return n.areRingsStale || n.conflict.holder != nil || n.queue.hasUnsent || n.reports.hasNews ||
		n.fullProbe.stage != stageIdle || n.remainingRecoveryRounds > 0 ||
		len(n.probes)+len(n.relays)+len(n.suspicions)+len(n.verifications) > 0
}

func (n *Node) runRound() {
	n.nextRound = n.now.Add(roundInterval)
	n.advanceProbes()
	n.advanceRelays()
	n.advanceSuspicions()
	n.advanceFullProbe()
	n.advanceGraceQuery()
	n.advanceRecovery()
	n.advanceVerifications()
	n.advanceConflict()
	if n.queue.hasUnsent {
		n.sendGossip()
	}
	if n.reports.hasNews && n.now >= n.reports.nextNewsTime {
		n.sendReports()
	}
	if n.areRingsStale {
		n.updateRings()
	}
}

func (n *Node) encodePacket(p packet) []byte {
	p.clusterID, p.digest, p.sender = n.clusterID, n.digest, n.self.record
	return p.encode()
}

func (n *Node) sendPacket(receiver *record, p packet) {
	n.effects.Packets = append(n.effects.Packets, Message{Address: receiver.Address, ProcessID: receiver.processID, Payload: n.encodePacket(p)})
}

func (n *Node) multicastPacket(receivers []*member, p packet) {
	payload := n.encodePacket(p)
	for _, m := range receivers {
		n.effects.Packets = append(n.effects.Packets, Message{Address: m.Address, ProcessID: m.processID, Payload: payload})
	}
}

// sendToMember attaches any suspicion report of receiver, so that its answer already carries the
// refutation. This is Lifeguard's buddy system.
func (n *Node) sendToMember(receiver *member, p packet) {
	if receiver.state != stateAlive {
		p.records = []record{receiver.exportRecord(n.now)}
	}
	n.sendPacket(&receiver.record, p)
}

// Leave returns the packets that announce a graceful exit. Advance must not be called afterwards.
func (n *Node) Leave() []Message {
	left := n.self.record
	left.state = stateLeft
	n.setRecord(n.self, left)
	// The observers come first, because they are about to find the port closed.
	n.multicastPacket(n.observers, packet{kind: kindGossip})
	n.multicastPacket(n.livePeers.sampleMembers(n.random, leaveFanout, nil), packet{kind: kindGossip})
	return n.effects.Packets
}
