package sim

import (
	"encoding/binary"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/write/block"
	"github.com/quorlog/quorlog/internal/write/forward"
)

const redialInterval = 50 * time.Millisecond

type outcomeCallback func(forward.Outcome)

// uplink drives a forward.Forwarder. On its own it is a gateway.
type uplink struct {
	*host
	forwarder *forward.Forwarder[outcomeCallback]
	// connectedProcessIDs names the process at the other end of each connection, or 0.
	connectedProcessIDs [raft.MaxVoters]int
	relayConnection
	tickTimer, stepTimer *timer
	lastStepAt           clock.Instant
}

func (u *uplink) startGateway() {
	u.startUplink()
	u.startGossip(service.RoleGateway, func(service.Member) {})
}

func (u *uplink) startUplink() {
	c := u.cluster
	binary.LittleEndian.PutUint64(u.receiptKey[:], uint64(u.processID))
	copy(u.receiptKey[8:], u.name)
	u.forwarder = forward.New[outcomeCallback](forward.Config{MaxPendingBytes: c.gatewayPendingBytes, Seed: c.random.Uint64(), ReceiptKey: u.receiptKey}, u.getTime())
	u.connectedProcessIDs = [raft.MaxVoters]int{}
	u.relayProcessID = 0
	u.tickTimer = u.newTimer(func() { u.applyUplinkInput(u.tick) })
	u.stepTimer = u.newTimer(func() { u.applyUplinkInput(func(clock.Instant) {}) })
	u.scheduleRepeatedly(redialInterval, u.maintainConnections)
	u.scheduleRepeatedly(forward.AnnouncementInterval, func() {
		for _, source := range c.voters {
			if source.summary.IsServing {
				source.executeAction(func() { u.receiveAnnouncement(source) })
			}
		}
	})
}

func (u *uplink) maintainConnections() {
	for _, target := range u.cluster.voters {
		if !u.cluster.network.isConnected(u.host, target.host) {
			continue
		}
		switch connected := &u.connectedProcessIDs[target.id]; {
		case *connected != 0 && (*connected != target.processID || !target.isRunning):
			*connected = 0
			u.applyUplinkInput(func(now clock.Instant) { u.forwarder.Disconnect(now, target.name) })
		case *connected == 0 && target.isRunning && !target.isPaused:
			*connected = target.processID
			u.applyUplinkInput(func(now clock.Instant) { u.forwarder.Connect(now, target.name) })
			u.receiveAnnouncement(target)
		}
	}
	u.applyUplinkInput(u.maintainRelayConnection)
	u.applyUplinkInput(u.tick)
}

func (u *uplink) tick(now clock.Instant) {
	u.forwarder.ProbeKernels(now, func(name string, sincePing time.Duration) time.Duration {
		if u.cluster.network.isConnected(u.host, u.getVoter(name).host) {
			return 0
		}
		return sincePing
	})
	u.forwarder.Tick(now)
}

// scheduleTick covers the deadlines that are too short for the Tick in maintainConnections.
func (u *uplink) scheduleTick() {
	if deadline := u.forwarder.NextDeadline(); deadline.Sub(u.getTime()) < redialInterval {
		u.tickTimer.requestCall(deadline)
	}
}

func (u *uplink) getVoter(name string) *voter { return u.cluster.voters[name[0]-'A'] }

// receiveAnnouncement transmits source's current view to this member.
func (u *uplink) receiveAnnouncement(source *voter) {
	if source.isReplaced() {
		return
	}
	announcement := forward.Announcement{Leadership: source.node.GetLeadership()}
	var statement *block.Reply
	if announcement.HasQuorum && announcement.Leader == source.name {
		statement = &block.Reply{Credit: source.intake.blocks.Grantor.GetCredit(source.getTime())}
	}
	u.newReceiver(source.host)(func(now clock.Instant) {
		if u.forwarder.ReceiveAnnouncement(now, source.name, announcement); statement != nil {
			u.forwarder.ReceiveBlockReply(now, source.name, statement)
		}
	})
}

