package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/write/forward"
	"github.com/quorlog/quorlog/internal/write/sequencer"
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
	tickTimer *timer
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
	processID := u.processID
	u.cluster.network.send(route{source.host, u.host, channelUplink}, 0, func() {
		if u.processID == processID {
			u.applyUplinkInput(func(now clock.Instant) { u.forwarder.ReceiveAnnouncement(now, source.name, announcement) })
		}
	})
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
	effects := u.forwarder.TakeEffects()
	for _, name := range effects.Redials {
		u.connectedProcessIDs[u.getVoter(name).id] = 0
	}
	for _, name := range effects.Pings {
		target := u.getVoter(name)
		c.network.sendOnce(route{u.host, target.host, channelUplink}, 0, func() { u.receiveAnnouncement(target) })
	}
	for _, send := range effects.Sends {
		target := u.getVoter(send.Voter)
		if !send.Request.IsIndirect && (c.interceptRequest == nil || c.statesInterceptedSendTimes) {
			send.Request.SendTime = target.getTime()
		}
		transmit := func() { u.sendRequest(target, send.Request) }
		if c.interceptRequest == nil || !c.interceptRequest(transmit) {
			transmit()
		}
	}
	u.performRelayEffects(&effects)
	u.scheduleTick()
	for _, result := range slices.Clone(effects.Results) {
		result.Token(result.Outcome)
	}
}

// sendRequest models an indirect request as one more hop each way.
func (u *uplink) sendRequest(target *voter, request forward.Request) {
	network, path := &u.cluster.network, route{u.host, target.host, channelUplink}
	processID, targetProcessID := u.processID, target.processID
	reply := func(outcome forward.Outcome, isMarked bool) {
		outcome.Tag = u.cluster.computeTag(request.Operation, outcome)
		network.send(path.reverse(), 0, func() {
			if received := (forward.Reply{ID: request.ID, Outcome: outcome, IsMarked: isMarked}); u.processID == processID {
				u.applyUplinkInput(func(now clock.Instant) {
					u.forwarder.ReceiveReply(now, target.name, received)
				})
			}
		})
	}
	network.sendOnce(path, request.Append.Size(), func() {
		switch {
		case target.processID != targetProcessID:
		case !request.IsIndirect || target.summary.Leader == raft.NoVoter:
			target.serveUplinkRequest(request, reply)
		default:
			leader := u.cluster.voters[target.summary.Leader]
			hop := route{target.host, leader.host, channelUplink}
			network.sendOnce(hop, request.Append.Size(), func() {
				leader.serveUplinkRequest(request, func(outcome forward.Outcome, _ bool) {
					network.sendOnce(hop.reverse(), 0, func() { reply(outcome, false) })
				})
			})
		}
	})
}

// serveUplinkRequest is serveRequest with the leader's admission.Marker.
func (v *voter) serveUplinkRequest(request forward.Request, reply func(outcome forward.Outcome, isMarked bool)) {
	if request.Kind != forward.KindAppend {
		v.serveRequest(request, func(outcome forward.Outcome) { reply(outcome, false) })
		return
	}
	marker, arrivedAt := &v.intake.marker, v.getTime()
	marker.ObserveArrival()
	v.serveRequest(request, func(outcome forward.Outcome) {
		delay := v.getTime().Sub(arrivedAt)
		if sequencer.MayFollowHold(outcome.Receipt, outcome.Err()) {
			delay = 0
		}
		reply(outcome, marker.ObserveReply(v.getTime(), delay, outcome.IsNewlyStored()))
	})
}