// newReceiver returns a function that transmits an input from source to this member's current process.
func (u *uplink) newReceiver(source *host) func(input func(now clock.Instant)) {
	processID := u.processID
	return func(input func(now clock.Instant)) {
		u.cluster.network.send(route{source, u.host, channelUplink}, 0, func() {
			if u.processID == processID {
				u.applyUplinkInput(input)
			}
		})
	}
}

func (u *uplink) submitOperation(operation forward.Operation, timeout time.Duration, callback outcomeCallback) {
	u.applyUplinkInput(func(now clock.Instant) { u.forwarder.Submit(now, operation, now.Add(timeout), callback) })
}

func (u *uplink) serveAppend(request event.Append, timeout time.Duration, callback outcomeCallback) {
	u.submitOperation(forward.Operation{Kind: forward.KindAppend, Append: request}, timeout, callback)
}

// confirmCommit calls receive only on success.
func (u *uplink) confirmCommit(receive func(event.LogPosition)) {
	checker := &u.cluster.checker
	expected := checker.getCommit()
	u.submitOperation(forward.Operation{Kind: forward.KindConfirmCommit}, 2*time.Second, func(outcome forward.Outcome) {
		if outcome.Problem == nil {
			checker.observeLeaderRead(expected, outcome.Commit)
			receive(outcome.Commit)
		}
	})
}

func (u *uplink) applyUplinkInput(input func(now clock.Instant)) {
	c := u.cluster
	input(u.getTime())
	u.runStepIfDue()
	var effects forward.Effects[outcomeCallback]
	u.forwarder.TakeEffects(&effects)
	for _, name := range effects.Redials {
		u.connectedProcessIDs[u.getVoter(name).id] = 0
	}
	for _, name := range effects.Pings {
		target := u.getVoter(name)
		c.network.sendOnce(route{u.host, target.host, channelUplink}, 0, func() { u.receiveAnnouncement(target) })
	}
	for _, send := range effects.Sends {
		u.transmitRequests(1, func() { u.sendQuery(u.getVoter(send.Voter), send.Request) })
	}
	for _, send := range effects.Blocks {
		u.sendBlock(send.Voter, &send.Block)
	}
	u.performRelayEffects(&effects)
	u.scheduleTick()
	effects.PeerReplies.Deliver()
	for _, result := range effects.Results {
		result.Token(result.Outcome)
	}
}

// transmitRequests offers each request of a message to interceptRequest. The last one decides.
func (u *uplink) transmitRequests(requestCount int, transmit func()) {
	intercept := u.cluster.interceptRequest
	for ; intercept != nil && requestCount > 1; requestCount-- {
		intercept(func() {})
	}
	if intercept == nil || !intercept(transmit) {
		transmit()
	}
}

// sendToLeader calls serve on target. It models an indirect message as one more hop each way.
func (u *uplink) sendToLeader(target *voter, isIndirect bool, byteCount int, serve func(server *voter, reply func(input func(now clock.Instant)))) {
	network, reply, targetProcessID := &u.cluster.network, u.newReceiver(target.host), target.processID
	network.sendOnce(route{u.host, target.host, channelUplink}, byteCount, func() {
		switch {
		case target.processID != targetProcessID:
		case !isIndirect || target.summary.Leader == raft.NoVoter:
			serve(target, reply)
		default:
			leader := u.cluster.voters[target.summary.Leader]
			hop := route{target.host, leader.host, channelUplink}
			network.sendOnce(hop, byteCount, func() {
				serve(leader, func(input func(now clock.Instant)) { network.sendOnce(hop.reverse(), 0, func() { reply(input) }) })
			})
		}
	})
}

func (u *uplink) sendQuery(target *voter, request forward.Request) {
	u.sendToLeader(target, request.IsIndirect, request.Append.Size(), func(server *voter, reply func(func(clock.Instant))) {
		server.serveRequest(request, func(outcome forward.Outcome) {
			reply(func(now clock.Instant) {
				u.forwarder.ReceiveReply(now, target.name, forward.Reply{ID: request.ID, Outcome: outcome})
			})
		})
	})
}
